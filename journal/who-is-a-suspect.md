# Who is a suspect

**The problem.** A flood count read "0 ± 10, ok" with 30 gauges under water. The old test remembered a day's counts of
silences. So a steady rate of drowning became the usual rate, suspicion ran out with time, a lost patch counted as one
gauge, and the water could only rise. Its memory was also the only reason to keep checkpoints.

**Chosen.** Four tests with no memory, in `recovery/silence.py`. A gauge is a suspect if it fell silent while moving fast,
in a patch, in a burst, or among others on low ground. It may then be anywhere that the channel can have reached, up
or down, until it is heard or retired. Widening for every silent sensor took one random site from 89% useful to 14%.

## What was tried

| choice | result |
| --- | --- |
| a moving gauge is a suspect after 3 silent rounds | `anywhere-14` is 97.3% useful, but a count of slowly drowning gauges held in 104 rounds of 118 |
| **after 2** | 96.6%, and 117 of 118 |
| each sensor of a lost branch counts towards a burst | `anywhere-14` is 95.9% useful |
| **the branch counts as one until it could have been repaired** | 96.6% |
| a suspect's reach starts from its prediction | when the highest gauge drowned, `MAX` held in 12 rounds of 78. Its neighbours had pulled the prediction down |
| **and from its last reading too** | it holds |
| at least 0.1% of probes usually die in a cohort | `slow-drowning` has 1.7% of `ok` answers wrong; `anywhere-14` is 96.6% useful |
| **0.05%**, which is half a per cent a day | 0.7%; 96.5% |
| 0.03% | 0.6%; 95.9% |

## What it costs

The useful share, on the same recorded deliveries. The first three are the random sites that heard 95%.

| | `anywhere-14` | `rough-12` | `rough-13` | `anywhere-16` | `storm` | `radar` | `parcels` | `real-soil` | `faults` | `flood` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.980 | 1 | 0.999 | 0.949 | 0.997 | 0.997 | 0.989 | 0.999 | 0.898 | 0.700 |
| now | 0.965 | 1 | 0.995 | 0.923 | 0.997 | 0.990 | 0.978 | 0.998 | 0.858 | 0.656 |

Most of the loss is branches that stay lost for three rounds or more, which look like a flooded patch.

## What is not solved

Gauges that drown one at a time, with no movement first and at no special height, look exactly like wear. The old
bounds covered much of that by growing to the error that was asked for, which a bound may no longer do. So
`python -m benchmarks.accuracy` **fails in two worlds that it used to pass.** The bound over contributors holds in both.

| | `ok` answers within the region's bound | `ok` answers off by more than was asked |
| --- | --- | --- |
| `few-drown` | 97.7%, from 99.3% | 0.3%, from 0.2% |
| `slow-drowning` | **53%**, from 99.2% | 0.7%, from 0.5% |

A test for deaths faster than wear was considered and not built. By arithmetic it would miss the first third of
`slow-drowning`, and would suspect all the 1.5% that die harmlessly in a day of `faults`.
