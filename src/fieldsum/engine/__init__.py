"""Deliveries in, answers out. See docs/engine.md.

    deliveries ──> area/ ──> a record for each sensor and round ──> answers/ ──> revisions

area/           one area's deliveries to its `snapshot` of each round
answers/        the one evaluator, and the judgement of its results
history/        the records of past days, in files, and finding those that a question needs
live/           the driver on a real store
local, record   the driver in a replay, and what it writes down
containment     one failure kept from stopping the rest
"""
