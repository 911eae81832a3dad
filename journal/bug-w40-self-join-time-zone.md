# W40: a self-join dropped `--partition-time-zone`

**Found by** an independent tester of the fixes to rules.

**How it showed.** With that option, a Delta table with a timestamp partition did not match itself, and all its rows were listed as orphans.

**Cause.** The fix of [W15](bug-w15-self-join-selection.md) scanned the path again without the three options that other tables do not get. Two of them select rows, but the zone says how the table is read.

**Fix.** The zone applies to every reference to the first table's path, in any spelling (`table/`, `./table`, a link). The other options were examined: those of CSV,
`--no-partition-columns`, `--union-by-name` and `--s3-endpoint` already reached both sides. Another table still does not get the zone, since its writer may have had another.

**Test.** `LocalListingTest.readsBothSidesOfASelfJoinInThePartitionTimeZone`.

**Cost.** None.
