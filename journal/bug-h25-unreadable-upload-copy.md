# H25: one worker that could not read its copy failed or hung an upload

**Found by** an independent tester of the operator's tools.

**Symptom.** With EIO on reads under one worker's `cache-uploads`, an upload to three workers failed after 34 s. With reads that hung, it had no answer in 130 s.

**Cause.** All written copies are scanned as one manifest, which tolerates no unreadable copy and has no timeout.

**Fix.** Before the scan, each worker computes the checksum of its copy, with the timeout of the other file requests. One that fails is skipped and logged, like one whose write fails. Two copies are still required.

**Rejected.** A timeout for the scan would have to cover parsing, and the wait for a busy worker's threads.

**Tests.** `UploadRecoveryTest.skipsAWorkerThatCannotReadItsCopy` failed before. The tester's upload succeeds after 1 s with EIO, and after 31 s with the hang.

**Cost.** Each copy is read once more, in parallel.

**Limits.** If reads start to hang between the checksum and the scan, the upload waits unless the [disk monitor](bug-h23-hung-disks.md) sees the hang too.
