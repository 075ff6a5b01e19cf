# Deriving it all from the deliveries

**The problem.** The store kept every acknowledged write, and readings were lost all the same. A backlog older than the
engine's memory never reached the history. A day for which no worker ran left a hole for good. A correction revised its
own rounds but not the windows over them, and revisions that a worker owed died with it. One member with a clock that
ran ahead expired the deliveries by their age. Each piece of derived state had its own rule for when it was finished.

**Chosen.** The deliveries are kept for good, and each derived thing says what it was made from. So whether it is out of
date is a comparison that any worker can make at any age. [The engine](../docs/engine.md#what-is-derived-and-what-rebuilds-it)
has the table.

| option | why not, or what it costs |
| --- | --- |
| longer limits on age | Any limit is a cliff, and a wrong clock finds it |
| keep checkpoints, and replay from them | They were the slow part of recovering from a power cut, and a late reading needed the one before it |
| a stored list of revisions that are owed | A second thing to keep in step with the snapshots. A mark in their log says the same |
| **records that depend on nothing but earlier records and the deliveries** | The deliveries of the delta take 2.9 MB a day. Making an area's day again takes about 3 s, and reading it in 1.2 s |

That needed [suspicion with no memory](who-is-a-suspect.md). The prediction already had none.

## What we got wrong

- *A delivery from the future can just be dropped.* When its round came, a rebuild would have taken it. The refusal is
  now stored, so a rebuild gives what the live engine gave.
- *Days can be mended in order.* After a long outage the present would wait for them. Only the last three days are
  made as snapshots, and older ones go straight to files.
- *A batch that lacks records can be dropped, since making them brings it back.* That brings back only the answers that
  read them. A test of revoking a base hung once because of it. Each answer is now tried alone.
- *The mark may pass any round that has no answer yet.* A snapshot that changed while the first answer was being worked
  out could then be forgotten in a crash. We found this by reading, and work in hand now holds the mark back.
