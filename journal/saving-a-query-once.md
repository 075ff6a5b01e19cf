# Saving a query once

**The problem.** A client that gets no reply cannot know whether its query was saved, so it sends it
again, perhaps to another server. That must never make a second query, nor fail because of the first.

## What identifies a repeat

1. **The text.** Two hydrologists who ask the same thing would share one query, and either could cancel
   the other's. And a retry that came after a cancellation would bring the query back.
2. **The name.** Right when there is one, but a newcomer should not have to invent it.
3. **A key, written in the same record as the query** (chosen). A crash cannot leave one without the
   other, every server sees it, and it never expires. The Python client draws one for each call.

A request without a key falls back on the name, and with neither, on the text: someone who runs the same
`curl` twice wants one query. A key or name that comes back with a different question gets 409, since
answering with the old query would hide the mistake.

## Three things that the plain design got wrong

- **`GROUP BY` is many queries.** Saved one by one, a crash would leave some basins out, and the retry
  would be weighed against its own first half. They are one record.
- **The key must be looked up before admission.** Otherwise a retry can be refused for the battery life
  that its own first attempt has used.
- **A save had the long timeout of a question about the past.** A frozen server would have held it for
  two minutes. It now has eight seconds, and the server drops work whose client has gone, so that retries
  do not queue behind their own first attempts.

## What fuzzing found

Schemathesis and Hypothesis run against a real server in the tests. They found that `start=0.5` was
taken for a time in 1970, so a round's number given by mistake returned everything; that a lone
surrogate in the SQL crashed the code that reports mistakes; and that 405 replies listed the wrong
methods. Reading the code beside them showed that nothing bounded `every`, which the engine turns into a
float, so one saved query might have stopped every worker. Each is fixed.

Saves of different queries on two servers are in [admitting a query](admitting-a-query.md#two-servers).
