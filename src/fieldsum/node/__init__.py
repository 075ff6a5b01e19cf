"""The sensor: the reference for its firmware. Begin with `sensor`.

gathering, children    listening to those below, and telling them the news
load                   its reading, and the sums that it carries
uplink, route          its parent, and finding another
voice, allowance       what it sends and when, and how much it may
windows                when it listens
clock                  the network's time; after a restart, found by `search` and `calls`
flash                  what survives a restart
"""
