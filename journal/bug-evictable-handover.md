# The rows of a leaving worker were evictable after their handover

**Found by** an independent tester of the operator's tools, from the source. No run has shown the eviction.

**Cause.** The leader made the workers pin the copies of a shard only once all its holders were dead. From a holder's exit until the leader noticed it, the last copies were unread, and so among the first files that a full disk evicts.
The job would then have been held until that worker returned.

**Fix.** A leaving holder counts as lost for the pins, which so start before the handover.

**Test.** `SchedulerTest.reportsTheShardsOfALeavingWorkerAsLost`. `SegmentCacheTest` shows that pinned copies stay.

**Limit.** After a crash, the copies are evictable for the seconds in which the leader has not noticed it.
