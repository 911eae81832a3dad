# W150: a consumed Arrow stream passed every check

**Found by** an independent tester of the clients, as a lead. Both cases repeated with DuckDB 1.5.1 and pyarrow 24.

**How it showed.** The second call on a DuckDB relation over an Arrow reader uploaded no rows, so its check passed. Of two readers of one DuckDB connection, the first had no rows, so a join saw an empty table.

**Cause.** A consumed reader ends without an error, and so does a DuckDB result once its connection runs another query. The fix of [W80](bug-w80-stream-with-two-names.md) remembered only the readers that the client itself had read.

**Fix.** No rows no longer mean an empty table where they can mean a consumed stream. The client refuses a stream without rows unless its object has a length, as tables and frames do, and a relation without rows whose plan scans Arrow data.
That also covers a reader that other code has consumed, which W80 had left open.

**Rejected.** Remembering each relation misses `relation.filter(...)` and a second query of the same reader, and would refuse a relation over a table, which can be read again. DuckDB's plan is the same for both.

**What remains.** A partly consumed reader has its remaining rows. A relation that still has rows without those of its consumed reader, such as a union, is read as DuckDB returns it. DuckDB also cuts the text of a very wide plan, which can hide the scan.

**Tests.** `test_refuses_a_relation_over_a_consumed_reader`, `test_refuses_a_reader_that_a_later_query_has_ended` and `test_refuses_a_reader_that_other_code_has_consumed` fail without the fix.

**Cost.** A reader, or a relation over Arrow data, that really has no rows must be passed as a `pyarrow.Table`.
