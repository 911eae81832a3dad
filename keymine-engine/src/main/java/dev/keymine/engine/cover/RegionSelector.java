package dev.keymine.engine.cover;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.common.Hashes;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the packed agree sets that refute something in a region. Up to half of a cover does, but
 * most of those sets have few of the region's columns, and so refute little there. Any subset is
 * correct for a search or a plan, and a missing set costs only work.
 */
public final class RegionSelector {
  /** The thresholds come from at most this many blocks. */
  private static final int SAMPLE_BLOCK_COUNT = 512;

  /** Sets with equally many ranked columns are ordered by this many bits of a hash. */
  private static final int TIE_BITS = 6;

  private final ColumnSet pathSet;

  private final long[] path;
  private final long[] rhs;
  private final Compute compute;

  /** The columns that are neither in the path nor allowed, and their number. */
  private final long[] outside;

  private final int outsideCount;

  public RegionSelector(PairRegion region, Compute compute) {
    this.compute = compute;
    pathSet = region.path();
    outside = pathSet.union(region.allowed()).words();
    Arrays.setAll(outside, w -> ~outside[w]);
    outsideCount = new ColumnSet(outside).size();
    path = pathSet.words();
    rhs = region.rhs().words();
  }

  /** Returns all of {@code sets} that refute something in the region. */
  public PackedSets selectAll(PackedSets sets) {
    return selectBlocks(sets).selectSets((words, i) -> refutes(words, i, rhs), compute);
  }

  /**
   * Returns the sets that have only columns of the region; the largest, if over {@code maxCount}.
   */
  PackedSets selectOwn(PackedSets sets, ColumnSet columns, long maxCount) {
    return selectLargest(
        sets.selectBlocks(
            block -> block.first().isEmpty() || columns.contains(block.first().findHighestBit())),
        (words, i) -> SetList.countMissing(words, i, outside) == outsideCount,
        columns,
        maxCount);
  }

  /** Returns the largest of the other sets, which mostly come from earlier pivots. */
  PackedSets selectInherited(PackedSets sets, ColumnSet columns, long maxCount) {
    return selectLargest(
        sets,
        (words, i) -> SetList.countMissing(words, i, outside) < outsideCount,
        columns,
        maxCount);
  }

  /**
   * Returns at most about {@code maxCount} sets that {@code filter} accepts: for each right-hand
   * side, those that refute it and have the most members of {@code ranked}.
   */
  PackedSets selectLargest(
      PackedSets sets, PackedSets.Filter filter, ColumnSet ranked, long maxCount) {
    PackedSets candidates = selectBlocks(sets);
    if (candidates.countSets() <= maxCount) {
      return selectAll(candidates).selectSets(filter, compute);
    }
    long[] rankedWords = ranked.words();
    long[][] rhsByRank = chooseThresholds(candidates, filter, ranked, maxCount);
    return candidates.selectSets(
        (words, i) ->
            refutes(words, i, rhsByRank[computeRank(words, i, rankedWords)])
                && filter.acceptsSet(words, i),
        compute);
  }

  private PackedSets selectBlocks(PackedSets sets) {
    return sets.selectBlocks(block -> block.union().containsAll(pathSet));
  }

  private boolean refutes(long[][] sets, int index, long[] someRhs) {
    // Without a branch, which would be unpredictable.
    return ((SetList.countMissing(sets, index, path) - 1)
            & -SetList.countMissing(sets, index, someRhs))
        < 0;
  }

  /** The sets that lack the fewest of {@code ranked} have the lowest ranks. */
  private static int computeRank(long[][] sets, int index, long[] ranked) {
    return (SetList.countMissing(sets, index, ranked) << TIE_BITS)
        | (int) ((sets[0][index] * Hashes.MULTIPLIER) >>> -TIE_BITS);
  }

  /** Returns, by rank, the right-hand sides for which a set is selected. */
  private long[][] chooseThresholds(
      PackedSets candidates, PackedSets.Filter filter, ColumnSet ranked, long maxCount) {
    List<PackedSets.Block> blocks = new ArrayList<>();
    int stride = Math.ceilDiv(candidates.blocks().size(), SAMPLE_BLOCK_COUNT);
    for (int i = 0; i < candidates.blocks().size(); i += stride) {
      blocks.add(candidates.blocks().get(i));
    }
    PackedSets sampled = new PackedSets(rhs.length, blocks);
    double maxSampleCount = (double) maxCount * sampled.countSets() / candidates.countSets();
    long[][] sample = selectAll(sampled).selectSets(filter, compute).unpackSets(compute);
    long[] order = new long[sample[0].length];
    Arrays.setAll(order, i -> (long) computeRank(sample, i, ranked.words()) << Integer.SIZE | i);
    long[] sortedOrder = SetSorter.sortByHighBits(new SetList(new long[][] {order}), compute)[0];
    long[][] rhsByRank = new long[(ranked.size() + 1) << TIE_BITS][];
    double quota = maxSampleCount;
    while (applyQuota(sample, sortedOrder, (int) quota, rhsByRank) > maxSampleCount && quota >= 1) {
      Futures.throwIfInterrupted();
      quota /= 2;
    }
    return rhsByRank;
  }

  /**
   * Fills {@code rhsByRank} so that it selects about {@code quota} sets of {@code sample} for each
   * right-hand side, and returns how many that makes together.
   *
   * @param order the rank and the index of each set, ascending
   */
  private int applyQuota(long[][] sample, long[] order, int quota, long[][] rhsByRank) {
    int[] counts = new int[rhs.length * Long.SIZE];
    ColumnSet open = new ColumnSet(rhs);
    Arrays.fill(rhsByRank, rhs);
    int selectedCount = 0;
    for (int i = 0; i < order.length && !open.isEmpty(); i++) {
      int index = (int) order[i];
      selectedCount += Math.min(1, SetList.countMissing(sample, index, open.words()));
      for (int w = 0; w < rhs.length; w++) {
        for (long rest = open.words()[w] & ~sample[w][index]; rest != 0; rest &= rest - 1) {
          int bit = w * Long.SIZE + Long.numberOfTrailingZeros(rest);
          if (++counts[bit] > quota) {
            open = open.without(bit);
            Arrays.fill(
                rhsByRank, (int) (order[i] >>> Integer.SIZE) + 1, rhsByRank.length, open.words());
          }
        }
      }
    }
    return selectedCount;
  }
}
