"""The handlers. Each module has one `router`."""
