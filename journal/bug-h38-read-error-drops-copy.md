# H38: a short read error made a worker delete the last copy of some rows

**Found by** an independent tester of the fix for [H34](bug-h34-outage-evicts-last-copies.md).

**Symptom.** A long job ran on copies after the loss of a machine. Another worker's disk returned `EIO` for 3 s. The job then stayed `held`, until that worker was restarted. If only reads failed, the copy's file was deleted, and the restart did not help. No answer was wrong.

**Cause.** `SegmentCache` removed a copy after any failed read, so that the driver had it copied again. The last copy has no source.

**The same mistake.** `EncodedShardCache` deleted a worker's own encoded shards in that way. Some of their copies were on the lost machine, and nothing can be encoded again without its files: a variant of the script stayed `held` too.
Both caches also deleted a file whose trailer or size was unreadable at the start. By their code, uploads, result files, baselines and checkpoints are not deleted after a read error. Saved dictionaries are, but only an encoding reads them, which can rebuild them.

**Fix.** Only a wrong checksum, an invalid trailer or a truncated file deletes codes. After any other error the file stays on disk, but is not listed, so the driver uses another source at once, or is held.
`ReadRetrier` repeats the failed read, first every second and at last every minute, and a success lists the file again. A new copy or encoding replaces it, and it is deleted with its snapshot.

**Rejected.** Deleting after a healthy probe and a second failed read would still lose the copy to a fault that fails only some reads.

**Tests.** `CacheReadErrorTest`, for both caches. In the tester's script, also with `--reads-only`, and in the variant, the job runs again. With lasting errors on all copies of one worker, it continues on those of another.

**Cost.** An unreadable file keeps its disk space until it is replaced or evicted.

**Limit.** A full cache or disk evicts an unreadable shard, or a file that has been unreadable since the start, even if a held job waits for it. Otherwise a bad sector could leave no room for the new encoding.
`CacheReadErrorTest.keepsAnUnreadableShardThatAJobNeedsInAFullCache` is the expected failure.

**Why it stays.** Protecting the file while a job asks for it would also protect it from that job's own new encoding, which asks in the same way and stages the shard before it replaces the file. The eviction would have to know whether the shard's source is readable,
which only the encoding's controller does. It needs a lost machine, read errors on another, and a full cache at once.
