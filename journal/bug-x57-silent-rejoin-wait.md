# X57: a coordinator waited for a file without saying so, and joined with an unsynced one

**Found by** an independent tester of the fix for L21, which caused the first fault and left the second.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| With the last copy of a result unreadable, two coordinators stayed unready, and no log said why | The error is `UNAVAILABLE`, which the synchronizer expects and never logged | It logs the first failure of each file | `ReplicatedFilesTest.logsWhyItCannotCopyAFile` failed before |
| After a failed sync of the directory, the second attempt to rejoin succeeded | It skipped every file that exists | A file whose rename is not synced is copied again | None, since the harness cannot fail a sync of a member. The tester's script was not run again |

**Not changed.** `wait_reason` stays null during that wait, and the message names the file, not its job.

The fixes of L20 and L21 had also outdated two mutants of the history test, which `HistoryTest.everyMutantStillApplies` showed. They skip the same syncs again.
