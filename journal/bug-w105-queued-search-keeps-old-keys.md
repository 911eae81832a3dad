# W105: a queued `foreign-keys` job kept the keys that release 0.3.0 had chosen

**Found by** a review of the fix for [W92](bug-w92-foreign-keys-on-faulty-profile.md), and reproduced on real processes.

**How it showed.** Under 0.3.0, a shallow profile hid a composite key ([W91](bug-w91-shallow-profile-hides-keys.md)), and a search was queued. After the upgrade it completed without that foreign key, and without a `result_warning`.

**Cause.** The keys are stored at the submit, and W92 is checked only there. The result has the version of the worker that computed it.

**Fix.** When its driver starts, such a job fails with `conflict` if one of its snapshots has a profile of a faulty release. The message names the snapshot. A search with `--no-profile-keys`, or without such a profile, runs as before.

**Rejected.** Selecting the keys again: the old profiles are still refused, and the job's `resultKey` has the digest of the stored keys.

**Test.** `ProfiledKeysTest.failsAQueuedSearchThatTookItsKeysFromAFaultyRelease` got `complete` before the fix. Release 0.3.0 wrote its fixture.

**Cost.** The job also fails if its keys were right, as a new submit would be refused.
