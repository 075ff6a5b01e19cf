"""Alerts: their form (`schemas`), their records (`book`), and their calls (`webhooks`).

When one fires is decided in `query.alerts`. See docs/alerts.md.
"""
