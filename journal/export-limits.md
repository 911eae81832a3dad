# Exports that keep all keys, and state their limits

**Keys in a decomposition.** It enforced only the primary key, so the database accepted duplicates that `--format sql` refuses. A constraint cannot span two tables, so a key's columns now stay in the main table.
Keeping all of them was rejected: with `order_number` equivalent to `order_id`, the key `(order_number, line)` would keep a column of the order in every line. That column moves, and is `UNIQUE` in its table, which
implies the key together with `(order_id, line)`. If the keys cover all columns that could move, there is no decomposition.

**The default limit of `--max-error`.** On abalone, `--max-error 1` found 5 keys and was `complete`; all levels have 42. The job is now `partial` with the reason `max_lhs`, which every client already shows for an exact profile.
Removing the default of 3 was rejected without a measurement: this search goes level by level, and holds each level in the driver's memory.

**Broken rules.** A profile counts at most 12 dependencies that its sample proposes, one for each right-hand side. A larger limit would cost every profile time and still not give all, so the heading says that the list is a selection.
