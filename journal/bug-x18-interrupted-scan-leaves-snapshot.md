# X18: Ctrl-C during a Python scan of S3 leaves a snapshot that never expires

**Found by** an independent tester of the clients.

**Cause.** The cluster finishes a scan after its client has gone, so that a retry can join it. The client deleted a temporary snapshot only once its creation had returned.

**Fix.** After an interrupt the client repeats the request, which joins the scan, and deletes the snapshot.

**Rejected.** Deleting by name at once: the snapshot does not exist yet. An expiry for snapshots other than uploads would be a new stored field and a new feature.

**Test.** `test_deletes_the_snapshot_of_an_interrupted_scan`.

**Cost.** The first Ctrl-C waits for the end of the scan. A second one returns at once, and leaves the snapshot.
