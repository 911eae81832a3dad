# K22: a restore did not say which uploads and jobs it could not bring back

Fixed in release 0.5.0; see [restore](restore.md). The rest describes release 0.4.0.

**Found by** a review of the documented limits.

**Symptom.** A backup has neither uploaded files nor unfinished jobs. It counted the jobs, and listed an upload like any other snapshot, so an operator could not
tell whom to warn, or that the workers' disks were still needed.

**Fix.** The manifest names each unfinished job with its owner and snapshot, and each upload. `backup create`, `backup restore` and its dry run print them. After a
restore the command lists every upload from the cluster's state, which also works for a backup of 0.3.0. Such a backup has only the number of its unfinished jobs.
With [L6](bug-l6-restored-upload-locations.md), a file is found on whichever worker has it, so a saved `cache-uploads` can be put back anywhere.

**Not done.** The archive still has no uploaded file. It would grow by up to 10 GiB for each user, and a backup and a restore would both need live workers,
although the procedure restores before the workers start.

**Tests.** `BackupTest.namesTheUploadsAndUnfinishedJobsThatABackupOmits`, `RecoveryProceduresTest.restoresABackupWithItsUploads`.

**Cost.** Two more fields in the manifest.

**Test of the remainder.** `BackupTest.includesUploadedFiles` is expected to fail.
