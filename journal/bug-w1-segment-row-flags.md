# W1: false keys when an added file is read from segment copies

**Found by** an independent tester of the state that jobs carry between nights.

**Symptom.** A night removes one file and adds another. A worker is lost, or the driver restarts on unequal shards, after the codes were
copied. The job is `complete` with `UCC 0` and `FD 1->2`, which the added rows refute, and with `new_row_count: 0` and
`deleted_row_count: -1000`. It saves its cover as a baseline, so healthy later nights report the same false items.

**Cause.** The sender of an added part flagged the rows from `createRowId(partId, 0)` on. For a segment, the part id is no shard index: it has bit 30
set, which the shift by 36 discards. The rows got no flag, and reducers took them for rows of a removed file. The driver compared only the total
of added and removed rows, which was right, and derived the deleted count by subtraction. The rows thus became old, and their pairs were never searched.
The only test of a next night on copies appended files, and that path matches no rows.

**Fix.**

- The sender flags the whole shard of the part. `NewRows.createRowId` throws for a segment id.
- Reducers count the compared records by shard and flag, and the deleted rows. The driver requires each added and removed shard's count to equal its row count, each
  new row to lie in an added shard, and both snapshots to have equally many old rows. No count is derived by subtraction, so none can be negative. On a
  mismatch the job searches all rows, with the reason `the row counts are inconsistent`.

**What 0.3.0 left behind** needed no new code. A worker deletes the cache of another build at its start (codes, baselines and checkpoints), a checkpoint
carries the build's digest, and a stored result answers only jobs of its own build. To show it, release 0.3.0 made the error on nights 2 and 3 on a
cluster of processes, and the fixed build was started on the same state directories. The 20 baseline files were gone. New jobs on nights 2 and 3, and one on a fourth
night that named the faulty job as `previous`, searched all rows and refuted both items. The stored results themselves stay wrong.

**Tests.** `MachineLossTest.matchesRowsOfAddedAndRemovedFilesOnSegments` failed for 5 of 24 seeds with a lost worker, and for 15 of 24 with a replaced driver.
`RewrittenFilesTest.searchesAllRowsIfTheNewRowsContradictTheRowCounts` alters the reducers' replies; before the fix it got wrong items or a `NullPointerException`.
`searchesAllRowsIfAddedRowsArriveWithoutTheirFlag` repeats the fault's effect. `CacheLockTest` keeps the deletion of another build's cache, which had no test.
The history test's nightly client now also profiles a night with a rewritten, larger shard. It reaches copies only with `--small-thresholds`, and was not shown to catch this fault.

**Cost.** One more pass over the records of the changed files on each reducer, and a map entry for each changed shard in a reply. A cold job does not run this code.
