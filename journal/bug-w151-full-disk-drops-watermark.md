# W151: a worker with a full disk stores no watermark

**Found by** an independent tester of the operator's tools. With full disks on all workers, a user was revoked. Coordinators on an older copy of their state then served that user's token.

**Cause.** The watermark was replaced through a temporary file, which needs space, and a failure was only logged.

**Fix.** The file is padded to one sector and overwritten in place, which needs no space and which a power loss does not tear. Files of 0.5.0 are read unchanged, and replaced at the first write.

**Rejected.** Evicting cache for the write: a disk that another program has filled may have none.

**Left.** The first write still needs space. So does every write on a copy-on-write file system, or once the list of earlier epochs outgrows the sector.

**Test.** `WatermarkFileTest.storesAWatermarkOnAFullDisk`.
