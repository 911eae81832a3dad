package dev.keymine.lattice;

import java.util.ArrayList;
import java.util.List;

/**
 * The left-hand sides that contain {@code required}, otherwise only members of {@code allowed}, and
 * at most {@code maxSize} columns.
 */
public record Region(ColumnSet required, ColumnSet allowed, int maxSize) {
  /**
   * Partitions the region by the highest further column. Every subset of a left-hand side is in the
   * same part or an earlier one, so the supersets of a refuted candidate never reopen a finished
   * part.
   */
  public List<Region> splitRegion() {
    List<Region> parts = new ArrayList<>();
    parts.add(new Region(required, allowed.retainBelow(0), maxSize));
    if (required.size() < maxSize) {
      for (int bit : allowed.toArray()) {
        parts.add(new Region(required.with(bit), allowed.retainBelow(bit), maxSize));
      }
    }
    return parts;
  }

  /**
   * Splits the region in two, in the same order of subsets, by the column that divides {@code
   * candidates} most evenly. The region must be splittable.
   */
  public List<Region> bisectRegion(ItemBlock candidates) {
    int bestBit = 0;
    long bestImbalance = Long.MAX_VALUE;
    for (int bit : allowed.toArray()) {
      long count = 0;
      for (long word : candidates.lhs()[bit >>> 6]) {
        count += word >>> bit & 1;
      }
      long imbalance = count == 0 ? Long.MAX_VALUE : Math.abs(2 * count - candidates.size());
      if (imbalance <= bestImbalance) {
        bestBit = bit;
        bestImbalance = imbalance;
      }
    }
    ColumnSet rest = allowed.without(bestBit);
    return List.of(
        new Region(required, rest, maxSize), new Region(required.with(bestBit), rest, maxSize));
  }

  public boolean isSplittable() {
    return !allowed.isEmpty() && required.size() < maxSize;
  }
}
