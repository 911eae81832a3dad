# H14: sixteen concurrent scans multiplied memory outside the pool

Found by an independent tester of the connectors. A worker with 768 MiB ran out of heap on 32 small files of `xz -9`, and on an Iceberg table whose equality deletes were within the limit for each file.

## Cause

A snapshot opens 16 shards at once. Each reader allocated its xz dictionary or its set of deleted keys, and the limit on keys applied to one reader.

## Fix

`ReaderMemory` gives all readers of a process a quarter of the heap for these. A reader of an xz file reserves what the block header states. A reader with equality deletes reserves the limit, loads them, and releases the rest.

The reservation is taken where a shard is opened, not where the decoder is created. The second pass over a CSV file creates a decoder on a compute thread, while the first still has its own, and would wait for itself.
That pass is therefore not counted, and at most doubles a reader's share. Readers wait for this memory before any other permit, so no cycle can form.

## Tests

`ReaderMemoryTest` opens 16 shards in a JVM of 128 MiB. Both cases ended with `OutOfMemoryError` before the fix. A first version of the xz case passed without the fix: the file was so short that its decoder was freed while the header was read.

## Cost

At most two readers of a process load equality deletes at the same time. The first KiB of each undivided CSV file is read once more, which in S3 is a request for an object above 256 KiB. Neither was timed.
