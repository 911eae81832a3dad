# W155: equal text differed between a `SQL_ASCII` shard and a `LATIN1` shard

**Found by** an independent tester of the database fixes. Both shards stored `M\xFCnchen`, and the key passed.

**Cause.** Since the fix of [X88](bug-x88-unusual-values.md), text in `SQL_ASCII` keeps its bytes, while that of other encodings becomes UTF-8.

**Fix.** Each spool of a `SQL_ASCII` shard reports the columns whose text is not ASCII, and not UTF-8. Such a column is refused by name if equal bytes and equal characters may disagree:
text that is not UTF-8 beside a `UTF8` shard, and text that is not ASCII beside any other encoding. `--exclude-columns` omits it.

**Rejected.**

- Reading the bytes in the other shard's encoding. That is a guess, and a `SQL_ASCII` column often mixes encodings.
- Accepting valid UTF-8 beside `LATIN1`, as 0.5.0 did. A client that wrote the same bytes to both shards would have two values.
- Refusing every mix of encodings, although ASCII text has one meaning.

**Test.** `PostgresEqualityTest.comparesUndeclaredTextWithAnotherEncodingOnlyIfItIsUnambiguous`.

**Cost.** One more pass over the text of a `SQL_ASCII` shard, which was not timed. A worker's reply has two more sets.
