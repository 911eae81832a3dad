# H31: the copies of long jobs accumulated in a worker's heap

**Found by** an independent tester of the core; missed by the fix of H19.

**Symptom.** Two workers of 160 MB have 100 files of 300 columns each. Each night has a new snapshot and one long job. The live heap grows by 1.7 MB a night, and from about night 37 jobs end with an `OutOfMemoryError`.

**Cause.** `SegmentCache` keeps an index entry for each column and chunk of each copy, outside the memory pool. Only a lack of disk space evicted copies.

**Fix.** The cache estimates the heap of its entries. Above a sixteenth of the heap it evicts copies that have been idle for a minute, the unread and oldest first. A running job's copies stay.

**Tests.** `SegmentCacheTest.evictsTheOldestIdleCopiesAboveTheHeapLimit` and `keepsActiveCopiesAboveTheHeapLimit`.

**Cost.** The copies of older snapshots can go before the disk is full. As with a full disk, one of them may be the last of a lost worker's rows.

In one run of 60 nights no job failed. The live heap reached 64 MB at night 18 and 73 MB at night 57. The cause of that remaining growth was not identified.
