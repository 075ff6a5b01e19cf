"""One server of the store, and what guards it against its own disk.

process                  the member as a process, which runs all the rest
server, tls              how its `nats-server` is set up
gate, cold_start         when it may start, whatever its disk has forgotten
raft_logs, reports       what the gate goes by: its own logs, and word from the other two
scrub                    noticing damage while it runs
standing                 whether each member has caught up
elections                finding a new leader sooner than the server would
"""
