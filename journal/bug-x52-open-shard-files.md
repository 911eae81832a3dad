# X52: a job opened up to 2,048 shard files of a worker at once

**Found by** an independent tester of the core. A restarted worker with 2,000 CSV files and a limit of 1,024 descriptors logged "Too many open files" 937 times, and its job was held for a while.

**Cause.** Each `PrepareShard` request opened its file before it waited for a permit to read.

**Fix.** The scan permits of `RunState`, which came with the fix of [H19](bug-h19-staged-shard-heap.md), also bound the open files: 16 for each encoding, or one for each thread. The tester's script now peaks at 156 descriptors, without an error.

**Test.** `ShardDescriptorsTest` fails without those permits.

**Cost.** None beyond that of H19.
