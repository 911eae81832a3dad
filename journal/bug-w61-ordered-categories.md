# W61: ordered categories were ordered by their text

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of the clients.

**How it showed.** With the order `ordered`, `shipped`, `delivered`, `keep_by="status desc"` marked `delivered` for removal, and a broken rule passed under `status >= 'shipped'`. A `polars.Enum` behaved alike.

**Cause.** Parquet stores the values as strings, and has no order of its own for them.

**Fix.** If the two orders differ, the client refuses a job that names the column in `keep_by`, or beside `<`, `>` or `BETWEEN`. It searches the condition's text, since the parser is on the server. A literal with such text is therefore
refused too.

**The first fix was incomplete.** It searched a YAML contract as text, so it missed an escaped quote, and refused `where: >` and comments. The client now searches the options that the server returns for the job, and cancels that.
The next tester also found Arrow's ordered dictionaries and struct fields. The former are refused by their type alone, since a stream can be read only once. [W70](bug-w70-category-order-of-streams.md) has the remaining kinds of table.

**Rejected.** Storing the codes would change listings, joins and `=`. Storing the order with the snapshot would be a new format.

**What remains.** A frame that was stored with `upload`, or as a file, has a string column, and the manual says so. `test_category_order.py` has an expected failure for it.

**Test.** `test_category_order.py`, whose refusals failed before the fix. The tester's script passes.
