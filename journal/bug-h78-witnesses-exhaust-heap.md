# H78: the witnesses of a failing check exhausted the driver's heap

**Found by** an independent tester of the clients.

**How it showed.** Two rows of 2 MB broke a dependency with 60 right-hand sides. On a worker of 512 MB the check failed with "out of memory: Java heap space". With enough heap, every coordinator stored a report of 240 MB.

**Cause.** Each broken rule shows two whole rows, and nothing bounded their size.

**Fix.** The rows of a report share 4 Mi characters (`WitnessReader`). The worker that reads a row formats it, and cuts its longest values until it fits its share (`RowText`), so the driver never holds a long row.
A cut value ends with its size and checksum, so that values which differ still look different. A pass collects at most 8 MiB of raw values, or one row.

**Rejected.** Streaming the report to a file would move the problem to the coordinators and clients, which parse it whole. A fixed length for all values would change small reports, which users' programs read.

**What remains.** Names and the first 100 characters of each value are not bounded, so a thousand broken rules on a thousand columns still give a report of over 50 MB.

**Test.** `LongRowTest.shortensTheLongValuesOfALargeReport`.

**Cost.** A report that would have had over 4 Mi characters of values, or one row above its equal share of that, no longer has whole values.
