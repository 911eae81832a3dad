# K21: two disk faults within seconds lost an upload

**Found by** the history test, which corrupted one copy and erased the other within two seconds.

**Cause.** An upload had two copies, and the repair looks every 3 s.

**Fix.** An upload has three copies where three workers are up and have the space, on as many hosts as possible. Existing uploads get their third copy from the repair.
The repair deletes a surplus copy only when three others are verified, and never while a job uses the upload.

**What remains.** No number of copies survives the loss of all of them. A cluster of two workers has two.

**Tests.** `UploadRecoveryTest` now runs on five workers and expects three copies wherever it expected two.

**Cost.** Half as much again in disk space, network transfer and scans for each upload. The time of an upload was not measured again.
