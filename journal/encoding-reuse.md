# Reuse of encoded shards by later snapshots

## Problem

Caches were keyed by snapshot, so a table with 0.5% new rows was parsed and encoded whole: about 5,400 ns of CPU time a row, and 45
bytes a row sent. Dictionaries were read-only once saved, and the codes of numbers depended on the minimum of the whole table.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a dictionary grow? | In place | Rejected. A run that fails before it saves, an owner with an old disk, or two concurrent snapshots would give one code to two values. |
| | A new file under a child version | Chosen. A version is its chain of run ids, so compatibility is a prefix test, and needs no state beside the files. |
| How do ranges of numbers grow? | Spare room in each range | Rejected. It costs bits in every row, and ids and timestamps use it up. |
| | Rewrite the old codes | Rejected. It writes about 80 bytes a row each night. |
| | Append the new parts of the ranges | Chosen. The codes are as wide as a cold run's, and only new rows pay a binary search. |
| Who owns a file? | A manifest for each snapshot | Rejected. It is one more format that can disagree with the files. |
| | A hard link for each snapshot | Chosen. The file system counts the references, also through a crash. |
| When does a snapshot take its links? | At its first job | Rejected. Deleting yesterday's snapshot before that job would lose everything. |
| | At `snapshot create` | Chosen. The leader does not know the snapshot yet, so a worker keeps such links for 30 s without asking. |

Counts of NULLs and bytes moved from the column's header to each shard, so that their sums equal a cold run's.

## Measurements

The independent warehouse table, schema seed 3, 5 million rows on 8 workers in one process, on a busy 32-core machine. Ranges of warm
runs. CPU time is that of the process, in ns for each row of the whole table.

| Night | Scan | Encode | Bytes sent a row |
|---|---|---|---|
| Cold | 2,900-3,400 | 2,070-2,170 | 45.05 |
| 0.5% new rows; owners load their partitions into tables | 350-430 | 460-520 | 0.40 |
| 0.5% new rows; owners collect them, and read their partitions once (chosen) | 270-330 | 200-390 | 0.78 |

The chosen form sends the new values twice, and holds no table of the saved ones. Most of the scan's time is the kernel's copy of the
files, and at this size a part of the encoding's is fixed.

## Mistakes

- The limit of 64 generations was first applied when selecting a version. The run then branched from generation 63 every night, encoded
  all later files again, and never released anything. It now makes the column fresh.
- A local file of a lake table has its modification time as its version, so it is checksummed like a plain file.

## Left

- A column that must be encoded afresh costs a scan of every file at job time.
- A lost partition of a reused dictionary could be rebuilt from the codes and one scan for that hash range, as within a snapshot.
- An added column changes the schema, so nothing is reused, although the other columns' codes would still be valid.
