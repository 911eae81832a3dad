# W154: a user's function replaced the values that were read

**Found by** an independent tester of the database fixes. With a function `public.convert_to(text, text)` in a `WIN1252` database, a true key failed. The function ran as Keymine's database user.

**Cause.** The fix of [X87](bug-x87-databases-as-they-are-run.md) put the user's schemas on the search path of the count and the `COPY`. The built-in function takes `(text, name)`, so the user's was the closer match.

**Fix.** Both statements qualify every function. Their other names cannot be replaced: a type or a collation is the first of its name on the path, which begins with `pg_catalog`,
and the operators have exact matches there, on `oid` and `tid`. The queries of the catalog have only `pg_catalog` on their path. MySQL prefers a built-in function to a stored one.

A user's `CREATE CAST` from an enum to `text` replaced values too, whatever the path. Enums are now read without a cast ([W156](bug-w156-renamed-enum-label.md)).
A column of an unsupported type is still read through its cast, only for listings. An exported `DELETE` uses the `=` of the session that runs it, which `citext` needs.

**Test.** `PostgresEqualityTest.callsNoFunctionOrCastOfAUser`.

**Cost.** None.
