# W75: a truncated file of a streaming sink was accepted

**Found by** an independent tester of the inputs.

**How it showed.** A committed CSV file was cut at a line end. The profile completed on 3 of 4 rows, with a false key.

**Cause.** `StreamingSink` ignored the `size` that `_spark_metadata` records.

**Fix.** A selected file with another size is refused. In S3, the size comes from the listing.

**Test.** `TableLayoutTest.refusesAFileWhoseSizeDiffersFromTheStreamingLog` failed in its three cases before the fix. The tester's script passes. Both write the log themselves.

**Cost.** One more look-up of each local file of a sink; not timed. A sink whose files were rewritten in place needs a manifest.
