# W7: a carriage return in a MySQL export ended the row

Found by an independent tester of the connectors. `INTO OUTFILE` escapes line feeds and tabs, but not carriage returns. `Oulu` and `Oulu\r` compared as equal, which gave a
false dependency, and a value with an inner CRLF was refused.

## Cause

The parser ends a record at any carriage return, in every dialect.

## Fix

With `--quote none --escape backslash`, `CarriageReturnEscaper` rewrites each carriage return as `\r` before the text is cut or parsed, so the parser is unchanged.

Doing so always would break files with CRLF line ends, which the same options read: `\N` in the last column would become text. Deciding from the first 64 rows
would misread a MySQL table whose old rows were loaded from a CRLF file and whose new rows were not. So `LineEnds` takes the carriage return for a line end only if every row of
the file has one. If those are in fact the last characters of the values, all values lose the same suffix, and equality is unchanged. That does not hold across
files, so a table with files of both kinds is refused.

The decision is the new component `carriageReturnIsText` of the stored dialect. It is false in stored snapshots, which therefore keep the rows that they count. It enters the
schema's digest only if true, so a new snapshot reuses no shard that was encoded under the old reading.

## Tests

`CsvOptionsTest.readsUnescapedCarriageReturnsOfMysqlAsText` and `refusesEscapedShardsOfWhichOnlyOneHasCrlfLineEnds`. `readsEscapedTextWithUniformLineEnds` guards the former behaviour.

## Cost

Only in this dialect: one more pass over each byte in memory, and a second read of files with CRLF line ends. Neither was timed.
