"""The engine on a real store.

worker      the process; the `crew` decides which areas are its own
recorder    keeps one area's snapshots up to date with its deliveries
publisher   keeps the standing answers up to date with the records
archive     where the snapshots are, and how far each area has got
"""
