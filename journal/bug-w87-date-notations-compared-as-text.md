# W87: dates in two notations were compared as text

**Found by** an independent tester of the connectors.

**How it showed.** `--where "dt >= 2027-01-07"` selected `dt=20270105`. On ISO dates in CSV, `--rule-where "day >= '2027/01/10'"` selected no row.

**Cause.** `Comparison` and `RowCondition` fell back to bytes when a date was not in ISO 8601.

**Fix.** Before that fallback, both ask `DateNotations`. If the literal is a date, they refuse a date in another notation, ordering by a notation such as `10.01.2027`, and ordering against a number or a quantity.
Text partitions of Delta and Iceberg, and the ordering of Parquet text, take the same check. One sortable notation on both sides, and values such as `unknown`, compare as before.

**Rejected.** Parsing the other notations: `01/07/2027` has two readings.

**Test.** `refusesToCompareDateNotationsAsText` failed before the fix in all 14 cases of `PartitionFilterTest` and all 10 of `ExpressionTest`. The tester's case is refused.

**Cost.** A literal must use the notation of the values. Matching every value with regular expressions took 8.5 s (8.2–8.5) on 2,000,000 rows, against 1.8 s (1.6–1.9) with a literal that is no date.
Values in the literal's format now skip that match: 3.1 s (2.7–4.9) against 3.2 s (2.7–4.0). These are medians of three runs of `violations` with `>=`, on three shared cores.
