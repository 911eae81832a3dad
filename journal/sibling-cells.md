# Sibling cells

## Problem

[At full size](time-at-full-size.md), the cells took 368 s on cores that computed for 27% of the time. The driver's cores were full: it planned each of 187 cells, and selected each of 364 feeds, from the whole cover.
