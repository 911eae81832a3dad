# X65: `check` prints a listing command that is refused (open)

**Found by** an independent tester of the clients.

**How it showed.** A Delta table was checked against a CSV table, with `--null-value`. The command for listing the rows of a broken key ended with status 2.

**Cause.** `listTableArguments` copies every input option. `LocalTables.runTask` drops the CSV options of a Parquet table only in a job on several tables, and that listing has one.

**What a fix needs.** The printed command must omit the options that do not apply to the tables of its own rule. None was tried. No answer is wrong.

**Test.** `PrintedCommandTest` is an expected failure.
