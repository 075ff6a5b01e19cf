"""The half of the engine that spans areas.

Each area's `partial` is posted to one `merger`, which numbers the answer that `merge` makes.
"""
