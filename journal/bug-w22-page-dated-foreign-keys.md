# W22: a foreign key exported from the page named a dated snapshot

**Found by** an independent tester of the web page, who checked the next night with the exported contract.

**How it showed.** The contract referenced `depots-2027-01-07`, so every later night was checked against that table, and passed.

**Cause.** The command line names each table of the search without its version. The page sent the snapshots' names.

**Fix.** A snapshot's JSON has `table_name`, from `SeriesName` ([W12](bug-w12-series-and-order.md)), and the page binds those names. It has no pattern of its own. Snapshots whose table
name is empty or ambiguous keep their names, as on the command line.

**Rejected.** Removing versions on the server for every search: the API and the Python client name their tables themselves, and `keys` refers to those names.

**Tests.** `WebJoinsTest.exportsAContractThatNamesNoDate`, which also checks against the next night's table, and `keepsTheVersionsOfTwoSnapshotsOfOneTable`, which guards the fix.

**Cost.** One more field. Searches that the page submitted earlier keep their dated names, and must be repeated.
