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
