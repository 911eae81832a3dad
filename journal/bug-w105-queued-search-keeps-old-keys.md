# W105: a queued `foreign-keys` job kept the keys that release 0.3.0 had chosen

**Found by** a review of the fix for [W92](bug-w92-foreign-keys-on-faulty-profile.md), and reproduced on real processes.

**How it showed.** Under 0.3.0, a shallow profile hid a composite key ([W91](bug-w91-shallow-profile-hides-keys.md)), and a search was queued. After the upgrade it completed without that foreign key, and without a `result_warning`.

**Cause.** The keys are stored at the submit, and W92 is checked only there. The result has the version of the worker that computed it.

**Fix.** When its driver starts, such a job fails with `conflict`. A search with `--no-profile-keys` runs as before.

**Failed attempt.** The first fix failed the job only while one of its snapshots had a profile of that release. An independent tester deleted the profiles after the upgrade, and the search again completed without the key.
The job does not record which profiles it used, so the test now also expects a search on tables without profiles to fail.

**Rejected.** Selecting the keys again: the old profiles are still refused, and the job's `resultKey` has the digest of the stored keys.

**Test.** `ProfiledKeysTest.failsAQueuedSearchThatTookItsKeysFromAFaultyRelease` and `failsSuchASearchAfterItsProfilesAreDeleted` got `complete` before their fixes. Release 0.3.0 wrote their fixture.

**Cost.** The job also fails if its keys were right, or its tables had no profile.
