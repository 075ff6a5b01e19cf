"""The half of the engine that spans areas.

Each area's `partial` comes by `mail` to one `merger`, which numbers the answer that `merge` makes.
"""
