# A base and its journal

A sensor forgets its sums once the base acknowledges them, so they must be on the base's disk first, and
stay there for as long as the backhaul is down.

**SQLite, not a file format of our own.** An append-only file with checksums would be a hundred lines,
and then torn endings, trimming and full disks would be ours to get right. A base writes about 25 rows a
round, so speed decides nothing. We did not build the other.

**The modem keeps the time.** At 60 times real time a receive window lasts well under a millisecond,
which no Python process can hit. So the base has no timers: its modem calls it with the time, and it
replies. Staying silent is then the whole of its error handling. If the journal cannot be written, the
base logs why, drops its half-changed state and says nothing, and the sensor keeps its sums as if the
base had lost power.

**At least once.** A base that crashes between the store's confirmation and its own deletion sends a
batch again. The store drops a repeat within two minutes, and decoding drops any later one as an overlap,
which it has to do anyway. Exactly once would need a counter that survives an old or empty disk.

**A round goes as one record.** One record for each frame would cost the store about 25 syncs a round
for each base, and 5,000 at national size.

**A damaged journal is set aside,** and the base starts a new one. Refusing to start would save nothing,
and lose every later round too.

**Each row has a checksum.** We had trusted SQLite's own check, which looks only at its structure. A bit
flipped inside a row came back as good data, and would have been published as a true sum. A damaged delivery
is now skipped, and damaged orders or a damaged kit are fetched again.

**The modem signs its calls.** The base believes the time that it is told, and its port took any datagram:
four from a stranger closed a round far in the future. Both directions are now signed, with a key for each
base that no sensor holds. Someone who can record the link can still replay an old call.

Each role's output passes through the supervisor, which drops what it cannot write. With log files
handed straight to the roles, a full disk would have made the report of a full disk raise an error.
That could still happen to a base run by hand with its output sent to a file, and the error came before
the base had forgotten the frame that it could not keep. It now forgets first, and survives the log.
