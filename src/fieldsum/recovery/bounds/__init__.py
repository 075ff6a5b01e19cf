"""Aggregates and their bounds: `totals`, `counts` and `ranks`, each as wide as `tails` says."""
