# H33: unreserved buffers of many threads filled a small heap

**Found by** a developer's test run: `SmallHeapTest.validatesLargeGroupsOnManyThreads` ended in `OutOfMemoryError` once, at a machine load of 90.

**Wrong guess.** The commits just before it were suspected. Release 0.3.0 fails in the same way.

**Cause.** With `-XX:NewRatio=2`, which shrinks the old generation, the error repeats. Its heap dump had 73 MiB live, of which the pool had reserved 46 MiB. Two holders exceeded their reservations:

- Each lane of a `RowSender` has a `RowSelection` and a record buffer for a whole chunk, and neither was reserved: over 9 MiB. There was a lane for each thread, with a minimum size,
  so the lanes also reserved 8 MiB where their share was 4 MiB.
- `GroupStack.splitOffHalf` limited the size of each group that another thread copies, but not their sum. The row lists took 19 MiB, against 2 MiB reserved by each round.

**Fix.** A sender counts the chunk buffers, reserves them, and starts only the lanes that fit its twelfth of the pool, but at least two. A move copies at most `maxSharedGroupSize` rows in all.

**Measurements.** The test's table and options, on 12 cores of a loaded machine. The live heap is the most after a full collection. Most runs were cut off at 60 s under a load of 160, so their peaks are lower bounds.

| Build | Live heap, MiB | Errors with `-XX:NewRatio=2` |
|---|---|---|
| 0.3.0 | 67-80 (7 runs) | 1 of 6 |
| Before the suspected commits | 61-79 (8 runs) | 0 of 6 |
| Before the fix | 63-77 (10 runs) | 2 of 9 |
| After the fix | 55-68 (10 runs) | 0 of 9 |

The error never repeated with the test's own options, and the counts are too small to prove a rate. After the fix, the largest of 16 dumps had 51 MiB live, with 41 MiB reserved.

**Tests.** `RowSenderTest` and `GroupStackTest` fail without the fix.
Under that load, `MemoryFairnessTest` outlasted its leases and two seeds of `EnginePropertyTest` timed out. At a lower load both passed, in about the same time with and without the fix.

**Still outside the pool.** Replaced plan trees that a search's path keeps, a few MiB in these dumps. The JVM's jar indexes, about 6 MiB. The selections of `ChunkScan`, one for each thread.
If two lanes exceed a sender's share, their chunk buffers are reserved only up to that share.

**Cost.** A sender has fewer lanes than threads if its pool is small or its records are very long. That was not timed on a large table.
