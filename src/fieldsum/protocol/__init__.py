"""What sensors, bases and the engine agree on. Standard library only.

plan               what is installed in a node
recipe             which sums a reading joins
frames, keys       a frame's head and tag
sums, notices      its bodies, written in `bits`
hardware, modem    between a node and its radio
backhaul           between a base and the engine
"""
