# W111: DuckDB's lossless Arrow types were uploaded as their storage

**Found by** an independent tester of the clients.

**How it showed.** On a connection with `arrow_lossless_conversion`, `keep_by="total desc"` kept 9 and marked 256 for removal, and a join had no rows. `total` was a sum, whose type is `HUGEINT`.

**Cause.** DuckDB then sends a `HUGEINT` as an opaque extension of 16 little-endian bytes, and pyarrow writes only an extension's storage to Parquet. Booleans likewise became 8-bit integers.
An Arrow table from DuckDB has the internal bytes of a `BIGNUM` even without that setting.

**Fix.** The writer that all Arrow streams share converts the first two to DuckDB's default types, in structs too, and refuses the bytes of a `UHUGEINT` or `BIGNUM`. Relations already cast those to text.

**Failed attempts.** A first version converted booleans in structs too, and its test of three rows passed by chance. On nine rows, DuckDB 1.5.1 had declared bytes there but written bits, followed by uninitialized memory. Such a struct is now refused.
The new schema first came from `RecordBatch.from_pylist([])`, which fails on extensions in structs, and on the categories of Polars.

**Tests.** `test_stores_the_lossless_arrow_types_of_duckdb_as_the_default_ones` and `test_refuses_the_internal_bytes_of_a_wide_duckdb_integer` failed before the fix.

The next tester found that `TIMETZ` has such bytes too, and that the refusal also hit a `profile`, which had been right. `test_allows_internal_bytes_of_duckdb_only_in_a_profile` failed for both.

**Cost.** A valid `bool8` in a struct is refused, since an Arrow table does not name its producer. The fix needs a pyarrow that knows these extension types; it was not tried with an older one.
