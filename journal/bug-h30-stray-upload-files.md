# H30: a stray file stopped the cleanup and the repair of uploads

**Found by** an independent tester of the operator's tools.

**Symptom.** With rsync's `.expires-N.XXXXXX`, a worker listed no uploads and deleted none. With `.orders.csv.XXXXXX`, an intact copy counted as damaged.

**Cause.** The listing parsed every name with the prefix, and reported the size of the last other file. The cleanup thread ended at an unexpected exception. `CheckpointStore` parsed the names of runs in the same way.

**Fix.** Other names with a leading dot are ignored. With several files, or after an error, the size is unknown and the checksum decides. The cleanup logs a failure and continues.

**Tests.** `UploadStoreTest.ignoresAStrayFile` and `reportsNoSizeIfAnotherFileCouldBeTheCopy`; `CheckpointStorageTest.savesACheckpointBesideAStrayFileWithTheNameOfARun`.

**Second find.** A tester of this fix left rsync's `.rsync-partial/` in an upload's directory. The deletion stopped there, and the uploaded file stayed. It is now recursive, and follows no link.
`UploadStoreTest.deletesAnUploadWithAStrayDirectoryButNoTargetOfALink` failed before. That tester's script was not run again.

**Cost.** None.
