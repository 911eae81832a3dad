# Files of other systems

**Problem.** Bug reports of other readers suggested 14 kinds of input that release 0.4.0 might misread. Of 27 small cases of them, none gave the right result.
The common cause of the wrong answers: a writer records something beside the values (a footer entry, a protocol, a second header row), and the reader ignored it.
Four CSV cases had another cause, a guess between two readings of the same bytes. Nothing here was timed.

| Kind | Choice | Rejected |
|---|---|---|
| Variant of Spark 4.0 | Spark's schema in the footer marks the group as nested. It is parsed only if it has the word, so other files load no JSON library | Taking every group of `value` and `metadata` for one: a struct may have these fields |
| Collation | The column is unsupported, but readable for listings | Comparing under the collation: it needs the writer's version of ICU. The type of lists: listings would lose the column |
| Hive's calendar | Rebased if `writer.date.proleptic` is present | Rebasing without that entry, as Hive 4 does by default: nothing then shows that Hive wrote the file |
| Invalid annotation | Dropped once, when the footer is read | A check in each converter |
| Column without values | Adopts the type of the other files | See below |
| Case of names | One column, as in Spark and DuckDB | A refusal: no option would read both files |
| Delta mapping without the feature | The logical name, or else the physical one | The logical name alone, as the protocol says: a writer that applied the mode anyway would give NULLs without an error |
| Iceberg's summary | The ancestors' lists decide | See below |
| S3's ETag | Compared after the first byte of the body | Comparing with the header: a connection that is cut inside the ETag would count as a changed object |
| S3 without permission to list | The directory, then the name prefix, then `HEAD` | `HEAD` or the prefix first: the directory's listing shows the markers beside the files, and directory buckets accept no other prefix |
| zlib | Two header bytes, and a trial on 512 bytes | The header alone: `x^2,y` and `x\x01y` start with valid ones. The JDK's stream: it ignores all concatenated streams but the first |
| Row of type names | A layout row | See below |

## Hive's timestamps

The entry's name suggests that it covers timestamps. In Hive's source it covers only dates. `NanoTimeUtils` computes the day of an INT96 with a routine that is Julian before
15 October 1582, whatever the entry says. So the entry's presence identifies Hive, and its value applies to dates alone. No file of a real Hive was tested.

## Columns without values

The footer's counts of NULLs decide the schema, at no further read. They are not trusted for the rows: a reader that replaces a column of another type by NULLs decodes it first,
and fails if it has a value. Decoding during inference was rejected, because it would read every file with an empty column twice. Only a chunk without a count is decoded
there, and only if it is small enough to have no values.

## Iceberg's summary

A list that is cut between Avro blocks and a summary that overstates its total look the same in one snapshot. The size of the last block was considered as evidence, and
rejected: it depends on each writer's buffer. Instead, a list must have at least its parent's live files, plus those that the summary adds, less the entries that it marks as deleted.
The walk ends at an ancestor whose total agrees. If the origin has expired, two lists that agree suffice. A single snapshot stays ambiguous, and is refused.

A wrong guess: the first test added a file twice with Iceberg's Java library, and the total was right. That library counts the deletion once only if both entries are in one manifest.

## The row of type names

The first fix extended the check for headers of several rows. It refused both cases, but it sees only the first file at inference, so a later shard and a stored snapshot kept the wrong
answer, and its options lost the column names. As a layout row, it is checked in every file, and `--layout-rows skip` omits it. A file with such a row is not divided into ranges.

## The guesses of the CSV reader

| Bytes | Readings | Now |
|---|---|---|
| `JOS\xC9` beside UTF-8 | Latin-1, or a cut character | Refused; `--encoding` |
| `1,x\r\n2,x\n` in escaped text | Mixed line ends, or MySQL's value `x\r` | Refused; `--escape mysql` |
| `1,x\r2,y\n` without a header | Two rows, or one | The same |
| `Ann,,` directly above text | A title, or a row | Refused; `--skip-lines`, `--header` or `--no-header` |

Each refuses some files that 0.4.0 read correctly. Accepting a cut character unless its Latin-1 reading occurs in UTF-8 was rejected, because that value may be in another file.
A carriage return inside a row of several fields is still text without an option, since as a line end it would leave rows with too few fields. `mysql` is a value of
an existing option, so the stored dialect and the API have no new field.

## Stored snapshots

An upgrade deletes the caches and reuses no result, so a job on a stored snapshot reads its files again. The checks of rows are therefore in the reader.
A wrong guess: that this would fail the job. On an upgraded cluster, 8 of 14 snapshots were held instead, because a refusal of a scanned file was taken for a changed file.
A worker now compares the checksum and reads the file once more; a second refusal of an unchanged file fails the job with its cause.

The same run showed that a collation which only the Delta log records gave the wrong answer again. [One migration](earlier-snapshots.md) now finds what a reader cannot.
