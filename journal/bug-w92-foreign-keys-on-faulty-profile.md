# W92: `foreign-keys` built on a faulty profile of release 0.3.0

**Found by** an independent tester of the operator's tools; missed by the fix of K2.

**How it showed.** A profile that W30 had made wrong was still used after the upgrade. The new search omitted a real composite foreign key, and had no warning.

**Cause.** `ProfiledKeys` did not look at the release of a result.

**Fix.** A profile of the current release takes precedence. If one with a `result_warning` would still be needed, the submission is refused, and names it.

**Rejected.** Skipping such profiles would silently drop every composite key from a search that had found them before the upgrade.

**Test.** `ProfiledKeysTest.refusesAProfileOfAFaultyReleaseUntilItIsRepeated` failed before the fix.

**Cost.** After the upgrade, a search on old snapshots needs new profiles, or `--no-profile-keys`.
