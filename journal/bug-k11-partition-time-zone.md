# K11: Delta timestamp partitions without an offset are read as UTC

*Superseded by [declared column types](column-types.md), which close what remains open below.*

A documented limit, from the review of the manual. **Open: the table does not have the information.**

A writer in Europe/Berlin records the instant 09:00Z as the partition value `2026-03-01 10:00:00`. A writer in UTC records 10:00Z as the same text. Neither the `add` action nor the table's metadata has a zone,
and the data file does not store a partition column. The two tables are equal, and need different answers.

Keys and dependencies are exact in either case, because one zone's shift preserves equality, and a column that mixes values with and without an offset is refused. What can be wrong is the instant that a listing shows, a
condition that compares the column with a time, and a foreign key to another table's timestamps.

Refusing every such table until `--partition-time-zone` is given was rejected. It would stop the profiles, which are exact, of every table with such partitions, also of those written in UTC.

`DeltaTableTest.readsATimestampPartitionInItsWritersZone` is an expected failure. The way around is `--partition-time-zone`.
