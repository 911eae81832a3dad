# R11 and W145: a column's role depended on the order of the rows and on the workers

**Found by** a developer (R11), and an independent tester (W145).

**Symptom.** In a table that is sorted by store, `store_id -> store_name` was missing. Two files of equal size gave a key or none, depending on which worker had which.

**Cause.** The form of a column came from the first 256 rows of the first largest shard. One value has no spacing, so the id looked like any number. The order of the shards follows the workers.

**Fix.** The checksum breaks the tie. A column is read on until it has eight values or one returns, for up to a million fields. Snapshots keep the forms that they have.

**Rejected.** The values of the job's sample: a job on cached codes needs no file, and codes differ between a cold run and the next night. Taking any integer with long runs for an id: so would be a store's budget.

**Tests.** `HeuristicMissTest.takesTheSortedColumnOfATableForAnId`, and `ColumnDescriberTest.describesTheSameOfTwoLargestShardsInAnyOrder`.

**Cost.** A table with a constant, empty or sorted column has up to a million fields parsed once more, on one thread. That was within the variation of three runs on four public tables.

## One value in all those fields

That is so in a table with one file for each store, or with a very large first store.

**Fix.** The spacing decides only which of two equivalent columns is the id. If the job's sample has an integer column without a spacing and an equivalent one, `IdSpacings` reads 256 evenly spaced rows of that column from up to 16 shards.
This also covers the snapshots of earlier releases.

**Rejected.** Reading on when the snapshot is created: only the whole shard tells a long run from a constant, so every table with a column such as `year` would be parsed twice.
Holding the job for a lost file: a profile outlasts that loss, so the shard is skipped, and at worst the role is what it was.

**Tests.** `HeuristicMissTest.takesASortedColumnWithVeryLongRunsForAnId` and `takesAnIdWithOneValueInEachFileForAnIdButNotABudget`.

**Cost.** For each such column, one pass over up to 16 files, beside the search, and only on such a table.

**Left.** The 16 shards must show five values. A column that is NULL in the first million fields has no kind, and gets its role from the length of its values.
