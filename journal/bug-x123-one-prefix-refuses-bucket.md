# X123: failures for one S3 prefix refuse another table of the bucket (open)

**Found by** an independent tester of the fix of H73, which caused it. A proxy cut the connections for one prefix. For 5 s after that table's `snapshot create` had failed, an intact table was refused with status 2, and with the other table's error.

**Cause.** `BucketHealth` takes any request that has used up its retries, while no other succeeded, for an outage of the bucket. `WorkerCalls` reports a failure of all readers as `invalid_input`, which no client retries.

**State.** The message now says that no request was sent for a recent failure, and to retry. The status should be `unavailable`, but in a job that code means a lost worker, so it needs a code path of its own. The fix of H73 stays: without it, each object waited for its own retries.

No test shows it, since the outage takes 15 s of real retries.
