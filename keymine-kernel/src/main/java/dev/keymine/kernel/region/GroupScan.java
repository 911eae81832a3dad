package dev.keymine.kernel.region;

import dev.keymine.kernel.region.GroupStack.Group;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/**
 * Compares the rows of a group with its first. That gives the group's constant columns, and its
 * <em>partners</em>: rows such that every pair that differs on an RHS has one of them. If the
 * right-hand sides rarely differ, those are few.
 */
final class GroupScan {
  /** More differing rows than this are not listed. */
  static final int MAX_LISTED_COUNT = 1024;

  /** If the group fits, the first word of the agree set of each row with the scan's first. */
  final Signatures signatures;

  /** The rows that were compared. */
  long rowCount;

  private final RowComparator comparator;
  private final SplittableRandom random = new SplittableRandom(1);
  private final SetBuffer pairs;

  /** The positions of the first rows that differ from the first row on an RHS. */
  private final int[] differingPositions = new int[MAX_LISTED_COUNT + PairFilter.BATCH_SIZE];

  private int differingCount;
  private long[] records = {};
  private int[] rows = {};
  private int start;
  private int end;

  GroupScan(RowComparator comparator, int maxScreenedSize) {
    this.comparator = comparator;
    signatures = new Signatures(maxScreenedSize);
    pairs = new SetBuffer(comparator.setWordCount + 1);
    pairs.reserveSets(PairFilter.BATCH_SIZE);
  }

  /** Scans {@code group}, to which the other methods then apply, and returns its constants. */
  ColumnSet scanGroup(long[] groupRecords, GroupStack stack, Group group, ColumnSet rhs) {
    records = groupRecords;
    rows = stack.rows;
    start = group.start();
    end = group.end();
    differingCount = 0;
    rowCount += group.getSize();
    signatures.size = group.getSize() <= signatures.capacity ? group.getSize() : 0;
    signatures.words[0] = -1;
    long[] constants = new long[comparator.setWordCount];
    Arrays.fill(constants, -1);
    for (int from = start + 1; from < end; from += pairs.size) {
      pairs.size = Math.min(PairFilter.BATCH_SIZE, end - from);
      listPairs(start, from, pairs.size, pairs.words[constants.length], 0);
      comparator.comparePairs(records, pairs);
      for (int w = 0; w < constants.length; w++) {
        constants[w] &= intersectWords(pairs.words[w], pairs.size);
      }
      if (signatures.size > 0) {
        System.arraycopy(pairs.words[0], 0, signatures.words, from - start, pairs.size);
      }
      if (differingCount < MAX_LISTED_COUNT) {
        addDifferingRows(from, rhs.words());
      }
    }
    return new ColumnSet(constants);
  }

  int getPartnerCount() {
    return differingCount < MAX_LISTED_COUNT ? differingCount : end - start - 1;
  }

  /** Makes the rows below the offset {@code newEnd} the partners, if they can be listed. */
  boolean trySelectNewPartners(int newEnd) {
    if (newEnd == 0) {
      return false;
    }
    differingCount = 0;
    for (int i = start; i < end && differingCount < MAX_LISTED_COUNT; i++) {
      if (rows[i] < newEnd) {
        differingPositions[differingCount++] = i;
      }
    }
    return differingCount < MAX_LISTED_COUNT;
  }

  /** Moves the partners to the start of the group. */
  void movePartners() {
    long[] words = signatures.words;
    for (int i = 0; getPartnerCount() < end - start - 1 && i < differingCount; i++) {
      int position = differingPositions[i];
      int row = rows[position];
      rows[position] = rows[start + i];
      rows[start + i] = row;
      if (signatures.size > 0) {
        long word = words[position - start];
        words[position - start] = words[i];
        words[i] = word;
      }
    }
  }

  /** Returns {@code count} compared random pairs with a partner, valid until the next call. */
  SetBuffer samplePairs(int count) {
    pairs.size = count;
    for (int i = 0; i < count; i++) {
      int first =
          differingCount < MAX_LISTED_COUNT
              ? differingPositions[random.nextInt(differingCount)]
              : random.nextInt(start, end);
      int second = random.nextInt(start, end - 1);
      listPairs(
          first, second < first ? second : second + 1, 1, pairs.words[comparator.setWordCount], i);
    }
    comparator.comparePairs(records, pairs);
    return pairs;
  }

  /**
   * Gives {@code consumer} the agree sets and rows of pairs that together differ on {@code rhs}.
   */
  void findViolations(ColumnSet rhs, ObjLongConsumer<long[]> consumer) {
    ColumnSet agreeSet = new ColumnSet(new long[comparator.setWordCount]);
    ColumnSet rest = rhs;
    for (int i = start + 1; !rest.isEmpty(); i++) {
      comparator.compareRows(records, rows[start], rows[i], agreeSet.words());
      if (!agreeSet.containsAll(rest)) {
        consumer.accept(agreeSet.words(), (long) rows[start] << 32 | rows[i]);
        rest = rest.intersect(agreeSet);
      }
    }
  }

  /** Writes the pairs of the row at {@code partner} and the {@code count} rows at {@code from}. */
  void listPairs(int partner, int from, int count, long[] target, int offset) {
    int[] source = rows;
    long first = (long) source[partner] << 32;
    for (int i = 0; i < count; i++) {
      target[offset + i] = first | source[from + i];
    }
  }

  private static long intersectWords(long[] words, int count) {
    long intersection = -1;
    for (int i = 0; i < count; i++) {
      intersection &= words[i];
    }
    return intersection;
  }

  private void addDifferingRows(int from, long[] rhs) {
    long[] firstWords = pairs.words[0];
    long firstRhs = rhs[0];
    int count = differingCount;
    for (int i = 0; i < pairs.size; i++) {
      differingPositions[count] = from + i;
      long missing = firstRhs & ~firstWords[i];
      for (int w = 1; w < rhs.length; w++) {
        missing |= rhs[w] & ~pairs.words[w][i];
      }
      count += (int) ((missing | -missing) >>> 63);
    }
    differingCount = count;
  }
}
