"""Which sums each branch gathers.

demand     what the standing queries ask of each sensor
framing    how a root's frame is shared out, between `zones` and the other parts of `recipes`
sparing    which relays rest their probes
"""
