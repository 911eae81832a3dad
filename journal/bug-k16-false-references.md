# K16: `foreign-keys` reports false references

**Found by** the measurements in [joins.md](joins.md): on TPC-DS, 4 of 40 references are wrong.

**Open, and not tuned.** The months 1 to 12 cover the ids of 12 stores exactly as a reference would. Only the names differ, and a true reference often has another name too.

**What changed.** The inclusions and their counts are exact, and the verdict is not. The documentation and the exports said so. The summary of the command line, the web page and Python's
`references` did not, and now do.

**Test.** `HeuristicMissTest.doesNotTakeTwelveMonthsForTwelveStores`, which is expected to fail.
