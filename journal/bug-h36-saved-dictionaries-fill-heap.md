# H36: the saved dictionaries of retained snapshots filled a worker's heap

**Found by** an independent tester of the core; missed by the fixes of H19 and H31.

**Symptom.** A table of 60 columns was profiled each night, without faults. The live heap grew by 0.43 MB a night. A worker of 64 MB exited at about night 103 and could not start again; one of 256 MB exited at night 530.

**Cause.** `SavedDictionaries` keeps objects for each column and generation, and a path for each snapshot that links the file. Only a lack of disk space evicted them.

**Fix.** It estimates their heap. Above a sixteenth of the heap it drops whole snapshots, the least recently encoded first, and never the one that it is saving. A restart then loads no more than that either.
Evicting the oldest files would remove the first generations, which the newest snapshot needs.

**Tests.** `SavedDictionariesTest`. In one run of the tester's script on 256 MB, all 560 nights completed, and the live heap at night 440 was 75 MB instead of 213 MB.

**Cost.** A snapshot without dictionaries encodes all shards again when it loses one, and so does its successor. After a restart, the recovered snapshots are dropped in no particular order.

**Second cause.** The encoded columns added about 0.08 MB a night, so a worker of 64 MB still exited at night 440. Idle ones are now evicted beyond twice the column limit (`IdleExpiryTest`).
That alone changed nothing, because each column had its own copy of a long lineage, and the heap was full before the limit. With shared strings, all 800 nights of one run completed, and the live heap stayed below 43 MB.
A table that has grown beyond twice the limit over many nights can now be refused.

**Third cause.** The current snapshot is never dropped, and kept up to 64 generations of each dictionary. The next tester ended a worker of 64 MB that way, at night 28 of a table of 600 text columns.
An owner now stops offering a snapshot's adopted dictionaries once their added generations exceed the same sixteenth. The run encodes those columns afresh, and then drops the old generations.
`SavedDictionariesTest.boundsTheGenerationsOfTheNewestSnapshot` fails without that. In one run of the tester's script, all 45 nights completed, and the live heap of every fifth night was 20-25 MB.

That table is parsed in full about every sixth night. A table that has grown beyond the column limit is refused on such a night, as it was on the night after its 64th generation.
