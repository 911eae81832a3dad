# W102: conditions ignored the zones of times in text

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of the connectors.

**How it showed.** `loaded >= '2027-01-07T10:00:00Z'` omitted `2027-01-07T08:00:00-05:00` in Parquet text and in a Delta string partition, so a broken rule passed.
In CSV, `> '12:00:00Z'` omitted `10:00-05:00`, and `>= '2027-01-07 10:00 AM'` omitted `2027-01-07 08:00:00-05`.

**Cause.** `DateNotations` compared only the clock fields, and only on the literal's day. `TimeOfDay` took `10:00-05:00` for a range.

**Fix.** `ZoneSuffix` reads the zone after any time, with or without a date. If a side has one, a comparison is refused where the instants give another result than the text, also across midnight.
That includes equal instants, such as `10:00:00.000Z` with `>= '…10:00:00Z'`. A zone name has no known offset, so ordering it against another zone within two days is refused.

**Rejected.** Comparing typed text by value, which would differ from SQL on the same column. Reading a date literal as midnight in UTC, which would refuse the ordinary `>= '2027-01-07'` on local times.

**Test.** `refusesToIgnoreOffsetsInParquetText`, the six cases of `refusesToIgnoreZonesInATextPartition`, and six other cases of `ExpressionTest` and `PartitionFilterTest` failed before the fix.
On 3,000 random comparisons in five zones for each of 16 notations, as text partitions, the wrong results fell from 136–165 to 0 in 12 notations, and to 4 or 5 in the rest.
With one zone on both sides, the counts of right and refused comparisons did not change in any of 26 notations.

**Cost.** A literal with a time and no zone is refused where local time and UTC give different results; write the values' offset.
`violations` on 1,000,000 Parquet texts, nearly all within two days of the literal, took 2.4 s (2.1–2.7) against 1.5 s (1.4–1.8), as medians of three alternating runs on three shared cores.

**What remains.** If both sides have a negative offset that may be a range or a sequence number, as `10:00-08:00` and `'11:00-05:00'` do, they are compared as text; `PartitionFilterTest` has an expected failure.
So are equal instants under `=` if a zone is a name, and times with further text after their zone.
