# W91: a shallow profile hid the keys of a deep one from `foreign-keys`

**Found by** an independent tester of the operator's tools.

**How it showed.** A search found a composite foreign key through a complete profile without one column. After a profile of all columns with `--max-lhs 1`, or one that timed out, the same search omitted it.

**Cause.** `ProfiledKeys` read one profile, and preferred more columns to more levels. No single order is right, since each may have a key that the other lacks.

**Fix.** It reads every profile that no other includes, by columns, levels and the treatment of NULL.

**Failed attempt.** Comparing the lists in the options missed that `--columns` and `--exclude-columns` can select the same columns, as the next tester showed.

**Test.** `ProfiledKeysTest.keepsTheKeysOfADeepProfileAfterAShallowOneOfMoreColumns` failed before the fix.

**Cost.** A submission reads several results for a snapshot that has no complete profile of all columns.

**Disproved lead.** The keys of several profiles might have been cut at the limit of 1,000. The driver checks the sum: on real processes, 999 given keys and one profiled key found the reference, and 1,000 and one failed with `limit_exceeded`.
