# K46: some readable CSV files are refused (open)

**Found by** an independent check of [the public files](csv-reader.md#public-files), which called about 29 of 225 refusals arguably needless. It kept no list of them.

**Tried.** The 64 original files of hypoparsr's test collection, with default options: 35 are read, and 29 refused. The verdicts are model-labelled, from the message and, for the last three kinds, the lines near the fault.

| Refusal | Files | Verdict |
|---|---|---|
| The header is not UTF-8 | 11 | Its bytes fit several character sets |
| The last row resembles totals | 5 | Either data or not |
| An empty row | 4 | Either padding or NULLs |
| A row with too few fields | 3 | Notes below the table, or a row that may be truncated |
| A line could be a title or the header | 6 | Mostly headers of several rows, or blocks of metadata. At least one has a single plausible reading: a title of two cells, empty rows, and then a clear header |

**Cause** of that one: a row with two values can be the header of a narrow table, and rows that resemble a table are never skipped silently.

**Why it stays.** Skipping everything above the fullest row once dropped a table of 45 rows without a message. A narrower rule is one more heuristic, which needs the whole corpus to judge. A refusal
gives no wrong answer, and names the `--skip-lines` that reads the file.

**Test.** `NeedlessRefusalTest`, an expected failure.
