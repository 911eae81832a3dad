# W15: `--where` filtered both sides of a self-join

**Found by** an independent tester of rules and listings.

**How it showed.** `join shipments shipments --on parent_id=shipment_id --where "day = '2027-01-07'"` counted only that day's rows on the right, and `violations --references` listed valid rows as orphans.
With `./shipments` as the second path, the counts were right.

**Cause.** A local table is named after its path, and a reference to the job's own name means the job's own table.

**Fix.** If the first table has options of its own (`--where`, `--table-version`, `--partition-time-zone`) and a rule references its path, it is named `PATH (selection)`, so the path is scanned again without them.
A foreign key that names no table still means the selected rows.

**Test.** `LocalListingTest.selectsPartitionsOnlyOfTheFirstTableOfASelfJoin`, for `join`, `violations` and `check`.

**Cost.** A second scan in that case.
