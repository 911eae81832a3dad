package dev.keymine.kernel.region;

import dev.keymine.common.Compute;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.List;

/**
 * The pairs that a round on <em>partial</em> records has not cleared, compared on their whole
 * records. A partial record omits columns on which every pair of the region differs, so such a pair
 * has its true agree set in that round, and is listed if that refutes something new. A
 * <em>foreign</em> pair agrees on an omitted column, and can be listed although it is in another
 * region. The round prunes by no listed pair, so a foreign one hides no other.
 */
public final class OpenPairs {
  /** Listing, fetching and comparing a pair costs as much as sending this many bits. */
  private static final int BITS_PER_PAIR = 1024;

  private final RoundTask task;
  private final RowComparator comparator;
  private final SetList regionSets;
  private final Witnesses.Builder witnesses;
  private final List<ColumnSet> foreignSets = new ArrayList<>();

  private OpenPairs(KernelSelector kernels, RoundTask task) {
    this.task = task;
    comparator = new RowComparator(kernels, task, /* aligned= */ false);
    regionSets = new SetList(comparator.setWordCount);
    witnesses = new Witnesses.Builder(comparator.setWordCount);
  }

  /**
   * {@code records} are in the layout of {@code task}, two for each pair, and a word of padding.
   */
  public static OpenPairs comparePairs(KernelSelector kernels, RoundTask task, long[] records) {
    OpenPairs pairs = new OpenPairs(kernels, task);
    RecordLayout layout = task.layout();
    int[] digestFields = task.findDigestFields();
    long[] agreeSet = new long[pairs.comparator.setWordCount];

    for (int first = 0; first < records.length - 1; first += 2 * layout.getWordCount()) {
      int second = first + layout.getWordCount();
      pairs.comparator.compareRows(records, first, second, agreeSet);
      if (BranchPlanner.intersects(agreeSet, task.region().excluded().words())) {
        pairs.foreignSets.add(new ColumnSet(agreeSet.clone()));
        continue;
      }

      pairs.regionSets.add(agreeSet);
      if (digestFields != null) {
        pairs.witnesses.addWitness(
            agreeSet,
            Witnesses.computeDigest(layout, records, first, digestFields),
            Witnesses.computeDigest(layout, records, second, digestFields));
      }
    }
    return pairs;
  }

  public int countRegionPairs() {
    return regionSets.size();
  }

  public int countForeignPairs() {
    return foreignSets.size();
  }

  /** Returns the maximal agree sets of the region's pairs. */
  public PackedSets packSets(Compute compute) {
    return PackedSets.packSets(
        MaximalSetFilter.retainMaximal(regionSets.toArrays(), task.coverRhs(), compute), compute);
  }

  /** Returns the region's pairs, or none if the task has no digests. */
  public Witnesses getWitnesses() {
    return witnesses.build();
  }

  /**
   * Returns excluded columns that cost less in {@code rowCount} records than the foreign pairs that
   * they would have cleared.
   */
  public ColumnSet chooseNeededColumns(long rowCount) {
    ColumnSet candidates = task.region().excluded().intersect(task.sentColumns());
    ColumnSet needed = candidates.retainBelow(0);
    List<ColumnSet> rest = new ArrayList<>(foreignSets);

    while (true) {
      int best = -1;
      double bestGain = 0;
      for (int column : candidates.toArray()) {
        long pairCount = rest.stream().filter(set -> set.contains(column)).count();
        double gain =
            (double) BITS_PER_PAIR * pairCount - (double) comparator.getCodeBits(column) * rowCount;
        if (gain > bestGain) {
          best = column;
          bestGain = gain;
        }
      }
      if (best < 0) {
        return needed;
      }

      int chosen = best;
      needed = needed.with(chosen);
      rest.removeIf(set -> set.contains(chosen));
    }
  }
}
