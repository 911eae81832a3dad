# Joins and foreign keys

## Problem

No job looked at two tables. The target was one foreign key of 640 million rows against 100 million on 32 workers in 15 s, with one value
on 30% of the rows. That is 23 million rows and 60 CPU seconds for each worker. At 12 bytes for each row that does not combine, a worker sends
about 205 MB, which takes its link 1 s.

Every other shuffle sends codes, and the codes of two snapshots are unrelated.

## What is shuffled

| Option | Outcome |
|---|---|
| Translate one table's codes into the other's | Not built. There are three kinds of code, each with generations, and no decoder. Dictionaries are evicted first, and are not saved in one process. CSV `042` and the integer 42 would still need a conversion of values. |
| Encode the columns of both tables into one dictionary, and shuffle those codes | Not built. The dictionary sends each value to an owner and its code back, and the owner could have counted at once. |
| Hashes of the values | Not exact |
| **Values from the files, combined on the sender** | Chosen. It needs no encoding, so a cold join does not pay for the other columns. |

The price is a pass over each whole file for its checksum, also if its codes are cached, and that a job cannot use the copies of a long job.

The exchange is the existing one. A stream whose records have one byte carries records of any length, and the receipts then count bytes. A session
on the shards of all tables, whose "encoding" only names who reads each file, gives holds, retries, waves, backups and relays unchanged. Senders write their
combined records to a scratch file first. That gives the exact size of the shuffle without a sample, and a second wave does not parse again.

Numbers are sent as canonical decimal text. A binary integer would save about 5 of 13 bytes, but text needs one record format and one table for all
types, and a CSV number is usually canonical already.

Three worker processes of 4 threads with TLS, each with a 32nd of the target's rows (60 million x 9.4 million, three Parquet columns), took 5.3 s
and 51 CPU seconds, and shuffled 658 MB: 2.0 s for the scan and 1.1 s of waiting for sends. That is one run of cold JVMs on a loaded machine. The counts equalled
the generator's, also when a worker and the only coordinator were killed during the job.

In one process, a join takes 3.6 times as long as in DuckDB ([figures](earlier-figures.md#joins)). The profile is flat: the JIT
compiler and the collector have 26%, the senders' tables 18%, the reducers' 13%, partitioning 11%, and the snapshot's own scan 11%. A path for 64-bit
integers was not tried.

A local join of 5 million x 500,000 rows took 3.8 s (3.5-4.5) in release 0.4.0 on 3 loaded cores, against 0.45 s in DuckDB. The launcher gave it the options and the startup cache of a client, so it mostly
ran cold code. With those of a profile, and two joins in their training, it takes 2.0 s (2.0-2.4). It also computed the large file's checksum three times; [once](listings.md#a-listing-of-37-million-rows) made no measurable
difference in single runs. The target of three times DuckDB's time is 1.35 s, and a join of the small table with itself, on a column of 20 values, takes 0.63 s. The JVM has 32% of the samples, the interpreter 13%, and no Java method over 3%.

On 4 cores, huge pages took it from 1.69 to 1.51 s. Options without annotations (0.08 s in the class log), a training on two different tables, and short loops in `partitionRecords` (0.5 to 0.2 CPU seconds) were within the noise of the whole process.
It now takes 0.3 s to start, 0.4 s to scan and checksum both files, mostly on one thread, and 0.8 s for the join. DuckDB reads only the two columns.

## Finding inclusions

All columns go through one shuffle, and a reducer adds each value to every pair of columns that have it. The cost does not grow with the number of
candidate pairs, and every pair gets its exact orphan count, so `--max-error` is only a filter.

A text column is compared once for each type that the other tables have. At first each row was converted for each type. Now the text is combined, and
only its distinct values are converted. For TPC-H's `lineitem` as CSV beside a Parquet table of all types, three alternating runs on a loaded machine
took 70, 85 and 103 CPU seconds before, and 25, 29 and 38 after.

A listing with a limit stops parsing a file once it has its rows. With 19 million orphans and `--limit 2`, 8.3 to 10.8 s became 6.4 to 7.9 s, measured likewise.

The usual pruning of tuples, that each column must be included by itself, is wrong under SQL's rule for NULL: an orphan of one column is not checked if another
is NULL. The bound therefore subtracts the other columns' NULLs.

The default of `--max-error` is 1%, because half of the freight schema's six foreign keys have orphans. For the same reason a key needs only 95% distinct
values: `invoices` has 304 duplicates.

## Ranking

The rules were written with the freight schema and TPC-H in mind. Values alone cannot rank them: in TPC-H, `ps_availqty` covers 9,999 of the 10,000
supplier keys, and `o_custkey` only two thirds of the customers. Names therefore weigh most.

| Schema | Inclusions | Declared foreign keys | With the verdict `reference` | Declared ones among those |
|---|---|---|---|---|
| Freight, 5 Parquet tables | 146 | 6 | 6 | 6 |
| TPC-H, scale factor 1, CSV | 107 | 10 | 10 | 10 |
| TPC-DS's store channel, 13 tables, not looked at before | 1,948 | 30 | 62 | 30 |
| The same, after two more rules | 1,948 | 30 | 40 | 30 |

The declared keys are model-labelled, from the freight generator and the TPC schemas. The wrong guess was that included text is never chance: TPC-DS builds the business keys
of all tables from one sequence. Tuples of small integers also filled the secondary keys of its calendar. Both now need the referenced name. Of the ten that
remain, six are dates that do refer to the calendar. Four are wrong, such as months 1 to 12 in a table of 12 stores, and they rank above some declared keys.

On the first two schemas, the inclusions of single columns and their counts equal those of a self-join of all values in DuckDB, as do the counts of the 16 joins.
