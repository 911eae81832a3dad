# X4: a valid large CSV object was refused if a range started inside a quoted field

Found by an independent tester of the connectors. The second range began at a field's closing quote, took it for an opening one, and found no other within 16 MiB.

## Cause

`SharedTable` reads the objects again, undivided, if a range is malformed. It did so only after `INVALID_INPUT`, and this range failed first, with `LIMIT_EXCEEDED`.

## Fix

Both codes start the undivided scan, which reports the error again if it is real.

## Test

`SharedTablesTest.readsAWholeObjectIfARangeWouldStartBeforeAClosingQuote`.

## Cost

A divided object with a row above the limit is read a second time before it is refused.
