# H38: a short read error makes a worker forget an intact copy (open)

**Found by** an independent tester of the fix for H34.

**Symptom.** A long job ran on copies after the loss of a machine. Another worker's disk returned `EIO` for 3 s. The job then stayed `held`, until that worker was restarted. If only reads failed, the copy's file was deleted, and the restart did not help. No answer was wrong.

**Cause.** `SegmentCache` removes a copy after any failed read, so that the driver has it copied again. The last copy has no source.

**What a fix needs.** None was tried. A copy with a lasting read error must still be removed, or the job would retry it for ever. The removal must therefore wait for a probe of the disk, and a second read.

**Test.** None, since the harness cannot fail a read of an open file for a limited time.
