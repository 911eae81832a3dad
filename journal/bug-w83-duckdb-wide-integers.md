# W83: DuckDB's wide integers changed their values

**Found by** an independent tester of the fix for W79.

**How it showed.** A column of `md5_number(x)` joined its own CSV export on 47 of 100 rows, and a `BIGNUM` column on none. `keep_by` kept the wrong row. Keys and dependencies were right.

**Cause.** DuckDB exports `UHUGEINT` to Arrow as a signed decimal, and `BIGNUM` as its internal bytes.

**Fix.** The Python client casts both to decimal text, also in a struct. A refusal, as for W79, would have stopped profiles that were exact.

**Elsewhere.** We compared the Arrow export of the scalar types in DuckDB 1.5.1's `test_all_types()` with their text, under default settings. Of the numbers, only these two differ. `BIT` becomes bytes.

**Test.** `test_stores_wide_duckdb_integers_as_text` failed before the fix. The tester's script passes.

**Cost.** Such a column is text in listings.
