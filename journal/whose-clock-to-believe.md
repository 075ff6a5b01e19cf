# Whose clock to believe

A worker gives up on a silent base at a time of day. On [real machines](machines-that-fail.md), one whose
clock was an hour fast refused six rounds that had not yet happened. The refusals were honest and were
revised, but revision 1 is the one that people act on. A slow clock makes answers late instead.

| take the time from | mends a fast worker | mends a slow one | what it costs |
| --- | --- | --- | --- |
| its own clock, as before | no | no | |
| the bases: give up on a round only once some base has closed it | yes | no | with every base silent nothing is ever refused, which breaks promise 4 |
| the stamp on a record that it has just written | yes | yes | a leader with a wrong clock misleads every worker, where before it misled none |
| **the middle one of the store's members** | yes | yes | a store of one member must have its clock right |

Only the last was built; the others fail on paper. It needs no new message, since each connection
already has the members answer a roll call once a second, and each reply is stamped.

**A bracket, not an offset.** The usual estimate, a stamp plus half the round trip, would jitter with the
load on the event loop, and a reply that lay unread through a pause would put the worker back by half of
that pause. All that a reply proves is that it was stamped between the call and its arrival. So the
worker's own clock is believed while it lies within that bracket, and clocks that agree are not
corrected at all. The bracket is held against the monotonic clock, so a jump is refused at once, and
not at the next roll call.

The test moves a running worker's wall clock by an hour each way, against a real store. Before the
change the fast worker refused rounds to come. Not tried: wrong clocks on real machines again.
