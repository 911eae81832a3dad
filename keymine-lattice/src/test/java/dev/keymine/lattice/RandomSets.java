package dev.keymine.lattice;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Draws sets over a few columns that are scattered over one to three words. */
public final class RandomSets {
  public static final Comparator<ColumnSet> NUMERIC_ORDER =
      (first, second) ->
          BitSet.valueOf(first.minus(second).words()).length()
              - BitSet.valueOf(second.minus(first).words()).length();

  public final SplittableRandom random;
  public final ColumnSet empty;
  public final int[] columns;

  public RandomSets(long seed, int columnCount) {
    random = new SplittableRandom(seed);
    int bitCount = random.nextInt(columnCount + 1, 3 * Long.SIZE + 1);
    empty = ColumnSet.empty(bitCount);
    columns = random.ints(1, bitCount).distinct().limit(columnCount).toArray();
  }

  public ColumnSet drawSet(double density) {
    return empty.with(Arrays.stream(columns).filter(_ -> random.nextDouble() < density).toArray());
  }

  public List<ColumnSet> drawDistinctSets(int maxCount, double density) {
    return Stream.generate(() -> drawSet(density)).limit(maxCount).distinct().toList();
  }

  /** Returns the key bit with no, some or all columns. */
  public ColumnSet drawRhs() {
    return drawSet(random.nextInt(4) / 2.0).with(ItemBlock.KEY_BIT);
  }

  public long[][] toArrays(List<ColumnSet> sets) {
    SetList list = new SetList(empty.words().length);
    sets.forEach(set -> list.add(set.words()));
    return list.toArrays();
  }

  /** Lists the unions of {@code required} with each subset of {@code allowed}. */
  public static List<ColumnSet> listExtensions(ColumnSet required, ColumnSet allowed) {
    List<ColumnSet> sets = new ArrayList<>(List.of(required));
    for (int bit : allowed.toArray()) {
      sets.addAll(sets.stream().map(set -> set.with(bit)).toList());
    }
    return sets;
  }
}
