# Noticing a damaged disk

We flipped one bit in a stopped member's file of answers and started it. It reported 100 messages,
logged nothing, and carried on: the server checks a record only when it is asked for it, and mends
nothing. Such a member could lead, or be the source from which another is rebuilt.

## Readers

Each answer, query and order names the one before it on its subject, by cursor and hash. A reader that
meets a broken chain, or a reply that stops short, asks again and soon reaches another member. In that
first trial 20 of 20 reads of the whole history were right. So damage costs time and not a wrong answer,
but the member stays damaged.

## The member

| way to notice | outcome |
| --- | --- |
| Delete the server's index, so that it checks every record as it starts | It silently cut the stream from 100 records to 50, and fetched the rest 5 s later. It reads everything at each start and sees nothing while running. Dropped. |
| Check the server's own record checksums | They are HighwayHash, for which we found no Python package. Not built. |
| Remember a checksum of each file's start, as these files only grow | Chosen: all files before a start, and one every 2 s while running. |

We were wrong that the files only grow. After a crash, server 2.15 cuts each stream back to its last
snapshot and writes the ending again from the Raft log. Two sound members called themselves damaged,
in a test that still passed; we saw it only because it was slow. Files written to in the first seconds
after a start are now learnt anew.

An independent fault test then flipped a bit in a Raft snapshot, and the member crashed for ever. So we
tried every kind of file (`python -m benchmarks.store.damage`):

| one bit flipped in | before | now |
| --- | --- | --- |
| a block of answers | rebuilt, 5 s | rebuilt, 4 s |
| the snapshot of the list of streams | **never starts** | rebuilt, 6 s |
| a stream's Raft snapshot | **runs without the stream** | rebuilt, 6 s |
| 21 other kinds | back in a quorum in 4 to 11 s | the same (20 run again) |

## A stranger's words

A member learns of some faults only from its server's log, by phrases such as "snapshot corrupt". But the
server also logs the name of whoever fails to log in. So anyone who could reach the port, with no password,
could choose that name and stop a member, or have it call its own disk unreadable. We found it by asking of
each background task what a peer can put into it, and one connection did stop a member. Lines about a
connection are no longer read for faults.

## The checksums themselves

An independent check cut the file of checksums short, and flipped a bit of the answers. The file was taken
for absent, and a store of one started without a word and lost 73 of 147 answers. Checksums that cannot be
read now count as damage. The same check spoilt a stream's settings, and a store of one ran on without the
stream. The records are safe, and `fieldsum install` brings them back, which the member now says.

## Raw sums

At first only the permanent streams were watched, since the server rewrites files whose records expire. The
same check flipped one bit among a member's deliveries. It was called current, and questions about the past
that reached it found 48, 4 and 5 contributors where there were 131, 144 and 139. Sums cannot be replaced, so
their files are now watched too, each until its oldest record has lived 95% of `raw_days`. Chaining
deliveries as we do answers would have let readers notice, but two bases write to one area during a move, and
the member would have stayed damaged.

## What is left

The one file of deliveries that is expiring is not watched, nor are the streams that keep only the latest. A
damaged checkpoint or alert rule stays damaged on that member until it is replaced. A store of one member
cannot mend itself, so it stops and asks for a backup.
