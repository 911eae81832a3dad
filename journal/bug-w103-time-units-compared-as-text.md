# W103: times with units, and p.m. after a date, were compared as text

**Found by** an independent tester of the connectors, and as a lead after [W101](bug-w101-durations-compared-as-text.md).

**How it showed.** `= '2 hours'` selected no row of a CSV file with `0 days 02:00:00`. `>= '2027-01-07 10:00 a.m.'` omitted `2027-01-07 01:00 p.m.`, and `>= '5 PM'` omitted `10 PM`.

**Cause.** A literal with a unit was checked only in an ordering, and only against times with colons. Times after a date had their own pattern for AM and PM, without the dots.

**Fix.** `UnitNotations` gives the seconds of `2 hours`, `1h30m`, `PT90M` and `5 PM`. Equality is refused if the other side is the same time with colons, and an ordering of two such times if their text gives another result.
One pattern reads AM and PM in all three parsers.

**Rejected.** Comparing them by value, or refusing every pair under `=`: `5PM` and `10d` may be codes, and `1 day` and `24 hours` different labels.

**Test.** Three cases of `ExpressionTest.refusesCsvTimesThatCompareDifferentlyAsText` and seven of `PartitionFilterTest.refusesToCompareDateNotationsAsText` failed before the fix.

**Cost.** Codes such as `10d` and `2h` cannot be ordered against each other where they differ as durations. Not timed.
