# X17: the exports of `foreign-keys` quote a struct field as a column

**Found by** an independent tester of the clients and connectors.

**Symptom.** For the field `customer_id` of the struct `buyer`, `sql` had `FOREIGN KEY ("buyer.customer_id")`, and `dbt` a quoted column of that name. No such column exists.

**Cause.** The exports are made from the report, which had only the flattened names. A dot does not mark a field, since a column can be named `source.id`.

**Fix.** Each table of the report has `struct_fields`, from the shapes that its snapshot records ([W30](bug-w30-shapes-of-changed-file.md)). As in the exports of a
profile, `dbt` names a field by its path. PostgreSQL has no foreign key on a field, so `sql` has a comment. A report that release 0.3.0 stored lacks the paths; search again.

**Tests.** `JoinCommandsTest.doesNotExportAStructFieldAsAColumnName` has a field on either side, and a column with a dot. `ForeignKeyExportTest` has a referenced field in
`dbt`. The output was not run in dbt.

**Cost.** One more field in the report.
