# S3: one unfinished join kept other users' expired uploads

**Found by** four independent testers: of histories, rules, clients and the operator's tools.

**Symptom.** A held join referenced an expired upload. Every expired upload with a later name then stayed, and each second added a refused command to the log.

**Cause.** The expiry looked only at a job's own snapshot, so it tried to delete the referenced one. The refusal ended the loop over all uploads.

**Fix.** It looks at every snapshot of a job, and a failure concerns only its own upload.

**Test.** `UploadRecoveryTest.deletesAnExpiredUploadWhileAJobReferencesAnother`.

**Cost.** None.
