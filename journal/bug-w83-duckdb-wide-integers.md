# W83: DuckDB's wide integers changed their values

**Found by** an independent tester of the fix for W79.

**How it showed.** A column of `md5_number(x)` joined its own CSV export on 47 of 100 rows, and a `BIGNUM` column on none. `keep_by` kept the wrong row. Keys and dependencies were right.

**Cause.** DuckDB exports `UHUGEINT` to Arrow as a signed decimal, and `BIGNUM` as its internal bytes.

**Fix.** The Python client casts both to decimal text, also in a struct. A refusal, as for W79, would have stopped profiles that were exact.

**Regression.** We assumed that such text is ordered as numbers, as in CSV. The next tester showed that `keep_by` kept 9 before 100. The client now refuses to order these columns, as it does for categories
(`test_refuses_to_order_a_wide_duckdb_integer`). An uploaded relation has only the text.

**Elsewhere.** We compared the Arrow export of the scalar types in DuckDB 1.5.1's `test_all_types()` with their text, under default settings. Of the numbers, only these two differ. `BIT` becomes bytes.

**Test.** `test_stores_wide_duckdb_integers_as_text` failed before the fix. The tester's script passes.

**Cost.** Such a column is text in listings, and must be cast to be ordered.
