# Sparse columns

## `--max-error`

On 100,000 rows with 80 columns that are filled on 0.001% to 0.3% of the rows, `--max-error 0.01%` had not finished level 3 after 40 s. That level has about 100,000 left-hand sides and 7 million items.
There were two causes:

- A sparse column hardly divides a group, yet each refinement and each count read all its rows.
- An RHS with 15 values needs nearly all rows to exceed a limit of 10. The local steps read at most an eighth, so these items went to the shuffles, where a sparse pivot is one heavy value.

The driver now names the dominant code of each sparse column, and a worker lists the other rows of a partition once. `SparseGroups` keeps a group index for each row, so a refinement moves only those rows and can be undone.
The count for a sparse RHS needs only its own rows and the groups' sizes. A dense RHS below a sparse LHS column is nearly always refuted by its first few pairs. The local steps go on to all rows if the RHS is sparse
and the LHS has at most 12 bits of selectivity.

That finished in 28 CPU seconds, without the startup cache. 31% of them listed the same rows again for each request of 262,144 items, so requests now have up to 2 million.
The job then takes 4.8 s on 4 cores, with 4,380 dependencies.

## Plans on more than 63 columns

Adding a column to the tail copied every word of every agree set. That was 46% of the samples on 100 columns, and 49 to 65% on 600 rare flags. On such tables nearly all sets contain the column, so the loop now reads one word of each,
and replaces a removed set by the last. The search of 100,000 x 100 rarely filled columns fell from 45 to 26 CPU seconds, in one build with a faster enumeration, whose whole phase had taken about 8. On the dense table flight (1,000 x 109) it is unchanged at 1.8 to 1.9.

## The first row of a group

A group's partners are the rows that differ from its first on an RHS. If the first row is itself one of the few with a value, all rows are partners. On 500,000 rows with identifiers that are unique or NULL, we counted the pairs
that the best of four first rows would leave: 210 million compared pairs instead of 273, and 98 million screened ones instead of 370. A group of 96 rows or more now tries up to three. The counted work fell from 532-652 to 424 million.

Taking the partners from an excluded column instead would remove only 5% more there, and was not built.

That table is still the slowest of its kind. Its groups have 5 to 15 branches on which most pairs agree, since they are NULL, so splitting does not pay and each partner is compared with its whole group.
Not tried: one bit for a column that is unique or NULL, which would shorten its records from 7 words to 4.

## What is left

`--max-error` on a million such rows had not finished level 3 after 30 s. `RowPartition.refineGroups` had 24% of the samples and the listing of minority rows 23%. The local steps then read their rows 1.7 times, which one step of all rows has since replaced.

## A second look at the identifiers and the register

Of 27 CPU seconds on 500,000 rows with identifiers, the kernel had 10, the compilers 6.5, the interpreter and the JVM 3.5, the witnesses 2.5 and the collector 1.5. Only the scalar comparison of pairs had over 6% of the samples, from five callers.
[Huge pages and a faster start of the vector scoring](short-jobs.md) took it from 8.1 to 6.8 s. None of these was kept; they are one to three runs each on 4 loaded cores:

| Change | Identifiers and register | Other tables |
|---|---|---|
| All vector loops after 2 s of searching instead of 10, which now arrive in the job's last second | 0.90 | 1.08 on charges, and 1.17 on `hierarchies` and `heavy_value`, which end before that repays |
| All vector loops from the first pass | 0.97 | 1.08 on charges |
| The scalar comparison pair by pair instead of word by word, from three words on | 0.94 to 0.96 | Within the noise. It would be a second loop |
| The estimate of the regions shrinks with the share of the partners, which shortens the witnesses | 0.93 | Not run |
| A sixteenth of the witnesses' budget | 0.97 | Within the noise on charges |

Together they might reach 5.5 s. Six or seven regions of nearly true rules each still shuffle and read all rows, for a third of the wall time.

That table was timed with `--format csv`. On a new seed with the summary, the identifiers take 9.7 s against 19.9 in release 0.4.0, and the charges 6.5 against 21.2.
The earlier figures, of other seeds, were 8.5-9.3 against 15.9 and 5.9-6.1 against 16.1. The register had taken 8.5-9.0 s, and the cities 2.3-3.0.
