# Three years of answers

The target: 6 million answers in 1 GB of memory a member, and a week of one query in under 200 ms.
`python -m benchmarks.store.three_years` loads 6,312,960 answers (3.4 GB a member) into three members,
and reads 200 weeks at random, back to back, from blocks that are not in the server's cache.

| | at first | then |
| --- | --- | --- |
| peak memory while reading | **1,728 MB** | 671 MB |
| peak memory while restoring or being rebuilt | **2,712 MB** | 807 MB |
| a week of any query: median, worst | 154 ms, 375 ms | 135 ms, 355 ms |
| a week of a map of 100 cells: median, worst | 311 ms, 518 ms | 259 ms, 379 ms |
| rebuilding an empty member | 39 s | 85 s |
| starting all three after `kill -9` | 18 s | 14 s |

Memory is the gate and the server together. Every run shared 32 cores with other work, the later ones at
a load of 40 to 50, so the two columns are only roughly comparable. A repeat of the second gave 791 MB,
135 ms (321 at worst) and 265 ms (385).

Memory was met. Speed was met at the median, and missed in more than one read in twenty, and for
[maps](#a-week-of-a-map).

**Memory was the cache, not the index.** With a subject for each query and day there are only 44,000
subjects. But the server keeps every 8 MB block that it has touched in the last seconds. It gives them
up when Go's collector runs, so `GOMEMLIMIT` bounds it (`store.heap_mb`). The rebuild may be slower for
it.

**Reading is mostly our own Python.** Of a week on three members, about 20 ms is the server finding each
day's last record, 33 ms is the client library parsing headers, and the rest is decoding. Reading the
days side by side took the fetching from 84 ms to 48.

## A week of a map

A map has 400 numbers to each answer, and decoding them was 148 ms of a week's 235. We had judged that a
faster parser would not be enough, and that the cells must be stored as binary. CPU time to decode the eight
days that a week touches, in ms:

| parser | checking each number again | trusting what we encoded |
| --- | --- | --- |
| `json` | 128 | 103 |
| pydantic's | 85 | 58 |
| `msgspec` | 80 | not tried |
| `orjson` | 72 | **46** |
| cells as binary | | 48, and the record is larger |

So the format stays. Medians of whole reads, old (9e80b6e) and new (c1ee203) alternately:

| | old | new |
| --- | --- | --- |
| a quiet machine, 60 days stored | 207, 207, 210 | 93, 113, 78 |
| a shared machine, three years stored | 248, 226, 164 | 154, 134, 178 |
| the same week over HTTP, as 5.7 MB of JSON, on the shared machine | 711, 963, 1,039 | 418, 372, 228 |

**The store now meets the target at the median; over HTTP a week of a map does not.** On the shared machine
one read in twenty still took over 181 to 226 ms. Half of the HTTP time was working out each cell's lower and
upper ends one by one, which is now done by arrays. What is left is building and writing 800,000 numbers,
during which that server answers no one else.

## Where it stands

One run at dfefc48, with all three members and the reader held to three cores of a busy machine (a load of 21
to 29 on 32 cores):

| | |
| --- | --- |
| peak memory of each member while reading | 681, 673, 669 MB |
| while restoring | 908, 689, 740 MB |
| the member being rebuilt | **961 MB** |
| a week of any query: median, 95%, worst | 96, 153, 184 ms |
| a week of the map: median, 95%, worst | 145, 190, **223 ms** |
| restoring into three members | 136 s |
| rebuilding an empty member | 69 s |
| starting all three after `kill -9` | 15 s |

Memory is inside 1 GB, but with little to spare: the peak was 807 MB before, and we have not looked for why it
rose. At least 95 reads in 100 are inside 200 ms, and the slowest week of the map is not.

At a50e59c, on a quieter machine and with every core, the peak was 985 MB, while restoring. A week of any query took
49 ms at the median and 96 at worst, and of the map 73 and 122.
