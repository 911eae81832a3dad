# W82: an Iceberg name mapping read a dropped column

**Found by** an independent tester of the connectors.

**How it showed.** PyIceberg imported a file `(code, code_v2)`, dropped `code`, and renamed `code_v2` to `code`. Keymine read the dropped values, and reported the false key `code`.

**Cause.** The mapping then gives one field both names, and `ParquetFooter.findField` returned the file's first field with either.

**Fix.** A file is refused if it has two names of one field, or of a struct above it. So is a file in which two fields have a column's id or name, or differ only in case from a Delta column that neither equals. Columns that a job does not scan count too: otherwise `explain` called the file damaged when it read a witness. The schema key of a table with several names for a field has changed, so that a new snapshot does not take over the codes of release 0.3.0.

**Rejected.**

- The file's last match, which PyIceberg and `BaseParquetReaders` of the Java library take. With the dropped column last, PyIceberg returned its values.
- The order of the names. The specification gives them none, and the Java library keeps them in a set. It allows several names because different files may have different ones.

**Other histories.** Seven sequences of drops, renames, swaps and additions were compared with PyIceberg. With field ids, all agree. Without them, three are refused, and four agree. In three of those four the writer has moved a name to another field, so both readers give that field the file's column of that name: a column that is dropped and added again has its old values. Delta's column mapping, by name and by id, was right in four such schemas.

**Test.** `IcebergTableTest.refusesAFileWithTwoMappedNamesOfOneField`, `refusesAFileWithTwoMappedNamesOfOneStruct` and `DeltaTableTest.refusesAFileWithTwoNamesThatDifferFromAColumnInCase` failed before the fix. `ShardContentTest` covers the key. The tester's script passes.

**Cost.** Such a table is refused until its mapping or the file is corrected, also if the first match was right. A table whose mapping has a renamed column is encoded once more after the upgrade.
