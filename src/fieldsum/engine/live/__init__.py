"""The engine on a real store.

worker     the process; the `crew` decides which areas are its own
runner     drives one area's engine, on the thread that the `desk` holds
archive    keeps snapshots and models
history    answers questions about the past
"""
