# W98: times of day were compared as text

**Found by** an independent tester of the clients.

**How it showed.** On CSV, `pickup BETWEEN '08:00' AND '10:00'` omitted `10:00:00`, and `pickup < '10:00'` omitted `9:30`. A broken rule passed.

**Cause.** `RowCondition` fell back to bytes, and `DateNotations` had no test for a literal without a date. Partition filters and Parquet text had the same mistake.

**Fix.** In a rule's condition, `TimeOfDay` compares untyped text by value, with fractions, AM, PM and offsets. Two values with the same fields have the same order as times and as durations.
With different fields, each must be in ISO 8601 or have AM or PM: beside `1:02:03`, `10:00` may be minutes and seconds.
Such a pair is refused if its results as text and as times differ. So is any pair in a partition filter, and in the ordering of Parquet text. Ordering against a number, a date or `9h30` is refused.

**Rejected.** The parser of joins and typed times, which does not read `9:30`; widening it would change the results of joins. The parser of times after dates, which reads the lap time `1:23.5` as `01:23:05`.

**Test.** In `ExpressionTest`, 11 of the 12 cases of `comparesCsvTimesOfDayByValue` failed before the fix, as did `refusesToOrderAmbiguousTimesOfDay` and `refusesToMisorderTimesOfDayInParquetText`.
So did four new cases of `PartitionFilterTest`. `comparesOtherValuesWithColonsAsText` (scores, ranges, MAC addresses) passes before and after. The tester's script passes.

**Regression.** A tester of the fix showed that `< '10:00'` now omitted `09:00:30-05:00`, but not `09:00-05:00`, which may be a range. An offset on only one side is now ambiguous too.
The same tester found that the narrow space which Java writes before `PM` hid it. A new case of `ExpressionTest` failed for each.

**Cost.** Some conditions that were right by chance are refused, such as `> '10:00'` for minutes on `1:02:03`, and `< '10:00'` on `0930`. In CSV, `= '10:00'` selects `10:00:00` too.
A value in another format than the literal's is matched with a regular expression: `check` with `< '10:00'` on 2,000,000 values with seconds took 4.8 s (4.6–4.9), against 1.4 s (1.2–1.4).
These are medians of three alternating runs on a shared machine.

**Package versions.** A further tester suspected that `= '1:10.1'` should not select `1:10.10`. These are equal lap times, and the manual says that durations are compared by value, so that stays.
But `= '1:14.3.1'` also selected `1:14.30.1`, which is no time. Two fields and a fraction before a suffix such as `.1`, `-2` or `ubuntu1` are now text again. Two new cases of `comparesOtherValuesWithColonsAsText` failed before.
