# H36: the saved dictionaries of retained snapshots filled a worker's heap

**Found by** an independent tester of the core; missed by the fixes of H19 and H31.

**Symptom.** A table of 60 columns was profiled each night, without faults. The live heap grew by 0.43 MB a night. A worker of 64 MB exited at about night 103 and could not start again; one of 256 MB exited at night 530.

**Cause.** `SavedDictionaries` keeps objects for each column and generation, and a path for each snapshot that links the file. Only a lack of disk space evicted them.

**Fix.** It estimates their heap. Above a sixteenth of the heap it drops whole snapshots, the least recently encoded first, and never the one that it is saving. A restart then loads no more than that either.
Evicting the oldest files would remove the first generations, which the newest snapshot needs.

**Tests.** `SavedDictionariesTest`. In one run of the tester's script on 256 MB, all 560 nights completed, and the live heap at night 440 was 75 MB instead of 213 MB.

**Cost.** A snapshot without dictionaries encodes all shards again when it loses one, and so does its successor. After a restart, the recovered snapshots are dropped in no particular order.

**Still open.** The encoded columns add about 0.08 MB a night. `ColumnBudget` lets them take over half of the heap, so a worker of 64 MB still exited, at night 440 in one run.
