# W74: `--where` selected the wrong `float` partitions of an Iceberg table

**Found by** an independent tester of the inputs.

**How it showed.** `rate IN (0.1, 0.5)` read 2 of 4 rows, and `rate <> 0.1` read all 4.

**Cause.** The partition's value is widened to `0.10000000149011612`, and `ColumnConstant.compareTexts` parsed both sides as doubles.

**Fix.** For a `float` column, both sides are parsed as floats, in Delta tables too.

**Rejected.** Formatting the value as a float. The same text is the column's value, and must stay right after a promotion to `double`.

**Test.** `PartitionFilterTest.roundsALiteralToThePrecisionOfItsColumn` failed for the widened value before the fix. The tester's script passes.

**Cost.** None measured.
