package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.List;

/**
 * The agree sets that a round knows: those of its task, and those that were added, by it or from
 * other reducers. All but the newest are in a few {@link SortedSets} of decreasing size.
 * Thread-safe.
 */
final class SetIndex {
  /** What sorting costs for each set, in scanned sets. */
  private static final int SORT_COST = 128;

  /** Fewer sets are always scanned. */
  private static final int MIN_SORTED_COUNT = 256;

  /** A part is merged with the next, unless it is this many times as large. */
  private static final int PART_SIZE_RATIO = 3;

  private final KernelSelector kernels;
  private final List<ColumnSet> closures;

  /** Nearly all sets contain these columns. */
  private final ColumnSet rootPath;

  private final int keyWord;
  private final long keyColumns;

  @GuardedBy("this")
  private final SetList addedSets;

  /** The unsorted added sets that selections have scanned since the last sort. */
  @GuardedBy("this")
  private long unsortedScanCount;

  private volatile Sorted sorted;

  /** The task's sets and the first {@code addedCount} added ones. */
  private record Sorted(List<SortedSets> parts, int addedCount) {}

  SetIndex(KernelSelector kernels, RoundTask task) {
    this.kernels = kernels;
    closures = task.closures();
    rootPath = task.region().path();
    ColumnSet allowed = task.region().allowed();
    int[] columns = allowed.toArray();
    keyWord = columns.length == 0 ? 0 : columns[Math.max(0, columns.length - 8)] / Long.SIZE;
    long topColumns = allowed.words()[keyWord];
    while (Long.bitCount(topColumns) > Integer.SIZE) {
      topColumns &= topColumns - 1;
    }
    keyColumns = topColumns;
    long[][] sets = task.agreeSets();
    addedSets = new SetList(sets.length);
    sorted =
        new Sorted(
            List.of(new SortedSets(new SetBuffer(sets, sets[0].length), keyWord, keyColumns)), 0);
  }

  synchronized void addSet(long[] agreeSet) {
    addedSets.add(agreeSet);
  }

  synchronized void addSets(long[][] agreeSets) {
    addedSets.addAll(agreeSets, agreeSets[0].length);
  }

  synchronized int countAddedSets() {
    return addedSets.size();
  }

  /**
   * Fills {@code target} with the sets that refute something in {@code region}, and returns the
   * cost in scanned sets.
   */
  long selectSets(PairRegion region, SetBuffer target) {
    Sorted current = sorted;
    SearchKernel kernel = kernels.getKernel();
    // A set that has a column has what that determines.
    ColumnSet tested = region.path().minus(rootPath);
    for (int column : tested.toArray()) {
      tested = tested.minus(closures.get(column).without(column));
    }
    int[] columns = tested.toArray();
    long cost = 0;
    target.size = 0;
    for (SortedSets part : current.parts) {
      if (columns.length == 0) {
        target.addRefuting(kernel, part.sets, 0, part.sets.size, region);
        cost += part.sets.size;
      } else {
        cost += part.selectSets(kernel, region, columns, target);
      }
    }
    return cost + selectUnsorted(current, region, target);
  }

  /** Scans the newest sets, and sorts them once such scans have cost as much. */
  private int selectUnsorted(Sorted current, PairRegion region, SetBuffer target) {
    SetBuffer all;
    boolean sorts;
    synchronized (this) {
      all = new SetBuffer(addedSets.getWords(), addedSets.size());
      int count = all.size - current.addedCount;
      unsortedScanCount += count;
      sorts = count >= MIN_SORTED_COUNT && unsortedScanCount > (long) SORT_COST * count;
      unsortedScanCount = sorts ? Long.MIN_VALUE : unsortedScanCount;
    }
    target.addRefuting(kernels.getKernel(), all, current.addedCount, all.size, region);
    if (sorts) {
      sorted = addPart(current, all);
      synchronized (this) {
        unsortedScanCount = 0;
      }
    }
    return all.size - current.addedCount;
  }

  private Sorted addPart(Sorted current, SetBuffer allAdded) {
    List<SortedSets> parts = new ArrayList<>(current.parts);
    SetBuffer merged = new SetBuffer(allAdded.words.length);
    merged.addAll(allAdded, current.addedCount);
    while (!parts.isEmpty() && parts.getLast().sets.size < (long) PART_SIZE_RATIO * merged.size) {
      merged.addAll(parts.removeLast().sets, 0);
    }
    parts.add(new SortedSets(merged, keyWord, keyColumns));
    return new Sorted(parts, allAdded.size);
  }
}
