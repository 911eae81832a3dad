# X66: a failed query of the free space counted as a full disk

**Found by** a review of the code, and then reproduced on three workers whose `statvfs` returned `EIO`.

**Symptom.** On disks with free space, a listing ended `failed disk_full`, and a search with a large result `partial disk_full`. In tests, a failed write also evicted the whole idle cache, which may hold the last copies of a held job, and an upload was refused with `disk_full`.

**Cause.** `File.getUsableSpace` returns 0 for any error.

**Fix.** `SharedDisk` confirms a 0 through `FileStore`, which throws. Unknown free space evicts nothing, and suspends the size limits of results and listings until the next successful query. An upload that lacks a worker for this reason is `unavailable`.
A worker that cannot measure its default `--cache-size` exits at the start, where it would have kept a budget without the free space.

**Tests.** `FullDiskTest.evictsNothingIfTheFreeSpaceIsUnknown`, `ListingLimitTest` and `DiskFaultTest.doesNotReportAFullDiskForAnUploadIfTheFreeSpaceIsUnknown`. Both jobs are complete under the same fault.

**Cost.** On a disk without a free byte, each query also parses the mount table.
