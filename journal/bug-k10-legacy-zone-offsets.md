# K10: legacy Spark timestamps differed from Spark's

A documented limit, from the review of the manual. Timestamps before 1900 in Spark's legacy calendar were off by minutes in the zones that the JDK's database has revised, such as `CET`. They then differed from the same instants in other files.

## Cause

Spark rebases with a table that it ships, and Keymine used the JDK's zone rules. A comparison at every boundary of that table found 38 zones that differ over whole periods, and 122 more that differ only at a boundary.

## Fix

`LegacyOffsets` has Spark 4.1.0's offsets for its 602 zones. In every zone, the table's first 14 entries are the calendar's steps plus two constants, so the resource stores only those constants and the later transitions. Other zones, and years before 1, use the JDK, as Spark does.

Refusing the values that differ was rejected, because `0001-01-01` is a common placeholder. Shards that an earlier release encoded would have other codes for such a value, so the key for reuse changes for every schema with a timestamp column.

## Test

Four cases of `DeltaTableTest.readsAStoredValueAsTheDeclaredType`, whose expected values come from Spark's table. A one-off comparison with that table, at the start, middle and end of every period
of every zone, found no difference in 26,034 values.

## Cost

After the upgrade, the first snapshot of a table with a timestamp column reuses no encoded shard. A stored snapshot with such values must be created again.
