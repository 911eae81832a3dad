package dev.keymine.benchmark;

import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells what some agree sets refute. It shares no code with the kernel, whose results it checks.
 */
final class CoverIndex {
  private final Set<ColumnSet> newSets = new HashSet<>();

  /** By column, one bit for each set that has it. */
  private final long[][] columnBitmaps;

  private final int setCount;

  /** Both arguments are word-major. */
  CoverIndex(long[][] foundSets, long[][] knownSets) {
    int foundCount = foundSets[0].length;
    setCount = foundCount + knownSets[0].length;
    columnBitmaps = new long[foundSets.length * Long.SIZE][Math.ceilDiv(setCount, Long.SIZE)];
    for (int i = 0; i < setCount; i++) {
      ColumnSet set =
          i < foundCount ? ColumnSet.read(foundSets, i) : ColumnSet.read(knownSets, i - foundCount);
      if (i < foundCount) {
        newSets.add(set);
      }
      for (int column : set.toArray()) {
        columnBitmaps[column][i / Long.SIZE] |= 1L << i;
      }
    }
  }

  /**
   * Returns one of {@code sets} that refutes more than this cover in {@code region}, which has no
   * level limit.
   */
  Optional<ColumnSet> findUncoveredSet(long[][] sets, PairRegion region) {
    ColumnSet lhsColumns = region.path().union(region.allowed());
    return IntStream.range(0, sets[0].length)
        .parallel()
        .mapToObj(i -> ColumnSet.read(sets, i))
        .filter(set -> !newSets.contains(set) && set.intersect(region.excluded()).isEmpty())
        .filter(set -> !refutesAll(set.intersect(lhsColumns).toArray(), region.rhs().minus(set)))
        .findAny();
  }

  private boolean refutesAll(int[] lhs, ColumnSet rhs) {
    ColumnSet open = rhs;
    for (int start = 0; start < setCount && !open.isEmpty(); start += Long.SIZE) {
      int word = start / Long.SIZE;
      long supersets = -1L >>> (Long.SIZE - Math.min(Long.SIZE, setCount - start));
      for (int i = lhs.length - 1; i >= 0 && supersets != 0; i--) {
        supersets &= columnBitmaps[lhs[i]][word];
      }
      if (supersets != 0) {
        for (int column : open.toArray()) {
          open = (supersets & ~columnBitmaps[column][word]) == 0 ? open : open.without(column);
        }
      }
    }
    return open.isEmpty();
  }
}
