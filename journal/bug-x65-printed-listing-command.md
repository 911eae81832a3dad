# X65: `check` printed a listing command that was refused

**Found by** an independent tester of the clients.

**How it showed.** A Delta table was checked against a CSV table, with `--null-value`. The command for listing the rows of a broken key ended with status 2.

**Cause.** `listTableArguments` copied every input option. `LocalTables.runTask` drops the CSV options of a Parquet table only in a job on several tables, and that listing has one.

**Fix.** A printed command has the CSV options only if its own table or the one that its rule references is CSV.

**Failed attempt.** The first version looked for the reference at the wrong level of the report, and so dropped the options of a foreign key too. That command listed no orphan. The test now runs both commands.

**Test.** `PrintedCommandTest`, which was an expected failure.

**Cost.** With CSV options, `check` lists the tables' files again for each command that it prints.
