"""Every sensor's records over time. See docs/history.md.

reader      finds the files and snapshots that a question needs, and puts it to the evaluator
sealing     writes each day's file from the deliveries, and again whenever those have changed
"""
