# W79: DuckDB's times lost their offsets

**Found by** an independent tester of the fix for W70.

**How it showed.** `10:00+00` and `10:00+01` in a `TIMETZ` column were equal, so a broken dependency passed.

**Cause.** DuckDB exports that type to Arrow as a plain time.

**Fix.** The Python client refuses such a column or struct field, and advises a cast. It cannot cast the column itself, since text would change its order.

**Test.** `test_refuses_duckdb_times_with_an_offset` failed before the fix.

**Cost.** That refusal, also if the job does not use the column.
