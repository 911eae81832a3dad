package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.Arrays;

/**
 * The agree sets that a round knows: those of its task, and those that were added, by it or from
 * other reducers. They are sorted by their most selective allowed columns, so that a selection
 * skips most blocks. Thread-safe.
 */
final class SetIndex {
  private static final int BLOCK_SIZE = 64;

  /** What sorting costs for each set, in scanned sets. */
  private static final int SORT_COST = 64;

  private final KernelSelector kernels;
  private final int keyWord;
  private final long keyColumns;

  @GuardedBy("this")
  private final SetList addedSets;

  /** The unsorted added sets that selections have scanned since the last sort. */
  @GuardedBy("this")
  private long unsortedScanCount;

  private volatile Sorted sorted;

  /**
   * The task's sets and the first {@code addedCount} added ones.
   *
   * @param blockUnions the union of the key words of each block of sets
   * @param segmentUnions the union of each block of {@code blockUnions}
   */
  private record Sorted(SetBuffer sets, long[] blockUnions, long[] segmentUnions, int addedCount) {}

  SetIndex(KernelSelector kernels, long[][] sets, ColumnSet allowed) {
    this.kernels = kernels;
    int[] columns = allowed.toArray();
    keyWord = columns.length == 0 ? 0 : columns[Math.max(0, columns.length - 8)] / Long.SIZE;
    long topColumns = allowed.words()[keyWord];
    while (Long.bitCount(topColumns) > Integer.SIZE) {
      topColumns &= topColumns - 1;
    }
    keyColumns = topColumns;
    addedSets = new SetList(sets.length);
    sorted = sortSets(new SetBuffer(sets, sets[0].length), 0);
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
   * number of sets that it has scanned.
   */
  long selectSets(PairRegion region, SetBuffer target) {
    Sorted current = sorted;
    long path = region.path().words()[keyWord];
    long[] unions = current.blockUnions;
    long scannedCount = 0;
    target.size = 0;
    for (int segment = 0; segment < current.segmentUnions.length; segment++) {
      long blocks =
          (path & ~current.segmentUnions[segment]) == 0 ? matchBlocks(unions, segment, path) : 0;
      while (blocks != 0) {
        int first = Long.numberOfTrailingZeros(blocks);
        int count = Long.numberOfTrailingZeros(~(blocks >>> first));
        int start = (segment * BLOCK_SIZE + first) * BLOCK_SIZE;
        int end = Math.min(current.sets.size, start + count * BLOCK_SIZE);
        target.addRefuting(kernels.getKernel(), current.sets, start, end, region);
        scannedCount += end - start;
        blocks &= blocks + (1L << first);
      }
    }
    return scannedCount + selectUnsorted(current, region, target);
  }

  /** Returns a bit for each block of a segment whose union contains {@code path}. */
  private static long matchBlocks(long[] unions, int segment, long path) {
    long blocks = 0;
    for (int i = segment * BLOCK_SIZE, end = Math.min(unions.length, i + BLOCK_SIZE);
        i < end;
        i++) {
      long missing = path & ~unions[i];
      blocks |= (~(missing | -missing) >>> 63) << i;
    }
    return blocks;
  }

  /** Scans the newest sets, and sorts them in once such scans have cost as much. */
  private int selectUnsorted(Sorted current, PairRegion region, SetBuffer target) {
    SetBuffer all;
    boolean sorts;
    synchronized (this) {
      all = new SetBuffer(addedSets.getWords(), addedSets.size());
      unsortedScanCount += all.size - current.addedCount;
      sorts =
          unsortedScanCount
              > SORT_COST * ((long) current.sets.size + all.size - current.addedCount);
      unsortedScanCount = sorts ? Long.MIN_VALUE : unsortedScanCount;
    }
    target.addRefuting(kernels.getKernel(), all, current.addedCount, all.size, region);
    if (sorts) {
      SetBuffer merged = new SetBuffer(all.words.length);
      merged.reserveSets(current.sets.size + all.size - current.addedCount);
      merged.addAll(current.sets, 0);
      merged.addAll(all, current.addedCount);
      sorted = sortSets(merged, all.size);
      synchronized (this) {
        unsortedScanCount = 0;
      }
    }
    return all.size - current.addedCount;
  }

  private Sorted sortSets(SetBuffer sets, int includedCount) {
    long[] keys = new long[sets.size];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = Long.compress(sets.words[keyWord][i], keyColumns) << Integer.SIZE | i;
    }
    Arrays.sort(keys);
    long[][] words = new long[sets.words.length][];
    for (int w = words.length - 1; w >= 0; w--) {
      long[] source = sets.words[w];
      long[] target = w == 0 ? keys : new long[keys.length];
      for (int i = 0; i < keys.length; i++) {
        target[i] = source[(int) keys[i]];
      }
      words[w] = target;
    }
    long[] blockUnions = uniteBlocks(words[keyWord]);
    return new Sorted(
        new SetBuffer(words, sets.size), blockUnions, uniteBlocks(blockUnions), includedCount);
  }

  private static long[] uniteBlocks(long[] words) {
    long[] unions = new long[Math.ceilDiv(words.length, BLOCK_SIZE)];
    for (int i = 0; i < words.length; i++) {
      unions[i / BLOCK_SIZE] |= words[i];
    }
    return unions;
  }
}
