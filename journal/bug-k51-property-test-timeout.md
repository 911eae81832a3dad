# K51: a seed of `EnginePropertyTest` can exceed its timeout (open)

**Found by** one loaded run, which recorded neither the seed nor a cause. What follows is one cause of such a timeout; whether it was that run's is unknown.

**Symptom.** The default seeds passed in 101 s on three processors. With 200 new seeds from 70000, seeds 70156 and 70160 of `matchesReferenceOnMoreThanSixtyFourColumns` exceeded 120 s.
Alone, 70156 took 21 s once and timed out twice, although its table has 141 rows, 127 columns and 69 items. With default thresholds it takes under 2 s. Seed 70160 takes 5 to 7 s alone, so
it was probably starved: a thread dump showed both carriers of the virtual threads in `SubtractionEnumerator`.

**Cause.** The seed draws `maxUnpackedSetCount` 16 and `sampleRowCount` 1. A packed cover is compacted only among the sets with the same highest member, and a sample of one row leaves
the columns nearly in table order. The cover then keeps 380 sets where 130 are maximal, and its enumeration needs over 2^26 visits of a set instead of under 2^18. Once a region exceeds its work limit it is
divided, and each part gets a new budget: one run had made 580 regions after 40 s. Restoring either threshold alone cut the enumeration from about 300 ms to 2 or 30 ms on three workers.

**Wrong guesses.** A small `maxRegionItemCount`: this seed has none. The column order alone: with an unpacked cover, the same order takes 3 ms.

**Effect.** By default a cover is packed from 524,288 sets, and the sample is large. No table is known to show this with default thresholds. The runs that ended were exact.

**Why it stays.** Compacting across highest members, or bounding the work of divided regions, changes the enumeration of the largest covers, and needs measurements on them. The test's seeds and timeout are unchanged.

**Test.** `EnumerationOrderTest` counts the work on that table: a compacted cover passes, and a packed one is an expected failure.
