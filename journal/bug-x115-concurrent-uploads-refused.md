# X115: concurrent uploads are refused beside idle cache

**Found by** an independent tester of the operator's tools: 4 of 32 small uploads ended as `disk_full` on disks that were full of idle cache.

**Cause.** `SharedDisk.freeSpace` read the free bytes, waited for another thread's eviction, found nothing left to evict, and returned its first reading. Spools and covers call it too.

**Fix.** A caller that lacks space decides and measures under the eviction's lock.

**Test.** `SharedDiskTest.seesTheSpaceThatAConcurrentEvictionFrees`.
