# W49: Python skipped `row_count_change` on a local table

**Found by** an independent tester of the fixes to rules.

**How it showed.** `client.check(dataframe, {"row_count_change": ...})` passed with a warning on every run. The command line refuses the same.

**Cause.** The client creates a snapshot with a random name for one job, which is always the first of its series.

**Fix.** The server refuses the rule on a snapshot with such a name, unless it has `previous_rows` or `previous_snapshot`. The name is the only mark that released clients send too, and
the client does not parse a YAML contract. Refusing all uploads was rejected, because uploads with dated names are a series.

**Tests.** `RowCountChangeTest.refusesATemporarySnapshotWithoutAPreviousOne`, and `test_refuses_a_row_count_change_of_a_local_table`.

**Cost.** Such a call now raises `KeymineError`.
