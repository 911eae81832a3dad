# K51: a seed of `EnginePropertyTest` exceeded its timeout

**Found by** one loaded run, which recorded neither the seed nor a cause. What follows is one cause of such a timeout; whether it was that run's is unknown.

**Symptom.** The default seeds passed in 101 s on three processors. With 200 new seeds from 70000, seeds 70156 and 70160 of `matchesReferenceOnMoreThanSixtyFourColumns` exceeded 120 s.
Alone, 70156 took 21 s once and timed out twice, although its table has 141 rows, 127 columns and 69 items. With default thresholds it takes under 2 s. Seed 70160 takes 5 to 7 s alone, so
it was probably starved: a thread dump showed both carriers of the virtual threads in `SubtractionEnumerator`.

**Cause.** The seed draws `maxUnpackedSetCount` 16 and `sampleRowCount` 1. A packed cover is compacted only among the sets with the same highest member, and a sample of one row leaves
the columns nearly in table order. The cover then keeps 380 sets where 130 are maximal, and its enumeration needs over 2^26 visits of a set instead of under 2^18. Once a region exceeds its work limit it is
divided, and each part gets a new budget: one run had made 580 regions after 40 s. Restoring either threshold alone cut the enumeration from about 300 ms to 2 or 30 ms on three workers.

**Wrong guesses.** A small `maxRegionItemCount`: this seed has none. The column order alone: with an unpacked cover, the same order takes 3 ms.

**Effect.** By default a cover is packed from 524,288 sets, and the sample is large. No table is known to show this with default thresholds. The runs that ended were exact.

**Fix.** Before an enumeration, the driver compacts a packed cover across its groups, as it always did with an unpacked one. It does so for up to 2^22 sets, if they fit its memory unpacked. The property test's seeds and timeout
are unchanged, and the 200 seeds from 70000 now pass, in 129 s on two processors at a load average of about 100.

**Tests.** `EnumerationOrderTest` counts the work on that table's cover, and requires that the job of seed 70156 lists its result in one region. Without the fix, the class was stopped after 45 s; it now takes 9 s.

**Cost.** One more compaction on the driver for each listing of a cover of about 260,000 to 4.2 million sets. `natural` seed 2027 at 100,000 rows has such a cover. In three alternating runs on five shared cores, it took
59.2 CPU seconds (57.4 to 65.7), against 59.9 (59.8 to 60.4) at f08c3811, with equal checksums.

**Left.** A larger cover is still compacted only within its groups, which left 7% more sets on a `natural` table. No table is known on which that slows the enumeration.
