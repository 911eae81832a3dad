# L17: the commands for going back delete from `/` if a variable is not set

**Found by** an independent tester of the fix for [L5](bug-l5-going-back-deletes-uploads.md), by reading. It was never released.

**Cause.** The page ran `find "$STATE_DIRECTORY/" ... -exec rm -r`, and did not say to set that variable. Its test ran the commands with `sh -u`, which hid that.

**Fix.** The expansion is `${STATE_DIRECTORY:?}`, and the page names both variables.

**Test.** `RecoveryProceduresTest.deletesNothingIfTheStateDirectoryIsNotSet`, in which shell functions replace the programs.
