# X6: a failed check of 0.2.0 counted as a success

**Found by** an independent tester of upgrades and backups.

**How it showed.** After the upgrade the job's `verdict` was null, its rules had no metrics, and a profile of the same snapshot moved `keymine_last_success_timestamp_seconds`.

**Cause.** Verdicts are stored with the job only since 0.3.0, and a check without them was treated as no check.

**Fix.** At the start of a term, and after a restore, the leader reads the reports of such checks and commits their verdicts (`OlderChecks`, `Command.AddVerdicts`). Until then, or if the report
is lost, the check counts as not passed. The state machine cannot do it, since a replica may lack the file.

A first version also gave such a job the message "2 of 2 rules failed"; the format tests rightly require a stored status to only gain fields.

**Test.** `StoredChecksTest.addsTheVerdictsOfTheSecondRelease`, on the state and on the backup that 0.2.0 wrote.

**Cost.** One log entry for each such check, once.
