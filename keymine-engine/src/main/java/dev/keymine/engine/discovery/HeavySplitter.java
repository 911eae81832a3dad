package dev.keymine.engine.discovery;

import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Splits a region whose route has heavy values into parts with one more required column. Each part
 * with candidates shuffles the heavy rows again, so the columns are a greedy hitting set of the
 * candidates, which prefers those that spread the rows.
 */
final class HeavySplitter {
  /** A column of this selectivity, in bits, leaves no value heavy. */
  private static final double SUFFICIENT_BITS = 8;

  /** Columns that are less selective would need too many splits to balance the load. */
  private static final double MIN_SPREADING_BITS = 0.5;

  private static final double MIN_BITS = 0.01;

  private final Region region;
  private final int[] bits;

  /** By index into {@link #bits}, the selectivity in bits within the heavy values. */
  private final double[] gains;

  /** {@code region} must be splittable. */
  HeavySplitter(Region region, StreamFactory streams, RowSample heavyRows) {
    this.region = region;
    bits = region.allowed().toArray();
    gains = new double[bits.length];
    double routeBits =
        heavyRows.countValues(streams.getColumnIndexes(region.required())).getSelectivityBits();
    for (int i = 0; i < bits.length; i++) {
      int[] columnIndexes = streams.getColumnIndexes(region.required().with(bits[i]));
      double gain = heavyRows.countValues(columnIndexes).getSelectivityBits() - routeBits;
      gains[i] = Math.clamp(gain, MIN_BITS, SUFFICIENT_BITS);
    }
  }

  boolean canSpreadRows() {
    return Arrays.stream(gains).anyMatch(gain -> gain >= MIN_SPREADING_BITS);
  }

  /** Partitions the region. Every subset of an LHS is in the same part or an earlier one. */
  List<Region> splitRegion(Candidates enumeration) {
    if (enumeration.overflowed() || !canSpreadRows()) {
      return region.splitRegion();
    }
    ItemBlock candidates = enumeration.items();
    List<Region> parts = new ArrayList<>();
    ColumnSet allowed = region.allowed();
    int[] remaining = IntStream.range(0, candidates.size()).toArray();
    for (int bit = chooseColumn(candidates, remaining);
        bit >= 0;
        bit = chooseColumn(candidates, remaining)) {
      allowed = allowed.without(bit);
      parts.addFirst(new Region(region.required().with(bit), allowed, region.maxSize()));
      remaining = selectCandidates(candidates, remaining, bit, 0);
    }

    // What is left has no candidates, unless the route itself is one.
    Region rest = new Region(region.required(), allowed, region.maxSize());
    parts.addAll(0, remaining.length > 0 || parts.isEmpty() ? rest.splitRegion() : List.of(rest));
    return parts;
  }

  /**
   * Returns the best column of the candidates {@code indexes}, or -1 if they have only the route.
   */
  private int chooseColumn(ItemBlock candidates, int[] indexes) {
    int best = -1;
    double bestScore = 0;
    for (int i = 0; i < bits.length; i++) {
      double score =
          Math.pow(gains[i], 3) * selectCandidates(candidates, indexes, bits[i], 1).length;
      if (score > 0 && score >= bestScore) {
        best = bits[i];
        bestScore = score;
      }
    }
    return best;
  }

  /** Returns those of {@code indexes} in whose LHS {@code bit} has the {@code expected} value. */
  private static int[] selectCandidates(
      ItemBlock candidates, int[] indexes, int bit, int expected) {
    long[] words = candidates.lhs()[bit >>> 6];
    return IntStream.of(indexes).filter(i -> (words[i] >>> bit & 1) == expected).toArray();
  }
}
