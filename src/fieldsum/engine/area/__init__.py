"""One area's deliveries in, its snapshots out.

rounds        which round to close next, or to make again
closing       whether every base has finished with a round
model         all that the deliveries say of the area, and the snapshot that it gives of a round
readings      the checked readings of one round: one for each channel and sensor
health        when and by which base each sensor was last heard, and what it said of itself
"""
