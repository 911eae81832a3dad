# W76: escaped text kept the carriage returns of its header

**Found by** an independent tester of the inputs.

**How it showed.** With `--quote none --escape backslash`, 100 rows that end in CR, with a final LF, were a header without rows. A CRLF header above LF rows gave the column `city\r`.

**Cause.** Since the fix of [W7](bug-w7-mysql-carriage-return.md), `LineEnds` ignored the single carriage returns before the first line feed, and those of a header became text with those of the rows.

**Fix.** Single carriage returns in the header's line are line ends. If rows that end in LF follow, the file is refused. A CRLF header's last name loses its carriage return.

**Rejected.** Refusing a CRLF header above LF rows, which has only one reading.

**What remains.** With `--no-header`, CR rows with a final LF are also MySQL's export of one row, and are read as that.
`CsvOptionsTest.readsHeaderlessRowsThatEndInCarriageReturnsBeforeAFinalLineFeed` is an expected failure.

**Test.** `CsvOptionsTest.endsTheHeaderOfEscapedTextAtACarriageReturn` and a new case of `refusesEscapedTextWithMixedLineEnds` failed before the fix. The tester's script passes.

**Cost.** In this dialect, a last column name that ends in the escape `\r` loses that character too.

## Lines that `--skip-lines` omits

**Found by** an independent tester of the fix. A skipped line that ends in CR above LF rows took the next line with it: 2 of 3 rows, and a false key.

**Cause.** `findStyle` refused only a file with a header, and examined only the last line above the rows.

**Fix.** A single carriage return in any of those lines counts, with or without a header.

**Test.** Both cases of `CsvOptionsTest.refusesASkippedLineThatEndsInACarriageReturnAboveLineFeeds` failed before the fix. The tester's script passes.

**Cost.** In this dialect, a skipped line with a carriage return as text is refused above LF rows.

## A backslash in a skipped line, and footers

**Found by** an independent tester of the connectors. Among LF rows, a row was lost and a false key resulted if the skipped title ended in a backslash and CR, or if two lines of `--skip-footer 2` ended in CR.

**Cause.** `findStyle` applied escapes to skipped lines, which the reader counts as physical lines. It also cut the footer at carriage returns, whereas the reader escaped them first, and so cut more.

**Fix.** Skipped lines have no escapes in `findStyle`, so the first file is refused like any other with such a title. The footer is cut before carriage returns are escaped, and the file is refused if they are text and a single one decides where the footer starts.

**Test.** `CsvOptionsTest.refusesAFooterLineThatEndsInACarriageReturnBelowLineFeeds` and two new cases of `refusesASkippedLineThatEndsInACarriageReturnAboveLineFeeds` failed before the fix. The tester's two cases pass.

**Cost.** In this dialect, a footer with a carriage return as text is refused below LF rows.

**Since 0.5.0.** The rest is refused, and `--escape mysql` reads it as text. See [foreign-formats](foreign-formats.md).
