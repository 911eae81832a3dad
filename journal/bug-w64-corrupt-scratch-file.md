# W64: a corrupt bit in a scratch file was published in a complete listing

**Found by** an independent tester of the core.

**Symptom.** One bit of a scratch file of the driver was flipped. The job was `complete`, and listed `amount-90000000` for the row that has `amount-10000000`.

**Cause.** `ScratchFile` had no checksum. `BlockSpool` and `ScanStore` added their own. The sorted runs, the finished listing, the ranking's sample and the orphan values had none.

**Fix.** `ScratchFile` writes pages of 4 KiB, each with a CRC-32C that includes the page's index, and verifies every page that it reads. A mismatch or a read error is `STATE_LOST`, so the leader starts
another driver; a local command fails. The two callers' own checks are removed.

**Rejected.** Checksums in the heap would grow with the file, outside the memory pool.

**Tests.** `ScratchFileTest` flips bits, misdirects a page and truncates the file. In the tester's script the first driver now fails with `state_lost`, and the listing of the second equals the reference.

**Cost.** Four bytes of each page, and one page of heap for each open file. The time was not measured.
