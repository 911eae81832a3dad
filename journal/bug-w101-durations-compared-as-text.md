# W101: durations with days, and unpadded times, were compared as text

**Found by** an independent tester, as a lead.

**How it showed.** On a CSV file that pandas wrote, `v > '2 days'` omitted `10 days 01:00:00` and selected `2 days 00:00:00`. `v < '10:00:00'` omitted `9:5:3`.

**Cause.** `TimeOfDay` read neither notation, so `RowCondition` fell back to bytes. Partition filters and Parquet text had the same mistake.

**Fix.** `TimeOfDay` reads unpadded minutes and seconds in a time of three fields, and the durations of pandas, Python, PostgreSQL and DuckDB that have no months.
The rules of [W98](bug-w98-times-of-day-compared-as-text.md) then apply: CSV is compared by value, and the other two are refused where text gives another result.
Ordering is also refused for `1 mon 03:00:00` with a time as the literal, and for a time or a duration with a literal such as `'2 hours'`.

**Rejected.** Reading `9:5`, which is as often a score. Reading an unpadded time before other text, which would take the PCI address `0000:00:1f.2` for one.

**Test.** 15 new cases of `ExpressionTest` and 2 of `PartitionFilterTest` failed before the fix. 45 random conditions on 3,000 durations, in the notations of pandas, Python and DuckDB, selected the rows that pandas selects.

**Cost.** `violations` with `> '2 days'` on 1,000,000 durations took 7.1 s (6.1–7.4) against 3.3 s (2.8–3.3), as medians of three alternating runs on three shared cores.

**What remains.** [W103](bug-w103-time-units-compared-as-text.md) covers `1 mon` with `'10 mons'`. If neither side is in a known notation, they are compared as text, like any other quantity with a unit.
