# K5: a truncated load passed the nightly script

**Found by** a review of the documented limits.

**How it showed.** A night with 70% of the rows exited with 0: the generated contract asks only for half the rows. Once added, `row_count_change` was skipped wherever it had no row count to compare with.

**Cause.** The script left the rule to the user's review, and "nothing to compare with" was never an error.

**Fix.** The script adds `row_count_change: {max_decrease: 10%}` to its first contract. Only the first snapshot of a series skips the rule; on `PATH` without `--previous-rows` it is an error.
The first night, which has no check, is still the second night's baseline ([W26](bug-w26-row-count-baseline.md)).

**Rejected.** Putting the rule into every generated contract: `check PATH` would then refuse each of them.

**Test.** `NightlyScriptTest` runs the script out of docs/nightly-job.md: 1,000, 700 and 700 rows exit with 0, 4 and 4, and with 0 after the acceptance.

**Cost.** Contracts that an earlier script wrote need that line added. `check PATH` with the rule and no `--previous-rows` exits with 2 instead of 0.
