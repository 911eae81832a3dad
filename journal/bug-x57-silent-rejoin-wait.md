# X57: a coordinator waited for a file without saying so, and joined with an unsynced one

**Found by** an independent tester of the fix for L21, which caused the first fault and left the second.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| With the last copy of a result unreadable, two coordinators stayed unready, and no log said why | The error is `UNAVAILABLE`, which the synchronizer expects and never logged | It logs the first failure of each file | `ReplicatedFilesTest.logsWhyItCannotCopyAFile` failed before |
| After a failed sync of the directory, the second attempt to rejoin succeeded | It skipped every file that exists | A file whose rename is not synced is copied again | None, since the harness cannot fail a sync of a member. The tester's script was not run again |

**The rest.** `wait_reason` stayed null during that wait, and the log named the file, not its job. The status now names the first file whose copy has failed, and its job. The cause stays in the log,
since it has paths and `/health` needs no token. `CoordinatorDiskTest.namesTheJobWhoseResultARejoinWaitsFor` failed before.

The fixes of L20 and L21 had also outdated two mutants of the history test, which `HistoryTest.everyMutantStillApplies` showed. They skip the same syncs again.
