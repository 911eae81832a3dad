# The planted table

## Problem

A 4-billion-row run proves nothing unless its answer is known, and no reference can compute that
answer. Random columns have accidental keys whose number depends on the row count. The table must
have one result at every size, look like real data, and be written one shard at a time.

## Keys without state

Each key's columns are the digits of a permutation of the row index. Keys that share a column use
that column's value to select the permutation of the remaining digits. This works even if the shared
column is Zipf-distributed or has one value on 90% of the rows, so `(customer_id,
customer_reference)` is a key while both columns repeat. A dependent column is a hash of its
left-hand side. No row depends on another, so any range of rows can be written alone.

The number of near-misses is about the number of columns times the number of minimal transversals
of the keys. The twelve keys share `order_id`, `line_number`, `carrier_id` and `ship_date`, which
gives 3,364 near-misses. That sets the minimum of 20,000 rows.

## Near-misses: one row, not two

The textbook Armstrong table adds two rows of fresh values per maximal set. That was rejected
without building it: every column, even a five-valued status, would gain thousands of values that
occur twice, and a shuffle by any one column would hand the engine most witnesses in groups of two.

Instead one row copies an ordinary row of another shard on the maximal set. Outside the set it needs
a fresh value only in columns that are on the left of a rule. The pair then hides in the same large
groups as all other rows. The argument is in `PlantedTable`; the brute-force reference confirms the
expected result at 20,000 rows.

Zipf ranks use `StrictMath.exp`. `Math.exp` may differ between machines, and `order_id ->
customer_id` would then fail on a rare row.

## Speed

One formatting thread on a shared AMD EPYC VM, single runs, CSV to the page cache. The goal was 300
MB/s per core, and it was missed.

| Version | Rows | User CPU per row | Wall-clock rate |
|---|---|---|---|
| Lambdas per column, digit loop, scan of every text for quotes (426-byte rows, one core) | 4 million | 5.1 us | 69 MB/s |
| Eight digits at a time, words as packed longs, no scan (471-byte rows, two cores) | 6 million | 3.2 us | 157 MB/s |
| Switches instead of lambdas (the machine was busier) | 6 million | 3.0 us | 166 MB/s |

The profile of the second version put 45% of the samples at the sites of virtual calls. The guess
that removing them would nearly double the rate was wrong: the gain is within the noise, and the
samples moved to the switches. Formatting a column at a time was not tried. At this rate two cores
already exceed the 210 to 290 MB/s that a reference node's disk writes.

## Dense rows without a join

At 4 billion rows, customer and part have 100 and 134 million rows, too many to hold. The TPC-H
library can seek to any part of a table, and a part can be one row, so each lookup generates its
row. The last of 10,000 shards of that table (400,000 rows) took 6.3 s on four threads, including the
count of the line items of a billion orders that locates the shard.

Parquet is written by parquet-java on the Hadoop stubs of parquet-floor (about 10 MB of jars besides
the codecs), not by DuckDB (80 MB).

At a million rows the engine found 463,300 keys, where the design's prototype had recorded 463,319.
A lost witness in the engine was the first guess. But another column order and partitioning gave
463,300 again, and so did HPIValid on the same file, in 1,000 s. The prototype's input was probably
a few rows longer (49 more rows give 463,338); that was not confirmed.
