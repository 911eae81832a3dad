# Sibling cells

## Problem

[At full size](time-at-full-size.md), the cells took 368 s on cores that computed for 27% of the time. The driver's cores were full: it planned each of 187 cells, and selected each of 364 feeds, from the whole cover.

| Seconds after the start | Driver threads in a plan, or waiting for a selection | The workers' busy cores, of 4 |
|---|---|---|
| 690 to 870 | 2 to 20 in plans | 0.4 to 2.2 |
| 900 to 960 | 9 to 10 in selections | 1.7 to 2.0 |
| 990 to 1,050 | 4 to 9 in plans | 0.5 to 0.7 |

The first guess was that single large groups made this tail, as they had on 32 machines. They did not: the 74 stages with large tasks had 7,000 task-seconds, and the 290 with small tasks 62,000.
One pivot had 35 cells in blocks and 149 stages that differed only in the value and in one of three branches. Each such stage scanned the whole table, and each of its 10 MB tasks sent 200 pulls.

## Decisions

1. **A region cover.** At a region's first cell, the driver selects the sets that contain its path, and workers keep those that are maximal within its columns. All plans and feeds of its cells and their branches read only those, and the sets that were added since.
2. **One scan for up to 128 cells**, which returns examples by value.
3. **One split for cells with the same region and branches.** Their filter has all their values, and the route still has the cell's columns, so no pair of two cells meets.

| Not chosen | Why |
|---|---|
| One split for all cells of a scan, by one order of the columns | A column that is nearly constant in one cell would keep that cell's rows together, which is the blowup of H28. Equal branches rule that out |
| Blocks of several cells in one stage | Each has its own usual codes and its own design. They were 62 of the 364 stages |
| Starting the last pivots first, to hide their serial steps | They would lack the sets of the earlier pivots, which removed 6 of the 25 pivots in this run |
| Moving branches of a large group to idle workers | The trace does not ask for it yet |

## Measured

`natural` tables of a million rows on two workers, with the limit of a task forced to 16,000 rows and the cover packed from 131,072 sets. Single runs, side by side on a loaded machine, with equal checksums.
The cells give the search's CPU seconds; the seconds of selections; the wide shuffles.

| Build | Seed 9102 | Seed 9104 |
|---|---|---|
| Before | 242; 23; 214 | 396; 98; 173 |
| Region covers | 206; 10; 206 | 325; 60; 172 |
| And shared scans and splits | 205; 9; 187 | 328; 75; 146 |

Region covers saved 15 and 18% of the CPU time. Sharing merged only 16 and 13 cells there, since most went in blocks, and gained no CPU time: two holders make scans and pulls cheap.
At full size, 138 of 187 cells were split. Neither change has run at that size.

## Question for 32 machines

Do partial records, compressed pages, the bounded pass beside the pivots and the merged cells work together, and what do they gain on the table of [the earlier run](exchange-on-32-machines.md)? Does that job survive a power loss, a destroyed machine and a cut link?

[The answer](exchange-on-32-machines.md#with-partial-records-and-compression) is yes to both, but that table has only four cells.
