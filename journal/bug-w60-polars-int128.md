# W60: 128-bit integers of Polars were compared as bytes

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of the clients. `polars.read_csv` infers that type for ids of 20 digits.

**How it showed.** `keep_by="version desc"` kept 255 and marked 256 for removal, and a join with `Int64` had no rows.

**Cause.** Polars writes the type as little-endian bytes without a logical type.

**Fix.** The client casts it to `Decimal(38, 0)`, in structs too, and refuses a value of 39 digits.

The first fix also refused a `profile` of UUIDs, most of which have 39 digits. A profile needs only equality, and keeps the bytes.

**What remains.** A Parquet file that Polars has written itself declares a binary column, and is read as one. `test_arrow_tables.py` has an expected failure for it.

**Test.** `test_stores_the_128_bit_integers_of_polars_as_decimals` failed before the fix. The tester's script passes.
