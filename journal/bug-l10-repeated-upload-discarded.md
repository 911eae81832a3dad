# L10: a repeated upload was acknowledged and discarded

**Found by** an independent tester of confirmed state.

**Symptom.** After all copies of an upload were lost, the same request with the whole file got 200. No worker had the file, and a job on it was held.

**Cause.** A request with a known id was only hashed, to tell a retry from a conflict.

**Fix.** The content is written under a temporary upload id. If its digest is the stored one, each selected worker without an intact copy renames it into place
(`RestoreUploadFile`). The request succeeds only if as many copies are verified as a new upload needs. The repair of that upload waits meanwhile: a first version let it see half of the renames, after which it could
have deleted a restored copy to write it again. That race was found by reading, and has no test.

**Rejected.** Writing straight to the upload's path exposes other content to running jobs before the digest is known. Verifying the copies first leaves the client's
body unread for as long as a checksum of 10 GiB takes.

**Test.** `UploadRecoveryTest.storesARepeatedUploadWhoseCopiesAreLost`.

**Cost.** A retry writes the file again, and is refused while too few workers are up.
