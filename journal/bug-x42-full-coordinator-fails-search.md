# X42: a search failed if its result did not fit the coordinators

**Found by** a comparison of the documents: the README promised `partial` for a full disk, and the scheduling page said `failed`.

**How it showed.** With 64 KiB left for results on the coordinator, a profile ended `failed` with `disk_full`.

**Cause.** The driver reported the refused delivery like any other failure.

**Fix.** The leader ends a profile or approximate search as it does at a timeout without a driver: `partial`, with its interim result or else an empty one. `PartialResults` does that for both.

**Test.** `FullCoordinatorDiskTest`, on a real file system, got `failed disk_full` before.

**Limits.** A search without an interim result has no checked level, and still fails if not even an empty result fits: a partial job must have a readable result.
