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

## Two regressions, and times of day and numeric dates

**Found by** an independent tester of the fix.

**How they showed.** `dt = '2027-01-05'` was refused beside `dt=0`, and `dt = '2027-Q1'` beside `dt=2027-01`.
As before the fix, `dt >= 20270107` selected `2027010510`, and `dt >= '2027-01-05 11:00'` selected `2027-01-05T10-00-00`.

**Cause.** `DateNotations` took every number for a possible date, and a quarter for another notation of a month. It ignored the time of day, and was not asked about two numbers.

**Fix.** Sentinels such as `0`, `-1` and `99999999` are no dates. Under equality, neither is a number of fewer than four characters, and a quarter or a week differs from any other period.
A time on the literal's day is refused if it compares differently as text. So are numeric dates of different lengths that compare differently as numbers, if the column's name says that it holds dates; `RowCondition` had that mistake too.

**Rejected.** Refusing numeric dates in any column: `id >= 202701` must select the id `20100101`.

**Test.** 20 new cases of `PartitionFilterTest`, and `ExpressionTest.refusesToCompareCompactDatesOfDifferentLengthsAsNumbers`, failed before the fix. The tester's cases pass, except the two-digit year.

**Cost.** Values on the literal's day are parsed if the literal has a time; not timed.

**What remains.** `batch >= 202701` selects `20261231`, which may be an id. `dt >= '07.01.27'` selects `31.12.26`, which may be a version or 26 December 2031. `PartitionFilterTest` has an expected failure for each.

**Equal times.** A further tester showed that `>= '20270107_1000'` omitted `20270107_10`, that a fraction hid `PM`, and that equal times were refused where text gave the right result.
An ordering of equal times is now refused exactly if text changes its outcome. Five new cases of `PartitionFilterTest` failed before. A bare year, as in `dt >= 2027`, and Unix times are still compared as numbers.
