# Checks, listings and approximate search

## Problem

`explain` counted one rule by shuffling every row into boxed hash maps, outside the queue. A contract has a hundred rules that nearly all hold,
and an approximate search at 60 columns has 36,000 left-hand sides of three columns.

## Decisions

**One job record.** The three kinds are one more option of a job, so queueing, fencing, storage, reuse and permissions needed no second copy.

**Fingerprints first.** A rule without conflicting fingerprints is proved for about two bytes a row. The conflicts of the others select hash
buckets, and so whole groups; the extra groups in those buckets only cost time.

**Lower bounds.** The rows to remove from disjoint parts add up to at most those of the table. A uniform sample is a poor part, because it has
collisions at the square of its rate; a range of the pivot's hash buckets has them in proportion, and its counts are final. A pivot of few values
has no small range, but then any rows collide, so each worker first counts on slices of its own rows.

## Measurements

One run each, on a machine that other work kept at a load of about 45, so CPU times are the better guide. The table is `planted` with 3 million
rows, on 4 worker processes that share 8 cores.

| `--max-error 0.01% --max-lhs 2` | Search | CPU | Shuffles |
|---|---|---|---|
| One shuffle at a time | 65 s | 278 s | 666 |
| On lanes, and heavy by records | 42 s | 228 s | 510 |
| Local slices from all over each shard, in growing rounds | 23 s | 155 s | 223 |
| The exact job after its encoding, for comparison | 8 s | 41 s | 13 |

On 32 machines with 640 million rows, a contract of 113 rules took 9.2 s. The first version of the approximate search was cancelled there after
161 s, against 23 s for the exact job. It spent 90 s on level 1: the local step read the first rows of each worker, which share their dates, so
every column seemed to determine every date column until a full count. Each of the first pivots of level 2 then took 11 to 30 s.

A heavy value was first spread over the reducers once for each right-hand side. Senders merge equal rows, though, so a value is now heavy by its
estimated records. With 1,024 buckets in place of 65,536, separating the heavy values took an extra pass.

## Fewer rows and columns on the reducers

On 8 million warehouse rows, a quarter of all CPU time renumbered every column of every row on the reducers, although few rows collide on a surviving LHS.

| Change | Effect |
|---|---|
| Two bitmaps drop the rows whose LHS is unique, and right-hand sides are read only for the rest | The count kernel fell from 3.7 to 2.4 times the samples of the Parquet scan in the same run |
| The same filter on short codes | A loss: adult 0.73 s against 0.64, flights 3.55 against 2.95. It now starts at 13 bits. |
| With that limit, and an approximate search in the startup training | adult 0.66 s against 0.75, scms-shipments 0.98 against 1.06, flights 2.44 against 2.83 (4 cores, 5 runs) |
| One count of `pivot -> A` excludes the frequent values that have one A, for all candidates `pivot, X -> A` | Restricts one shuffle of 48 bytes a row to the other values on seed 2028; no change on seed 2029. Not timed alone. |
| A skewed pivot drops the candidates that it cannot refute | Its last step has 17 bytes a row instead of 47 on seed 2028. Not timed alone. |

Together, on the fresh seed 2029 with 8 million rows on two local workers, the search took 69 and 83 CPU seconds against 84 and 94, on a machine at a load of 65.
The exact job takes 34 to 42 with its encoding. With 20 million rows on one worker of 4 threads, one run took 58 s against the exact job's 14.8 s.

To see the survivors of 640 million rows on one machine, one shard of 80 was searched with 1/6,400 of the limit, since collisions grow with the square of the rows.
On seed 2028, about 140 left-hand sides of ten pivots are then still open after a quarter of the rows: timestamps, ids and amounts, each with right-hand sides that are mostly NULL.
That is about 600 bytes a row. Their LHS columns alone would be about 370 (projected), or 37 s for 20 million rows at 200 MB/s, so no variant of a shuffle for each pivot
comes comfortably within twice the exact job.

A wrong guess was that planted pairs caused the 35 candidates of the column `memo`. The natural table has them too: the column is unique except for 5% of NULLs.

## Not solved

On the 3-million-row table, about 300 left-hand sides survive, mostly pairs of amounts and timestamps. About 20 pivots therefore shuffle all rows
with most columns, 1,450 bytes a row in all. Sending only the rows that collide on some open LHS would need a first shuffle that returns row ids.
An approximate search has no checkpoint, so a new driver starts again from the cached encoding.
