# K13: the files of a lake table were read with their deleted rows

A documented limit, from the review of the manual. A glob over a table's files was refused, but one named file, or a manifest, was read with the rows that the table had deleted or overwritten.

## Cause

Only listings were checked for a table above their files.

## Fix

`NamedFiles` finds the nearest table above each named file. A Parquet file there is accepted only if the current version has it without any deletes. If that version is unknown, as for a catalog's table, a Hudi table or a log
outside the data root, the file is refused. Refusing all such files would have been simpler, but a file without deleted rows was read correctly, and scripts may rely on that. Applying the deletes was rejected: a plain file has other
column names and no partition values, so the result would be neither the file nor the table.

## Tests

`SharedTableTest.readsADataFileAsAPlainFileOnlyIfItHasNoDeletedRows` tries every Parquet file of three tables, by name and by manifest. `SharedTablesTest` has the case in S3.

## Cost

Three look-ups in each directory above a named file, and a listing of the table if there is one. To read a file with its deleted rows, copy it.
