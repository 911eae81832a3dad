# H21: listing the snapshots of a full state exhausts the leader's heap

**Found by** the measurements for [L4](bug-l4-unbounded-state.md): a restore ended with `OutOfMemoryError`, although the state was whole.

**Cause.** A JSON response took several copies of itself. `prune`, the way out of a full state, needs that list too.

**Fix.** A response above 1 MiB is formatted twice, for its length and then into the socket. That is its cost.

**Test.** `LargeResponseTest`.
