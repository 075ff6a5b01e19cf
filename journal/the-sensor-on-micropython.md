# The sensor on MicroPython

The sensor was written for the subset of Python that MicroPython has, but had only run on CPython.
Dictionaries and sets there come in another order, sorts are unstable, and floats may have 32 bits.
Any of these could change a frame.

## How it is checked

The simulator records every call between a sensor and its hardware. A driver then plays the record
to the bundle, just as it is shipped, and stops at the first call that differs. Receive windows,
wake-ups and writes to flash are compared as well as frames. Records are made afresh in every run,
since a committed one would be stale after any change to the protocol.

The source needed one change, to a type alias that was evaluated at run time. A stand-in for `typing`
of a few lines does the rest, so nothing is rewritten by tool. No call has differed.

We found no build with 32-bit floats among the packages. Instead a test reads the source, and refuses
anything that could make a float: a literal, `/`, `**`, or a library such as `math`.

## The heap

We expected the tables to set the size of the heap. They do not: between calls a relay for 507 holds
96 kB, yet it failed in 384. MicroPython cannot move objects, and by default collects only when the heap
is full, so what survives is scattered and a list of 4 kB finds no room.

The least heap that worked, in kB beyond the code, with 64-bit words, from a coarse ladder of sizes:

| collect after | leaf | relay for 16 | for 115 | for 507 |
| --- | --- | --- | --- | --- |
| the heap is full | 96 | 96 | 192 | 512 |
| **32 kB** | 48 | 64 | 96 | 192 |
| 16 kB | 48 | 64 | 80 | 192 |
| 8 kB | 40 | 48 | 80 | 192 |
| (live between calls) | 31 | 38 | 49 | 96 |

Each collection costs charge, so we took the largest threshold. On a later version of the protocol the
heaviest relay needed 244 kB. **The aim of 128 kB is met only up to about 150 members.**
[A heavy branch](a-heavy-branch.md#the-heap) has since lowered both the threshold and the need.

A board's words are half as wide, so it should need less. We could not measure how much. One 32-bit
build, for WASI, crashed on the bundle at every size of heap. The other, for JavaScript, played every
call of the storm correctly, but we ran it with 64 MB, so it says nothing of the heap.

## Time

On a busy server the longest call took 1.6 ms in a relay for 16, 33 ms for 156, and 515 ms for 503.
A frame is committed 105 ms ahead, and the simulator charges no time for computing. So a heavy relay
would be late on any microcontroller. Nothing was done about this. The likely cures are to add each
child's sums as they arrive, and to write the inner loops as a native module.

## The base's deadline

A gateway leaves a base about 60 ms to hand over its acknowledgement, and closing a round solves old
sums and writes to disk. We had meant to close 2 s early. That would cut off the roots' last retries, and
would need scaling for short rounds. But the acknowledgement depends on none of that work, so it now
goes first, and the round is closed when it is on the air, 105 ms later than before.
