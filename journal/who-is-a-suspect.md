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

On seeds 2 and 3, `slow-drowning` holds for 50.5% and 44.0%, and 2.9% and 4.4% of its `ok` answers are off by more than was asked.

**The assumption that fails** is that a silence which passes all four tests is missing at random. No fifth test can check it.
We took the 1.2 m of water off the 36 dead gauges of `slow-drowning`, so that they die dry. Every delivery was the same, and
every `ok` bound held. Yet the two worlds' last means differ by 0.036 m, and the bound on that mean averages 0.005 m.
So a bound that holds in one is as wide in the other, where the deaths are harmless.

### Four cures that lost

`python -m benchmarks.accuracy WORLDS --rival NAME`, seed 1. The first two columns are the `ok` answers within the region's
bound, in **bold** if the benchmark fails the world for some group of answers. The next three are the useful share. The last is a
mean's bound after a fifth of 600 gauges die dry, one in each round, which `tests/recovery/test_unheard.py` holds under 0.01 m.

| who else gets the worst case | `slow-drowning` | `few-drown` | `calm` | `attrition` | `neglected` | a fifth die |
| --- | --- | --- | --- | --- | --- | --- |
| nobody, as now | **53.3%** | **97.7%** | 0.998 | 0.944 | 0.957 | 0.007 m |
| `worst-case-for-dead`: all that missed 8 rounds | **88.4%** | **97.7%** | 0.998 | 0.248 | 0.753 | 0.40 m |
| `faster-than-wear`: any run of deaths too many for 0.5% a day | **93.1%** | **97.7%** | 0.998 | 0.243 | 0.729 | 0.42 m |
| `worst-case-for-all` that missed 2 rounds | **98.2%** | 99.3% | 0.975 | 0.219 | 0.711 | 0.42 m |
| `capped-worst-case`: the same, but they split that of 3% of the probes | **98.2%** | 99.3% | 0.975 | 0.731 | 0.901 | 0.086 m |

None passes `slow-drowning`: under the last two, its worst query holds for 76%. The cap costs least, and gives 98.2% and 98.0%
on seeds 2 and 3, of which the benchmark passes only the first. But its 3% is the share that drowns in that world, so it is a
best case and not a method.

The missing fact must come from outside the readings. A site could say which gauges can drown alone, or a gauge could say
that it is wet before it dies. Neither has been built or measured.
