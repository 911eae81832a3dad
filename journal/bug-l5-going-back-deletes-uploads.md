# L5: the documented way back from an upgrade deleted every upload

**Found by** an independent tester of the operator's tools.

**Symptom.** After "Going back", the snapshots of uploads were listed, but no worker had their files.

**Cause.** The page said to empty the workers' state directories. That was true while they held only caches; uploads were added to them later.

**Fix.** The upgrade saves the state directory of every node without its cache, and going back unpacks it over a directory in which `cache-uploads` has stayed.
Keeping `cache-uploads` alone is not enough: the new version deletes the uploads that expire or are deleted, and the old state still refers to them. The commands check the archive before they delete anything.
The procedures that replace and retire a worker now carry its uploads over too.

**Test.** `RecoveryProceduresTest` takes the commands from the pages and runs them on a cluster. It uses one version on both sides; the tester's script, changed to the
new commands, went back to 0.2.0. The old page had no commands, so only that script shows the old loss. The unchanged script still deletes the uploads, since it has the old steps built in.
The adapted copy reads them from the page of the build that it tests, and fails on 0.3.0.

**Cost.** An upgrade needs space for one more copy of each worker's uploads.
