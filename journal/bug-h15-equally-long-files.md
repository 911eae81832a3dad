# H15: the next night's snapshot was quadratic in equally long files

**Found by** an independent tester of the state that jobs carry between nights. With 2,500 files of one length, `snapshot create` took 41 s on the second night, after 4.6 s on the first.

**Cause.** A local file is looked up by its length. Each lookup counted the columns of every cached shard of that length, in all snapshots, under the cache's lock, and only then compared checksums.

**Fix.** The cache also indexes shards by length and checksum. A lookup stops at the first complete shard, and skips a snapshot that the user may not read in one step.

**Test.** `EncodedShardCacheTest` looks up 50,000 equally long files in two snapshots. It takes about a second, and was stopped after 60 s before the fix.

**Cost.** One more index entry for each cached shard.

**Checked.** The tester's script passes: the second night takes 1.9 s, after 5.9 s for the first. The seeds of [H9](bug-h9-equal-rows-on-one-reducer.md) also use this lookup.
