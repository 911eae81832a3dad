# A second source for billions of items

## Problem

A result of 640 million rows cannot be listed, and its stored checksum depends on the column order. `bin/check-items` needs a listing and CSV files, and one machine's disk.

## Options for checking sampled items

| Option | Outcome |
|---|---|
| One process for each shard, exchanging hashes | Not built: 50 items need about 500 checks, or 2.6 TB of 8-byte hashes |
| Witnesses of minimality from a `check` job | Not built: it needs the cluster and the table, and validity still needs an exchange |
| Each process computes all rows again, for some of the checks | Chosen. It computes only the columns of the check and their ancestors |

A check of minimality ends at its first witness. For 50 items of `natural` seed 2027 at 100,000 rows, the 449 such checks together read the table 151 times, so an item
takes four passes with its validity. A pass over 100 million rows took 15 to 21 s on four threads of a loaded machine, including the start.

The checksum is a polynomial with one variable for each column. Numbering the variables by the rank of the column's name makes it independent of the order,
and 180 million items took under 2 s.
