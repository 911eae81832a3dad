# W108: `--where` did not read a zone after a space

**Found by** an independent tester of the connectors.

**How it showed.** `loaded IN ('2027-01-07 13:00:00 +02:00')` omitted the directory of 11:00, which `--rule-where` selected.

**Cause.** Only `ValueOrder` removed that space before it called `TimeRange`, so `Comparison` fell back to text.

**Fix.** `TimeRange` does it for both.

**Test.** `PartitionFilterTest.parsesAZoneAfterASpace` failed before the fix.

**Cost.** None known.
