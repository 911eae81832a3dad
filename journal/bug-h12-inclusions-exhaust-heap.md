# H12: a search for foreign keys exhausted one worker after another

**Found by** an independent tester of the clients.

**How it showed.** Two tables of 1,000 columns of 0/1 flags have 4 million inclusions. The driver's worker stopped answering, the job moved, and the next worker stopped too.

**Cause.** The driver kept, ranked and encoded every inclusion, without a bound.

**Fix.** It stops with `limit_exceeded` once the inclusions would exceed a quarter of the heap, at an estimated 1,500 bytes each, most of it the report's JSON tree.

**Rejected.** The driver's share of memory as the bound: it is a fraction of that, and would refuse searches that complete today. Dropping the inclusions in columns that are not unique: the search promises all of them.

**Test.** `LocalListingTest.refusesMoreInclusionsThanTheHeapHolds`: 640,000 inclusions in a heap of 256 MB ended in `OutOfMemoryError`.

**Cost.** Such a search is refused instead of answered. The bound is for each job, so several searches near it on one worker can still add up.
