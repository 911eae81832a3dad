# W26: `row_count_change` passed a lasting loss, or was skipped

**Found by** an independent tester of inputs and verdicts.

**How it showed.** With 1,000, 700 and 700 rows, the third night passed if the second night's check had timed out, was pruned, or was followed by a check of another contract.
A check that waited became `SKIPPED` if its owner was revoked or its `--previous-snapshot` deleted.

**Cause.** Every snapshot was a baseline unless a stored job said otherwise, so each way to lose that job accepted the loss. The choice was made when the driver started, and a failure
of it meant "no previous snapshot".

**Fix.** The evidence is now positive, and is state of its own (`SeriesHistory`, also in backups). Both row counts are known at the submit, so the leader chooses the baseline then, stores it in
the job, and records a pass with its limits and user in the same log entry. Deleted snapshots keep their row count. A baseline that cannot be used is an error at the submit.

**Design.**
- "Passed any check" is too weak: a lenient second contract, or one with only `max_increase`, would accept the loss for the strict one. A pass counts only for its own limits.
- "Only what has passed" leaves a series without a baseline when the rule is first added, as on the nightly script's second night. The latest snapshot would accept an unchecked
  loss, and the first would raise a false alert after months of growth. So new limits are applied in turn to the unchecked snapshots, and the result is recorded.
- That also spares a migration. The stored checks of 0.3.0 stand for passes and acceptances while they exist, and the first new check records its baseline.
  Deletions in an older log add nothing to the history, so replicas agree wherever their Raft snapshots end.

**Tests.** `RowCountChangeTest`: `reportsALastingLossWhateverElseWasChecked`, `ignoresAnotherReadersAcceptance`, `startsFromTheLastUncheckedSnapshotWithinTheLimits`,
`keepsTheBaselineAcrossDeletionsAndARestore`, `comparesARecreatedSnapshotWithItsPredecessor`, `keepsThePreviousRowCountWhileTheCheckWaits`. `StoredChecksTest.continuesASeriesOfTheThirdRelease` covers the upgrade.

**Cost.** New fields in the log, the Raft snapshot and backups, which 0.3.0 cannot read. The history is bounded at 20,000 passes and 30,000 deleted snapshots.
