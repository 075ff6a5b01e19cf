# Forming a tree: slowly, so that load is known

## The problem

With no survey, or after a base is lost, thousands of sensors need a parent at once. We first made that as fast as we
could. Counting losses by cause then showed routes everywhere and few readings: the relays had run out of messages. The
first branch to reach open ground had taken all of it, 700 to 1,000 sensors, where a branch carries about 250 in a storm.

## What was tried

Single runs of `benchmarks.network`. `rough-14` and `rough-15` are deep sites of the referee's draw 0.

| design | result |
| --- | --- |
| One cell for join requests | Under 10% of requests got through. |
| Sixteen cells, and one answer for all | Kept. |
| Invitations go 16 hops in a round | `rough-14` 27 to 36% heard, `rough-15` 74 to 78%. |
| and joiners prefer the branch that fewest neighbours offer | No cure. |
| and sensors move sooner, to mend it afterwards | Worse. |
| Invitations go one or two hops, and a branch admits only while it has room | `rough-14` 57%. Kept. |
| One hop, and a lower limit | The median of the worst sites went from 65% to 67%, which is within the noise. Not kept. |

We also tried to make a heavy branch survive. Coarsening by the number of members gave 66% on the worst sites, and
longer whole values in fewer fragments 62%, against 65% with neither. Both were taken out.

## What is not solved

Deep sites with one base and no survey are still the worst, and take a day or more to settle. Their first battery is a
sensor that is still detached, and listens hard for a route. After a lost base, its sensors have a route in about two
hours, but by too few branches: `one-base` hears 69%, against a target of 93%.

Those figures are older than [the manager](a-manager.md), whose entry also gives what a plan from the true links achieves.
The limit on a branch's load when joining has since [been taken out](balancing-the-tree.md#a-second-look).

## The wrong guess

That time without a route was the thing to shorten. A bad tree takes far longer to mend than a good one takes to grow,
because every move in an overloaded branch needs messages that the branch does not have.
