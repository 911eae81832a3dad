# W76: escaped text kept the carriage returns of its header

**Found by** an independent tester of the inputs.

**How it showed.** With `--quote none --escape backslash`, 100 rows that end in CR, with a final LF, were a header without rows. A CRLF header above LF rows gave the column `city\r`.

**Cause.** Since the fix of [W7](bug-w7-mysql-carriage-return.md), `LineEnds` ignored the single carriage returns before the first line feed, and those of a header became text with those of the rows.

**Fix.** Single carriage returns in the header's line are line ends. If rows that end in LF follow, the file is refused. A CRLF header's last name loses its carriage return.

**Rejected.** Refusing a CRLF header above LF rows, which has only one reading.

**What remains.** With `--no-header`, CR rows with a final LF are also MySQL's export of one row, and are read as that.

**Test.** `CsvOptionsTest.endsTheHeaderOfEscapedTextAtACarriageReturn` and a new case of `refusesEscapedTextWithMixedLineEnds` failed before the fix. The tester's script passes.

**Cost.** In this dialect, a last column name that ends in the escape `\r` loses that character too.

## Lines that `--skip-lines` omits

**Found by** an independent tester of the fix. A skipped line that ends in CR above LF rows took the next line with it: 2 of 3 rows, and a false key.

**Cause.** `findStyle` refused only a file with a header, and examined only the last line above the rows.

**Fix.** A single carriage return in any of those lines counts, with or without a header.

**Test.** Both cases of `CsvOptionsTest.refusesASkippedLineThatEndsInACarriageReturnAboveLineFeeds` failed before the fix. The tester's script passes.

**Cost.** In this dialect, a skipped line with a carriage return as text is refused above LF rows.
