# X90: the exported DELETE matched nothing, or was invalid

Found by an independent tester of the database connector.

| How it showed | Cause | Fix |
|---|---|---|
| No row with a `tstzrange` was deleted outside UTC | An unsupported type is compared by its text, which depends on the session. So did date ranges, and arrays of times, intervals and bytes | `CASE WHEN FALSE THEN column ELSE literal END` gives the literal the column's type, and the session formats both |
| "conversion between UTF8 and SQL_ASCII is not supported" | The literal had `\U` escapes | The snapshot and its listings store each shard's encoding. Stored bytes are written as `\x` escapes |
| An infinite interval was listed as a number, and its literal was out of range | Version 17 stores it as the greatest fields | From that version on, those are the special value `infinity` |

Rejected: `SET TimeZone` in the file, which a `grep` for one shard drops, and which would change what the table's triggers store; `convert_from` for the literal, whose type `text` fits neither an enum nor the index of a `citext`.

## Tests

In `PostgresEqualityTest`, `deletesARowWithATimestampRangeInAnyTimeZone`, `deletesOnlyAnUnchangedValueWhoseTextDependsOnTheSession` and `listsAndDeletesEveryByteOfAnEncoding`;
`PostgresTableTest.disablesTheTransactionTimeoutAndReadsAnInfiniteIntervalFromVersion17`; `SqlConditionsTest`. The statement for an infinite interval ran only in the tester's script, on PostgreSQL 18.

## Cost

A snapshot's `Position` has the new component `encoding`, and a listing's target two more lists, whose count was already stored. Those of 0.5.0 lack them, so they keep the `\U` escapes.
