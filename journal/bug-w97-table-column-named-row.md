# W97: a table column took the name of a listing's `_row`

**Found by** an independent tester of the clients.

**Symptom.** If the table had a column `_row`, the documented anti-join joined on its values, and removed the wrong rows.

**Cause.** `ViolationCsv.listColumns` resolved a collision with `_group`, `_shard`, `_row` or `_keep` by renaming the listing's own column, without a message.

**Fix.** The four names are fixed, and the table's column gets the underscores, in CSV and Parquet. Case is ignored, as in SQL. The command names each renamed column. JSON, which the page and
Python's `fetch_rows` read, has positions and values in separate fields, and was not affected.

**Tests.** `ListingAntiJoinTest`. `RuleCommandsTest.treatsNamesAndValuesAsText` asserted the faulty header, and now asserts the new one.

**Cost.** The header changes for such tables, also when a stored listing is downloaded again. A query that copies rows from the listing must restore the column's name, as the manual shows.
