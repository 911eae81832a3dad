# W45: a blank LF line after a CRLF export made NULLs text

Found by an independent tester of the fixes to the connectors; a regression from the fix of W7. With `--quote none --escape backslash`, `echo >> file` made `\N` in the last
column the text `N\r`, and a broken `not_null` passed. The tester also saw a first shard without a terminated row refuse later CRLF shards.

## Cause

`LineEnds` took a blank line, which is no row, for a row without a carriage return. A first file without evidence fixed the table's dialect as if it had LF rows.

## Fix

A line that is empty, or has only spaces that are no delimiter, is no evidence. A line of tabs still is, since it may be a row of empty strings.

`SchemaUnion` carries the first file that has evidence, and its merge sets the dialect or refuses a contradiction. The merge must do so, because workers that
start from an undecided seed decide independently.

In a table of one column, a blank line is a value. If all other values of such a MySQL export end in a carriage return, it is now read as a CRLF file, as 0.3.0 read it.
That changes equality only if one value is a carriage return alone.

## Tests

`CsvOptionsTest.ignoresBlankLinesWhenItDecidesTheLineEnds` and `takesTheLineEndsFromTheFirstShardThatHasOneInARow`.

## Cost

In this dialect, the first row of an LF table's first file is read once more. No stored format changed.
