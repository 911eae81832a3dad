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
