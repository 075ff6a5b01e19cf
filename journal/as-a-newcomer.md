# As a newcomer

Tried by someone who had not seen the code: a fresh clone, an ordinary user with an empty home
folder, Debian's Python 3.11.2, and two cores of a busy machine.

| what | outcome |
| --- | --- |
| `make demo`, with nothing installed or cached | first answer after 44 s and after 36 s, much of it the install |
| the demo's 40 queries | 35 ok in round 0, 39 in rounds 1 and 2, then all 40; through a storm, all 40 in 19 rounds of 22, and 38 in the rest |
| `.ci/run` as root, with a compiler and a browser | 6 min 2 s; 864 passed |
| `make test`, with no C compiler and no browser | 5 min 19 s; 848 passed, and 13 skipped that say why |
| the 208 tests that start servers, six at a time on two cores | all passed |
| Ctrl-C at 0.3, 1.2 and 3 s, and while running | no traceback, process or temporary folder left |
| a disk filled for 20 s under `fieldsum up` | the store names the disk, a save is refused, and answers resume once there is room |
| `fieldsum up` again on the same data | carries on from where its clock stopped |
| 22 wrong queries, names, paths, tokens and addresses | a sentence each |
| every workload file missing, cut short or binary, and every setting null, text, -1, 0 or 1e30 | three tracebacks and a hang, all at 1e30 |

## Fixed

- **Absurd site settings** overflowed the planner: the length of a round or a frame, the number of
  frequencies, the clock's drift. They now have limits, and so have a channel's steps.
- **A port in use** was named, but `make demo` had no way to choose another.
- **With no compiler**, `make install` worked for nothing and then printed compiler commands.
- **Nothing tested the compiled simulator**, and it had once stopped compiling unnoticed.
  `make test` now builds it (60 CPU-seconds) and compares its record with the source's, byte for
  byte. Checking only that mypyc accepts the source would be quicker, but would miss the types that
  compiled code checks as it runs.
- **`pytest -n auto` counted the machine's cores,** not those that it was allowed: eight workers on two.
- **Some property tests had Hypothesis's deadline of 200 ms,** which is a timed assertion, and most
  drew other examples on a laptop than in CI. All now use its `ci` profile.

## Left as it is

- While the disk is full, `fieldsum up` repeats its complaint every few seconds, and a client is told
  only that the store cannot be reached.
- A client command waits 30 s for a server before it says that there is none. That patience is what
  carries it through a failover.
- `test_an_area_moves_to_the_other_base_and_back` repeats exactly, but judges one seed, and small
  changes to the node have moved its share from 0.69 to over the 0.85 that it needs.

## Again, with the README

At 704bca4, in a fresh clone, with an empty home folder, not as root, and on two cores of a busy
machine. `make demo` gave its first answer after 45 s, accepted the README's three queries, and left
nothing running after Ctrl-C. `make test` took 7 minutes, and all 935 tests passed.

At 46a855d, in the same way, `make demo` gave its first answer after 29 s, installing included. The README's three
queries were accepted, Ctrl-C left nothing running, and `make test` passed all 1,007 tests in four and a half minutes.
