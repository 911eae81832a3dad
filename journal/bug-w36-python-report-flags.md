# W36: Python calls a level-limited approximate search complete, and omits skipped rules from `warnings`

**Found by** an independent tester of the clients.

**How it showed.** `profile(max_error=1)` on a table whose only key has five columns had no key, and `complete` was true. A skipped
`row_count_change` was in neither `failures` nor `warnings`.

**Cause.** An approximate job's state is `complete` at its `max_lhs`, which defaults to 3, and the client copied the state. `warnings` tested only for `warned`.

**Fix.** The report has `column_count`, and `complete` is true only if that level is checked. `warnings` includes skipped rules.

**Failed attempt.** The job's status has no column count. Without one, a search that ends at `max_lhs` on exactly that many columns cannot be told from one that
was limited.

**Tests.** `test_calls_an_approximate_search_complete_only_with_all_levels`, `test_lists_a_skipped_rule_among_the_warnings`.

**Cost.** `profile(max_error=...)` downloads its report at once, and not at the first use.
