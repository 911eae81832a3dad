# W87: dates in two notations were compared as text

*Superseded by [declared column types](column-types.md), which close what remains open below.*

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

**What remains.** `batch >= 202701` selects `20261231`, which may be an id. `PartitionFilterTest` has an expected failure for it.

**Equal times.** A further tester showed that `>= '20270107_1000'` omitted `20270107_10`, that a fraction hid `PM`, and that equal times were refused where text gave the right result.
An ordering of equal times is now refused exactly if text changes its outcome. Five new cases of `PartitionFilterTest` failed before.

## Two-digit years, bare years and Unix times

**How they showed.** `dt >= '07.01.27'` selected `31.12.26`, `dt >= 2027` selected `20261231`, and `dt >= 20270107` selected every Unix time. A rule's condition did not check typed integers at all.

**Fix.** `NumericDates` also reads years and Unix times, in four units, and refuses a value whose outcome as a date differs from that as a number. It checks typed integers and decimals too.
Since 2000 is a common bound on `response_time` or `bytes_per_day`, such literals need a stricter column name; see `DateColumnNames`.
`TwoDigitYears` refuses a value if a valid field order changes the outcome, unless that order puts the dates further apart than year, month, day does.

**Rejected.** Refusing on every valid order: `26.12.31 < '27.01.07'`, which a test requires, is the mirror image of the wrong case.

**Test.** 20 cases of `PartitionFilterTest` and 8 of `ExpressionTest` failed before the fix. The tester's 14 conditions give no wrong answer. With `>=` and each value of a table from 1 November 2025 as the literal:

| Values | Right | Refused, and wrong as text | Refused, but right as text | Wrong |
|---|---|---|---|---|
| 90 days as `dd.MM.yy` | 0 | 90 | 0 | 0 |
| 730 days as `dd.MM.yy` | 0 | 729 | 0 | 1 |
| 730 days as `MM-dd-yy` | 0 | 730 | 0 | 0 |
| 90 days as `yy.MM.dd` | 90 | 0 | 0 | 0 |
| 730 days as `yy.MM.dd` | 1 | 0 | 729 | 0 |

**Cost.** A long table of `yy.MM.dd` can be ordered only by a prefix such as `'26.10'`, since each value is judged alone.
`violations` with `ts >= 1799280000` on 5,000,000 Parquet rows took 2.7 s (2.6–3.0) against 2.3 s (2.0–3.4), as medians of three alternating runs on shared cores.

**What remains.** `dt >= '07.01.27'` omits `06.12.27` if no other value causes a refusal; `PartitionFilterTest` has an expected failure. Columns with other names are not checked.

## Unix milliseconds of 1970 and 1976 were refused

**Found by** an independent tester of the fix. `birth_date < 1104537600000` failed on a column of Unix milliseconds.

**Cause.** Values of January 1970 have the digits of Unix seconds, and some of 1976 those of `yyyyMMddHHmm`. The other units had the same mistake.

**Fix.** A shorter value that is a whole quarter of an hour in the literal's unit, as every local midnight is, counts as that unit, unless its other reading overlaps the literal.

**Test.** `NumericDatesTest` checks 50,000 midnights at four offsets. It failed before in all four units.

**Cost.** Each value is judged alone. Other times of day in those months can still be refused, for which `ExpressionTest` has an expected failure. A column in another notation is compared as numbers if every conflicting value is such a multiple, as one midnight in 125 is in Unix seconds with a literal in milliseconds.
