# X77: a column could not be ordered if a refused struct field had its name

**Found by** an independent tester of the fix for W83.

**How it showed.** On a DuckDB relation with the integer column `v` and the `UHUGEINT` field `s.v`, the Python client refused `keep_by="v desc"`. The reverse was refused too.
The lead named a Parquet file that DuckDB wrote. Such a file is not refused.

**Cause.** The client searched the options for a field's own name, without those of its structs. The ordered categories of DuckDB, Polars and Arrow had the same mistake.

**Fix.** It searches for the whole path, which is the column's name in a snapshot, and not after a dot. The message names that path.

**Test.** `test_orders_a_column_that_is_named_like_a_refused_field`, for three kinds of table, and `test_orders_a_field_that_is_named_like_a_refused_column` failed before the fix.

**Cost.** None known.
