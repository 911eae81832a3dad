# S2: a worker did not correct the modes of uploaded files

**Found by** an independent tester of the operator's tools.

**Symptom.** After a copy without modes, `cache-uploads` and users' files in it stayed readable by all.

**Cause.** `StatePermissions` corrects a list of entries, which lacked `cache-uploads` and a coordinator's `damaged`.

**Fix.** Both are in the list. The mode of an existing state directory itself stays: it may be a mount point or be shared, and it shows only the fixed names of these entries.

**Test.** `StatePermissionsTest`.

**Cost.** None.
