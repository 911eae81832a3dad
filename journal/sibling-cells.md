# Sibling cells

## Problem

[At full size](time-at-full-size.md), the cells took 368 s on cores that computed for 27% of the time. The driver's cores were full: it planned each of 187 cells, and selected each of 364 feeds, from the whole cover.

## Question for 32 machines

Do partial records, compressed pages, the bounded pass beside the pivots and the merged cells work together, and what do they gain on the table of [the earlier run](exchange-on-32-machines.md)? Does that job survive a power loss, a destroyed machine and a cut link?
