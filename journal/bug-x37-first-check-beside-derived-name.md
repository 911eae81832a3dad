# X37: the first check of a series is refused because of another snapshot's name

**Found by** an independent tester of the fix for W42. The owner once had `shipments-2027-01-06-top100`, and the first `row_count_change` of `shipments-2027-01-07` exits with 2.

**Judged right, and kept.** `shipments-2027-01-06-2` has the same form and is a repeated load, against which the check must not be skipped. The refusal concerns only the first check of a series, and
`--previous-rows` or `--previous-snapshot` settles it. The manual now names this direction too.

**Test.** `RowCountChangeTest.refusesNamesThatMayBeTablesOrVersions`.
