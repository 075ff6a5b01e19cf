"""The sensor. It uses only the standard library, in the subset that MicroPython runs.

docs/network.md explains the protocol. Begin with `sensor`, which ties these together:

mac, clock, budget          the radio's windows and timers, network time, and the limit on messages
link                        a message, its NACKs and its repeats, as all three parties see them
uplink, children, helping   those parties: the child, the parent and a helper
aggregator                  the readings and sums inside a message
neighbours                  link estimation
routing                     the state machine: its parent, slot, frequency and helpers
selection, objective        when to change parent, and which parent and helpers are best
beacons, joining, updates   the control phase: what neighbours and children are told and asked
search                      finding the time
upkeep                      the charge meter, health reports and the flash
"""
