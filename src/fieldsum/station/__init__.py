"""The base: its radio side (`core`), its disk (`journal`, `kit`), and the `process` of both."""
