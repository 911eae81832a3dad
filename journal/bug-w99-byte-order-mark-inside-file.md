# W99: a byte order mark inside a CSV file hid a duplicate key

**Found by** an independent tester of the clients, as a lead.

**How it showed.** With `--no-header`, the first value of each concatenated export kept its byte order mark, and so differed from an equal value.

**Cause.** Only a repeated header revealed a concatenation.

**Fix.** `RowValidation` refuses a row that starts with the mark, unless `--layout-rows keep` says that it is data. Snapshots of release 0.3.0 are read as before.

**Rejected.** Removing the mark: a quote after it would open a field, which changes the search for record boundaries.

**Test.** The three cases of `CsvOptionsTest.refusesAByteOrderMarkAtTheStartOfALaterRow` failed before.

**Cost.** One comparison of a byte for each row; not timed.
