# X41: `violations` hid an empty condition, and `job result` ignored options

**Found by** a review of the fix for [W21](bug-w21-page-empty-condition.md), and by an independent tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| With a typo in `--rule-where`, `violations` printed "removing 0 makes the rule hold" | Only the page read the listing's `selected_row_count` | The command says that no row was checked. It still exits with 0, as `check` does |
| `job result ID --format jsonl --limit 2` printed all 6,000 rows of a listing as CSV | That path read only `--output` | It refuses every other option, except `--format csv` for CSV |

**Tests.** `ListingCommandsTest`. All eight cases failed before.

**Cost.** A script that passes such an option exits with 2.
