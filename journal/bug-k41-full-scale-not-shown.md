# K41, K30: the full scale has not been shown on realistic data

**Found by** a review of the promises against the published figures.

The run of 4 billion rows used release 0.2.0 and a planted table. The largest realistic run has 640 million rows, and no enumeration has finished on 200 million agree sets.

**Open.** It takes about 200 machines, which were not available, and no test on one machine can stand in for it. The README says so.
