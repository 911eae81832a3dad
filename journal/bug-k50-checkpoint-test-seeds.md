# K50: `CheckpointPropertyTest` failed for about 1 new seed in 100

**Found by** a run with new seeds. The test required the second night to reuse the first, and the engine declined.

**Cause.** The test was wrong. Seeds 1000 to 1399 failed three times (1173, 1203, 1370), each with the reason that a column was encoded afresh. In each, the table had one
file beside the file with the wrong row. The night rewrote the former or moved it to the other worker, and removed the latter, so no worker kept a file. A snapshot takes
over earlier codes only through such a file, and without them no rows can be matched. That limit is documented, and the result was exact.

**Fix.** The test requires the reuse if a file stays on its worker, and otherwise requires that reason. Its seeds, tables and other assertions are unchanged, and so is the product.

**Checked.** The 200 new seeds from 90000 passed, at a load average of about 100 on 32 cores.
