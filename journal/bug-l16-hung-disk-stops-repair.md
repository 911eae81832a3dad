# L16: one hung worker disk stopped the repair of every upload

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** The disk of a worker without a copy hung, while its heartbeats continued. Two of an upload's three holders died. No copy was made, and nothing was logged.

**Cause.** The transport fails a request only if the peer is silent, and one thread repairs all uploads. Release 0.3.0 could hang on a holder's disk. The fix of L6 made the repair ask every live
worker, so any disk sufficed.

**Fix.** `UploadTransport` gives each request for uploaded files a timeout: 10 s for a listing, and otherwise 30 s plus 1 s for each 2 MiB of the file, since a checksum reads all of it and the last write syncs it.

- Listings are requested at once, so the workers of one hung machine cost one timeout.
- A timeout makes a copy unknown, never missing: it stays in the manifest, and gets a substitute.
- A round waits for a worker once. A copy whose verification has timed out is skipped for 5 minutes, so that it cannot keep the worker's other copies from being verified.
- A round skips an upload that a repeated upload has locked, instead of waiting for it.

The same mistake was in `remove-worker`, which asks the other holders, and in the writes and checksums of an upload.

**Tests.** `UploadRecoveryTest.repairsWhileTheDiskOfAnotherWorkerHangs` and `removesAWorkerWhileTheDiskOfAnotherHolderHangs` failed before. They hold the lock that a hung listing holds.
The timeouts of reads, writes and checksums use the same class, which `UploadTransportTest` covers.

**Cost.** While a disk hangs, a round that asks its worker takes 10 s longer. A worker that needs over 10 s to list its uploads counts as down for the repair. The scan of a new upload has no timeout,
like that of any snapshot.
