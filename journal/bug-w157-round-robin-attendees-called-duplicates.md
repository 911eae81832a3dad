# W157: further attendees were called duplicates in round-robin shards

**Found by** an independent tester of the fix for [W149](bug-w149-sorted-attendees-called-duplicates.md). 300 bookings had two attendees, who were inserted one after the other.
In one file, the summary gave only their count. Dealt round-robin to 2, 4 or 8 shards, under UUIDs or a range of ids for each shard, 300 people were duplicates.

**Cause.** Rows that differ in a generated id were duplicates if their positions or ids showed a batch. Testers broke that inference three times, because every sign of a batch also occurs among distinct entities:

| Evidence | Distinct attendees that produce it |
|---|---|
| The repeats lie together | A table that is sorted or partitioned by the ticket |
| A run of rows occurs twice in the same order | Round-robin shards, also after they are concatenated |
| The repeats have consecutive ids, apart from their originals | The same with a range of ids for each shard, or numbered after the concatenation |
| One run repeats rows from all over its file | The second attendees register after the sale |

**Fix.** No evidence remains, so an id is always compared. Such rows are `UNKNOWN`: the summary warns with their count, and recommends no removal. Rows that are equal, or differ only in a time, are still duplicates.
`RepeatBatch` is deleted, with the positions that the workers sent and the pass that read the ids from the files.

**Rejected.** Requiring both runs in one file, or the highest ids for the repeats: the concatenated shards and the late registration pass. Both write the same bytes as a batch that was sent again, so no test of the table can separate them.

**Test.** `GeneratedIdCommandTest`, with a sequence, ranges and UUIDs. The tests that expected `duplicates` for a batch under new ids now expect the warning with the exact count.
Of 60 further tables of distinct attendees (sorted by each column, partitioned, round-robin, concatenated and hashed, under the three kinds of id), 17 had duplicates before, and all now get the count. The scores of the labelled tables are unchanged.

**Cost.** A batch that was sent again under new ids gets only its count, and its key is not among the `nearly_unique_columns` of the summary. A profile without the id column calls it duplicates.
If such a batch has over 256 rows and breaks several keys, each takes its own count, where one served all.

**An id in the form of a time,** such as 1400000001 or a Snowflake id, was taken for a time if it ascended. The epoch time of a load has the same values, so both now get only their count (`HeuristicMissTest`).

**Left.** An id that is a valid date and time without separators, such as 202701310001, is still a time.
