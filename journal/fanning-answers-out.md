# Fanning answers out to thousands of subscribers

**The problem.** 3,000 subscribers, most on a few queries, must each get every revision once and in
order, across servers and restarts. One that stops reading must delay no other, and must not fill the
server's memory.

**How it is measured.** `python -m benchmarks.api.fan_out`: one server, 3,000 subscribers of whom 80% are
on 4 of 40 queries, and a burst of 40 answers a second for 30 s. The time runs from before the burst is
written to the store until a subscriber has its answer. Each subscriber's receipts are checked.

## Options

1. **A follower in the store for each subscriber** (`--rival`). The simplest, and gapless by
   construction. But every answer is read and decoded 3,000 times. With only ten bursts its p99 was
   16 s, and 2,966 subscribers were still missing answers when the run ended (one run, busy machine).
2. **One follower, and a queue for each subscriber.** Not built, as each way of handling a full queue
   breaks something: waiting slows everyone, dropping leaves a gap, and growing has no end.
3. **One follower, and a subscriber is a cursor** (chosen). Each answer becomes JSON once, and goes into
   the small mailboxes of those who asked for its query. A mailbox that fills is thrown away. Its owner
   reads on from its cursor at its own pace, from the last 16 MB of answers or else from the store, and
   gets a new mailbox when it has caught up. Resuming on another server is the same code.

The cursor is the answer's number in the store's one stream, so no server has to remember a client.

## Result

On an otherwise idle 32-core machine, three runs each. No subscriber missed or repeated an answer.

| | p50, ms | p99, ms | the server's memory |
| --- | --- | --- | --- |
| 3,000 reading | 127, 138, 187 | 409, 403, 571 | 333 MB |
| and 100 who never read, offered 500 kB a second each | 137, 133, 149 | 475, 431, 464 | 470 MB |

The stalled subscribers' effect on the others is within the spread between runs. They do cost memory:
each holds the batch that was being written when its socket filled. After a minute they are
disconnected. Subscriber 5,001 gets a 503 at once.

## Silence is not proof

A server cut off from the store has nothing to send, and so looks just like a healthy one between two
rounds. So every three seconds a server checks that a quorum answers. If one does, each subscriber gets
its cursor as a heartbeat; if not, it gets an `unavailable` event and goes elsewhere. A server that is
frozen sends neither, and the client leaves after eight seconds.

The check writes to the stream that keeps only each subject's last record. My first plan was a barrier
among the answers, which are kept for good: 31 million of them from each server in three years.

The recent answers were first bounded by count. A national map is a megabyte, so they are bounded in
bytes.

## Clients that stall

A subscriber used to be given up on when one write had waited a minute. An independent check found that wrong both
ways: a reader of 1 KB a second was dropped, and the sockets of 60 that read nothing were still open after two
minutes, each holding up to 4 MB, since closing waits for the buffer to drain. Aborting the socket would have mended
only the second. The kernel now judges (`TCP_USER_TIMEOUT`), as it alone sees whether bytes are taken. The same check
held connections open for ever with half a request and no token, so a request now has 75 s to arrive.
