# The bounded pass beside the pivots

## Problem

The bounded pass of a large table ran alone, before the first pivot. At 4 billion rows it took 183 s, of which only 105 s were its nine routes. The rest were serial steps with idle cores:
two pilots, nine listings of candidates on the driver, trials, the routes of heavy values and narrow checks. Its routes were the columns of the first nine pivots, which then sent the same rows again.
