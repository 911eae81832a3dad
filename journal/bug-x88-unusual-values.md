# X88: one unusual value refused a table or a command

Found by independent testers of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| 1.1 MB of text with an `é` refused a MariaDB table, even if excluded | `WEIGHT_STRING` is NULL if its estimate exceeds `max_allowed_packet`, which ended the read | The column becomes unsupported, so only a job that compares it is refused |
| One byte refused a table in `SQL_ASCII` or `WIN1252` | The server refuses to convert it to UTF-8 | The worker receives the stored bytes. `SQL_ASCII` keeps them, and an unassigned byte of another encoding becomes U+F700 plus its value |
| `infinity` or a zero date ended `foreign-keys` | The search parsed each value in the type that the snapshot declares | A special value equals itself, also across types, and is otherwise an orphan |
| MySQL's error value refused each condition on its `ENUM` | It is no member | It is the first member if a row has it, as in the server's order |
| `profile --workers` refused files that differ in an excluded column | A stored snapshot requires every column, for later jobs | The temporary coordinator, which has one job, leaves that check to the job |

Rejected:

- Reading only the columns that a command uses. A stored snapshot needs all, and shards that differ only in an omitted column would be taken for copies.
- Computing the weights of a long text in pieces, which a contraction may span.
- Keeping an unassigned byte as it is. Two of them can form the UTF-8 of another character.
- Treating a special value as NULL in the search, which would lose a reference whose two sides have it.
- `--union-by-name` for the temporary cluster, which would profile a missing column as NULL.

A character that a multibyte encoding such as `EUC_JP` cannot convert still refuses its table. A conversion on the worker would need tables that equal the server's, since a `DELETE` uses the text; that was not attempted.
`PostgresEqualityTest.profilesATableWithoutItsColumnOfUnconvertibleMultibyteText` is expected to fail.

## Tests

`MariaDbEqualityTest.profilesATableWithoutItsColumnOfLongText`; `PostgresEqualityTest.listsAndDeletesEveryByteOfAnEncoding`, which compares the worker's tables with the server's, and `findsAForeignKeyWithASpecialValue`;
`MySqlEqualityTest.findsAForeignKeyWithAZeroDate` and `ordersTheErrorValueOfAnEnumBeforeItsMembers`; `TableLayoutTest.refusesAColumnThatAFileLacksOnWorkerProcessesUnlessItIsExcluded`.

## Cost

The worker converts the text of 14 single-byte encodings; [the figures](bug-x87-databases-as-they-are-run.md#cost) have one.
