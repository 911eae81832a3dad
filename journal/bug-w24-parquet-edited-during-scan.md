# W24: a Parquet file that was edited during its scan was read as a mix of versions

Found by an independent tester of the inputs. A write in place that keeps the footer, as of `rsync --inplace`, swapped two rows of the first and last row
groups. The snapshot held one of them twice, and the job reported that no key exists.

## Cause

`VerifiedFile` compares two reads of one block. A block whose reads all follow the edit passes. Only the CSV reader compared the file's size, modification
time and inode before and after.

## Fix

`VerifiedFile.finishChecksum` makes that comparison. At that point every block has a CRC, so a change afterwards fails the next read of the block.

## Test

`ParquetShardReaderTest.detectsEditOfABlockThatWasNotYetRead`.

## Cost

Two `stat` calls for each file. As for CSV, a writer that restores the modification time before the scan ends is not noticed.
