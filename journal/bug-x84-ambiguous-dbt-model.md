# X84: two tables shared one model in the `dbt` export of `foreign-keys`

**Found by** a review of the code, during [X82](bug-x82-qualified-file-name.md).

**Symptom.** With the tables `eu.orders` and `us.orders`, a reference of the first became a test of the model `orders`, which may be the second.

**Cause.** A model has only the last part of a table's name.

**Fix.** A reference from or to a table whose model name another table of the search has is a comment. `NAME=` gives each table the name of its model.

**Test.** `ExportSchemaTest.omitsADbtTestWhoseModelNameIsAmbiguous`. The output was not run in dbt.

**Cost.** None known.
