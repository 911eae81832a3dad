# W58: one LF row made the line ends of a CRLF file text

**Found by** an independent tester of the connectors; a regression from the fix of [W7](bug-w7-mysql-carriage-return.md).

**How it showed.** With `--quote none --escape backslash`, 1,001 rows ended in CRLF and an appended one in LF. `c7\r` then differed from `c7`, which gave a false key, and `\N\r` was text, so a broken `not_null` passed.

**Cause.** One row without a carriage return counted as proof of a MySQL export, although the file had evidence against that.

**Fix.** The file is refused if its header ends in CRLF and its rows end in both ways, or if a carriage return follows `\N`, which MySQL never writes. The second test is in `CarriageReturnEscaper`, which sees every byte, so an
LF file is still read once.

**Rejected.** Reading such a file with both line ends. The evidence can be in the last row, and rows that another tool has appended to a MySQL export may end in a carriage return for either reason.

**What remains.** `a⇥b␊1⇥x␍␊2⇥x␊` is both MySQL's export of the values `x␍` and `x`, in which `b` is a key, and an edited file with `x` twice, in which it is not. It is read as the export.
`CsvOptionsTest.refusesMixedLineEndsThatNeitherTheHeaderNorANullShows` is an expected failure.

**Test.** `CsvOptionsTest.refusesEscapedTextWithMixedLineEnds` failed in its four cases before the fix. The tester's script passes.

**Cost.** Release 0.3.0 read such files; they must now be converted. A file with a CRLF header above LF rows is read twice.

**Since 0.5.0.** The rest is refused, and `--escape mysql` reads it as text. See [foreign-formats](foreign-formats.md).
