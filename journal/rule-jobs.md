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

## Not solved

On the 3-million-row table, about 300 left-hand sides survive, mostly pairs of amounts and timestamps. About 20 pivots therefore shuffle all rows
with most columns, 1,450 bytes a row in all. Sending only the rows that collide on some open LHS would need a first shuffle that returns row ids.
An approximate search has no checkpoint, so a new driver starts again from the cached encoding.
