# W156: renaming an enum's label during the read split its value

**Found by** an independent tester of the database fixes. After `ALTER TYPE ... RENAME VALUE` on all shards, one shard had the old label and another the new, and a broken key passed. Release 0.5.0 has it too.

**Cause.** PostgreSQL takes the text of an enum from the latest catalog, and not from the snapshot. `ALTER TYPE` takes no lock on the table.

**Fix.** The `COPY` selects `hashenumextended(value, 0)`, the 64-bit hash of the member's OID, since no cast returns the OID itself. The worker maps it to the label that `pg_enum` has in the snapshot,
by `hashoidextended(oid, 0)`. Hash partitioning depends on both functions, so they do not change. If two members of a type had one hash, the column would be refused by name.

**Rejected.**

- Comparing the labels after the read. It refuses a snapshot that can be read, and misses a rename that is undone meanwhile.
- Comparing each value with the labels as literals, which the server also resolves in the latest catalog.

**Test.** `PostgresTableTest.readsTheEnumLabelsOfTheSnapshot`.

**Cost.** A lookup on the worker replaces one on the server. It was not timed.
