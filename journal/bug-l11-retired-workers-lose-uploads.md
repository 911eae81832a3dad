# L11: retiring workers as documented loses uploads

**Found by** an independent tester of the operator's tools, without any fault.

**How it showed.** Two workers were drained, and then each was stopped, removed and erased. Every command exited with 0, and 3 of 14 uploads were gone.

**Cause.** A drain moves no copy, the repair runs every 3 s, and `remove-worker` tested only that the process had stopped. The third copy of
[K20](bug-k20-upload-with-one-copy.md) alone would only have made it take three workers.

**Fix.** `remove-worker` asks the other holders of each of the worker's uploads for their files, and is refused if none has one. Silence is no copy. The operator starts the
worker again until the repair has run, or deletes the named snapshots.

**Rejected.** Moving copies off a draining worker. A drain also precedes every restart, which would then copy all uploads twice.

**A gap in the first fix.** It compared only the id and the size. An independent tester noticed by reading that a corrupt copy would pass, and `refusesToRemoveAWorkerIfTheOtherCopyIsCorrupt` confirmed it.
The copy's checksum is now verified.

**Cost.** A removal reads one copy of each of the worker's uploads. A worker whose disk died with the last copy of an upload can be removed only after that snapshot is deleted.

**Test.** `UploadRecoveryTest.refusesToRemoveAWorkerUntilAnotherLiveOneHasItsUploads`.
The tester's script waits for uploads with exactly two copies. A copy of it that retires three workers of four lost none of 12 uploads; the repair was quick enough there that no removal was refused.
