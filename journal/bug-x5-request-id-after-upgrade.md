# X5: a repeated request id was refused after an upgrade

**Found by** an independent tester of the operator's tools.

**Symptom.** A nightly script that had run on 0.2.0 was repeated after the upgrade. `snapshot create` exited with "already exists", and `violations` with "other options".

**Cause.** A snapshot stores a digest of its request's JSON, and 0.3.0 added `partitionTimeZone` to that JSON. A mix-in was meant to omit the null, but it annotated an accessor, and the
mapper reads fields. A listing without `--nulls` gained the flag `refusesNullKeys`, which the stored job lacks.

**Fix.** A request matches the digest of either encoding, and a listing that is older than 0.3.0 is compared without the flag. The mix-in is gone.

**Rejected.** Repairing the mix-in would have broken the digests that 0.3.0 has stored since.

**Not done.** A snapshot request of 0.1.0, and an upload of 0.2.0, still conflict when they are repeated.

**Test.** `StoredRequestIdTest` repeats requests on backups that 0.2.0 and 0.3.0 wrote. The two cases of 0.2.0 failed. A new input option that changes the digest will fail it too.

**Cost.** None.

**Test of the remainder.** `StoredRequestIdTest.repeatsTheCreationOfASnapshotOfTheFirstRelease` is expected to fail.
