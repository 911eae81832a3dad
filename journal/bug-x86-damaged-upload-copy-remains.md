# X86: a damaged copy of an upload outlasts its snapshot

Fixed in release 0.5.0; see [restore](restore.md). The rest describes release 0.4.0.

**Found by** an independent tester of the cluster under load, whose checker compared the workers' files with the snapshots. A script repeated it in 2 of 2 runs.

**How it showed.** A copy was damaged during a job, and replaced on another worker. After `snapshot delete`, it was still there 25 s later. In the record a restore began 19 s after the deletion, and the file was there after 8 minutes.

**Cause.** `UploadRepairer` drops the copy from the manifest, but does not delete it while a job uses the upload, and never visits it again. The deletion reaches only the listed copies.
By the code, `CacheReconciler` removes it within a minute; after a restore it counts as a file of another state, and stays until it expires.

**Open.** No fix was attempted, and there is no test. No answer is wrong, and no data is lost.
