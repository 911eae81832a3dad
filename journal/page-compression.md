# Compression of pages

## Problem

[Partial records](partial-records.md) save 1.4 to 1.5 times, and the target is 2.5. What remains is mostly the unselective columns. These are estimates from the distributions of 4 billion rows of seed 9101:

| Bits of a whole record of 800 | Why they are redundant |
|---|---|
| 170 | Another column determines them, or does but for a few rows |
| 60 | The value is NULL, or one usual value |
| 60 | They follow the order of the file |
| 40 | Ids with a Zipf distribution |
| 35 | Skewed amounts |
| 12 | The pivot, of which a task has few values |
| 260, for a pivot that is a header column | The adjacent lines of an order reach the same slice |

A byte costs 5.6 ns at the margin and 9 ns on average in the operating system of 200 machines, and about 2 ns in Java. A saturated link of 110 MB/s costs 36 ns of a machine's four cores.

## Options

| Option | Result |
|---|---|
| Lookup tables from the verified rules, on every reducer | Not built. The customers of 4 billion rows need 800 MB and a cache miss a row, and one bad row breaks the rule |
| Tables of the frequent values, from the driver's sample | Not built. By an estimate, 10% fewer bytes than self-contained pages of 2,500 records, for a model that 200 workers must fetch and keep in step |
| Encode each row once, in the holder's copy | Not built. It saves the holder's half of the time, and loses the differences and the repeated headers |
| A flag for each column | About 30 bits of flags a record |
| Rows that are unique on the pivot are not sent | At full size, even a timestamp has 30 rows a value |
| **One dictionary for a tuple of fields, within the page** | Built. It covers determined, sparse and repeated columns and the pivot without knowing which is which, and needs no verified rule. A tuple has at most 64 bits, so it is its own hash key, and its parts are one `Long.compress` |

## Measurements

The model generates the pages of one of 200 holders of 4 billion rows, for the 26 most selective columns as pivots. Text has dictionary codes of up to 32 bits. Times are thread CPU time on a loaded machine, and vary by 20%.

| Seed | Whole | Partial | Compressed | Compress, decompress | Plan |
|---|---|---|---|---|---|
| 9101 | 102 B | 71.8 B | 41.3 B | 180 ns, 135 ns | 25 ms |
| 9102 | 97 B | 66.9 B | 36.7 B | 175 ns, 130 ns | 19 ms |
| 9103 | 101 B | 69.6 B | 39.1 B | 210 ns, 150 ns | 21 ms |

That is **about 10 ns for each saved byte, not well under it**. On busy cores it neither gains nor loses, and on a saturated link it gains threefold. Between processes of one machine it is a loss of 7 to 11% of the search's CPU time, with its plans and its compilation; [partial-records](partial-records.md#measurements) has whole jobs.
On 32 machines it saved 930 B a row, of 2,190.

| Change, on seed 9101 | Bytes | Time of both ends |
|---|---|---|
| First version: strided reads of the records, dictionaries for a whole page, one run of codes | 37.8 | 600 ns |
| Word-major batches, shared arrays, three runs of codes that are read side by side | 38.0 | 455 ns |
| A number must save 3 bits and a dictionary 5, instead of 2 and 3; contiguous fields by vectorized shifts | 39.8 | 310 ns, on a quieter machine |
| 4 and 7 bits; 7 and 14 bits (against 38.0 and 455) | 40.4; 43.7 | 405 ns; 350 ns |
| Prefix codes from a sample of 256 numbers | 0.3% more | Compression 1.32 times decompression, instead of 1.42 |
| Records in the order of the runs, not sorted by row | 1.2 more | Kept, since a sort is fast only on x86 |
| Pages of 500; 8,000 records, instead of 2,500 | 11% more; 5% less | 25% more; 10% less |
| A plan from 1,024 records instead of 4,096 | 0.7 to 1.7% more | The plan takes 21 ms instead of 70 |

We had guessed 3 ns for a coded value. It takes about 8, and a dictionary 9 more: the loops have no unpredictable branch, and are bound by their 20 instructions. A record has about 18 coded values.

Two widths and a bitmap in place of the prefix codes would, by instruction counts, take about 30 ns less for 2.5 B more. That was not built. Neither was decompression straight into the partitions, which would save about 30 ns.
