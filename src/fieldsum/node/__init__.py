"""The sensor: the reference for its firmware. Begin with `sensor`.

gathering, watch       listening to those below, and asking again
children               who they are, and telling them the news
witness                overhearing a relay of another trunk, in case its frame is lost
load                   its reading, and the sums that it carries
uplink, route          its parent, and finding another
voice, allowance       what it sends and when, and how much it may
windows                when it listens
clock                  the network's time; after a restart, found by `search` and `calls`
flash                  what survives a restart
"""
