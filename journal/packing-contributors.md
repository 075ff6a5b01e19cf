# Packing an answer's contributors

Every answer names its contributors, and three years are 6 million answers. As JSON, one answer about
600,000 sensors is 4 MB. Ids say nothing of position, so runs of ids are of no use.

`benchmarks/contributors.py` (at commit 6e7f6ee), on random sets (best of five, on a busy machine):

| set | JSON | deflated bitmap | deflated gaps | shipped |
| --- | --- | --- | --- | --- |
| 170 of 6,000 | 826 B, 0.03 ms | 237 B, 0.04 ms | 272 B, 0.05 ms | 173 B, 0.03 ms |
| 5,880 of 6,000 | 28,310 B, 0.70 ms | 189 B, 0.04 ms | 308 B, 0.12 ms | 175 B, 0.04 ms |
| 170 of 600,000 | 1,166 B, 0.02 ms | 688 B, 0.41 ms | 482 B, 0.04 ms | 346 B, 0.03 ms |
| 147,000 of 600,000 | 1.0 MB, 31 ms | 62,444 B, 6.4 ms | 99,387 B, 35 ms | 61,579 B, 2.9 ms |
| 588,000 of 600,000 | 4.0 MB, 137 ms | 15,514 B, 9.3 ms | 25,825 B, 20 ms | 14,571 B, 17 ms |

Neither simple form wins everywhere. A bitmap costs time in the size of the site for every small basin,
and gaps cost bytes on dense sets. What ships is a bitmap when a quarter or more of the ids are present,
and otherwise gaps with their low and high bytes kept apart. It is the smallest in each case. On the
largest set it is slower than the plain bitmap; it also sorts the ids and refuses a repeat.

Not built: a bitmap over the query's own members, which for a basin would be 22 bytes. An answer could
then be read only with the site file and the membership rules of its day, and a corrected coordinate
would silently change who is named in published answers. At 173 bytes the set is already no larger than
the rest of the stored answer.
