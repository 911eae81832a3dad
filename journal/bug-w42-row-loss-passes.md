# W42: three ways in which a loss passed `row_count_change`

**Found by** an independent tester of the fixes to rules.

| How it showed | Cause | Fix |
|---|---|---|
| The limit was 10%, then 5% while the table doubled, then 10% again. A loss of half the rows passed against a snapshot of two months before. | Any pass of the same limits was preferred to later passes of others. | From that pass on, the limits are applied in turn to the later passes. This is the step that already served new limits. |
| `rerun-2027-01-02-2` was `SKIPPED` after `rerun-2027-01-01`. | A number after the date made it a name without a version, and so the first of a series. | It is refused with advice, also in the opposite order, unless the check names what to compare with. |
| On 0.3.0, 700 rows failed against 1,000, and the older snapshot was deleted. After the upgrade, 700 rows passed. | That release kept nothing of a deleted snapshot, so the failed one was the series' first. | The series' first check after the upgrade reads the deleted snapshot's name and row count from the failed check's report, and records them. |

**Rejected.**
- Counting a pass of other limits only if those are stricter: a percentage and a row count have no order, and growth under a looser limit would still be ignored.
- Reading `-2` as a repeated load: `sales-2027-01-02-12` may be depot 12 beside the total `sales-2027-01-01`, and different tables must not share a series.
  The tester's script expects status 4 there, so a copy that also accepts the refusal was run.
- Deriving the deleted row count from the stored verdict: its violation count has no sign.

**Tests.** `RowCountChangeTest.followsGrowthThatPassedOtherLimits` and `refusesNamesThatMayBeTablesOrVersions`; `StoredChecksTest.keepsALossThatTheThirdReleaseReportedAgainstADeletedSnapshot`, on a backup that 0.3.0 wrote.

**Cost.** A name such as `shipments-2027-01-07-2` needs `--previous-snapshot`. If the failed check of 0.3.0 is deleted too, before the series' first new check, nothing of the earlier row count remains.
