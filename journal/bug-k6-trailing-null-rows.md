# K6: final CSV rows of NULLs are dropped

**Found in** the journal of the CSV reader. An independent tester of the inputs reproduced it with DuckDB's export of an ordered outer join: 1,000 of 1,003 rows, and a false key.

**Cause.** Final rows of delimiters alone were taken for a spreadsheet's padding if some column was never empty otherwise. An outer join has exactly that shape.

**Fix.** Both writers produce the same bytes, so the file is refused, and the message names `--layout-rows skip` and `--layout-rows keep`. Earlier snapshots keep
their reading (see [W29](bug-w29-title-lines-drop-short-shard.md)).

**Cost.** A spreadsheet export with padding now needs `--layout-rows skip`. Of 131 generated variants of two small tables and the 35 listed sample inputs, only padded files and
[rows of totals](bug-k8-row-of-totals.md) changed their outcome.

**Tests.** `AmbiguousRowsTest.refusesFinalRowsOfDelimitersAlone`. Three tests asserted the silent skip: one now reads a stored dialect, one expects the refusal and then the clean
result with the option, and one case moved to the new test.
