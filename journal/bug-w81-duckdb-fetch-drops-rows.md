# W81: a DuckDB relation lost rows after a fetch

**Found by** an independent tester of the clients.

**How it showed.** After `relation.fetchone()`, a check saw 7,952 of 10,000 rows, or none of 100, and a broken key passed.

**Cause.** A relation's Arrow stream continues its open result, without the chunk that is being fetched.

**Fix.** The client streams a new relation that selects every column of the user's. The user's cursor stays where it was.

**Rejected.** `select("*")`, which the tester proposed, renames columns whose names are equal or differ only in case. The columns are therefore selected by position, under their own names.

**Regression.** The first fix took those positions from the user's relation. On a join they also count the hidden join column, so every later column got its predecessor's values. The next tester found that.
The positions now refer to `select("*")`; `test_keeps_the_columns_of_a_joined_duckdb_relation` failed before.

**Elsewhere.** A partly read Arrow reader has only its remaining rows, and cannot be rewound; see [W80](bug-w80-stream-with-two-names.md).

**Test.** `test_reads_all_rows_of_a_duckdb_relation_after_a_fetch` failed before the fix. The tester's script passes.

**Cost.** None is known.
