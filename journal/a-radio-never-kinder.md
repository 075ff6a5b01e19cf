# A radio model that is never kinder than its description

Every battery figure rests on the simulator, so where the description of the radio left a choice we
took the one that costs the protocol more.

| question | the kinder reading | what we do |
| --- | --- | --- |
| Does a frame that will be lost hold the receiver? | no: its preamble was missed | it locks it, and is paid for to its end |
| Does a frame in a fade, or on a 6% link, collide? | no | yes |
| When is a fade tested? | at the frame's start | over the whole frame, which loses up to 0.2% more |
| A window that shuts 1 ms into a frame | catches it | needs all 6 ms of preamble |
| A sender that loses power in mid-frame | is heard | is not, and still collides |

## Luck belongs to a pair, not to the run

One random stream for the run would make every draw depend on the order of all events, and a split
field could never match a whole one. So each receiver has a stream of its own, and fades are read
from the clock.

Three ways to make fades, for 104,000 pairs of which a round uses about a fifth:

- *An event for each fade.* A pair starts one every 100 s: 1.2 million events a round, against about
  60,000 for all the frames and alarms. Not built.
- *A state for each pair, moved on when a frame crosses it.* Cheap, but two hosts that share a pair
  look at it at different times, and would disagree. Not built.
- *One ring of 32,768 drawn fades, which each pair reads from a hashed offset.* One bisection a
  frame, no state, and exactly exponential. This is what we use. Its flaws are that a pair repeats
  itself after 38 days, and that about one pair of pairs in 300,000 share their fades.

The tests hold the result against closed forms: 0.8¹² over twelve hops, with and without fades; the
share, mean and tail of fades; independence between receivers and between pairs; and a retry
within a fade being lost too.

## Once it was kinder

One benchmark gave 15.18 years from the source and 15.06 compiled, though a test held the two to the
same bytes. The meter made an array from the time at which a round ends. Where a round's length was
the integer 600, so was the array, and a window was charged only up to the whole second before its
sensor next chose windows. On the `tiny` example that left out 13% of the first round's listening.

Compiled code turns the time into a float, and so does reading a site from its folder, which is why
that test, every replay and every live run were right. It touched only examples made in memory and run
from the source: some tests, and studies of battery life on a machine with no build. The race is run
compiled, and TAG with an allowance moves by 0.3% in any case (1,500 sensors, 24 rounds).
