package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.GroupStack.Group;
import dev.keymine.lattice.ColumnSet;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/**
 * Finds the constant columns of a group, and its <em>partners</em>: rows such that every pair that
 * differs on an RHS has one of them. If the right-hand sides rarely differ, those are few.
 */
final class GroupScan {
  /** Partners are few if the group has this many times as many rows. */
  static final int ROWS_PER_PARTNER = 8;

  /** Fewer differing rows than this are always listed, and more only if they are few. */
  static final int MIN_LIST_LIMIT = 1024;

  private static final int MAX_LIST_LIMIT = 8192;

  /** All rows of a smaller group are partners, since finding fewer costs more than it saves. */
  private static final int MIN_COMPARED_SIZE = 24;

  /** All rows are partners if over three quarters of this many rows in the middle differ. */
  private static final int TRIAL_ROW_COUNT = 16;

  /** A group of this size tries up to {@link #MAX_TRIAL_COUNT} rows as its first. */
  private static final int MIN_RETRIED_SIZE = 96;

  private static final int MAX_TRIAL_COUNT = 3;

  /** The rows that were scanned. */
  long rowCount;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SetBuffer pairs;
  private final long[] differences;

  /** The positions of the first rows that differ from the first row on an RHS. */
  private int[] differingPositions = {};

  private int differingCount;

  /** The {@link #differingCount} from which all rows are partners. */
  private int listLimit;

  /** The end of the rows that have been compared with the first. */
  private int comparedEnd;

  private RecordArray records;
  private int[] rows = {};
  private int start;
  private int end;

  GroupScan(RowComparator alignedComparator) {
    records = new RecordArray(new long[0], alignedComparator, null);
    differences = new long[alignedComparator.recordWordCount + 2];
    pairs = new SetBuffer(alignedComparator.setWordCount + 1);
    pairs.reserveSets(PairFilter.BATCH_SIZE);
  }

  /** Scans {@code group}, to which the other methods then apply, and returns its constants. */
  ColumnSet scanGroup(RecordArray groupRecords, GroupStack stack, Group group) {
    records = groupRecords;
    rows = stack.rows;
    start = group.start();
    end = group.end();
    listLimit = Math.clamp(group.getSize() / ROWS_PER_PARTNER, MIN_LIST_LIMIT, MAX_LIST_LIMIT);
    if (differingPositions.length < listLimit + PairFilter.BATCH_SIZE) {
      differingPositions =
          new int[Integer.highestOneBit(2 * listLimit - 1) + PairFilter.BATCH_SIZE];
    }
    differingCount = listLimit;
    comparedEnd = start + 1;
    rowCount += group.getSize();
    return records.comparator.findConstants(records.words, rows, start, end, differences);
  }

  boolean hasSeveralCodes(int column) {
    RowComparator comparator = records.comparator;
    return (RecordLayout.readBits(differences, 0, comparator.getOffset(column))
            & RecordLayout.createMask(comparator.getCodeBits(column)))
        != 0;
  }

  /**
   * Reduces the partners to the rows that differ from the first on {@code rhs}, if those are few.
   */
  void selectPartners(ColumnSet rhs) {
    if (end - start < MIN_COMPARED_SIZE || !records.comparator.canAgree(rhs)) {
      return;
    }
    int trialCount = end - start < MIN_RETRIED_SIZE ? 1 : MAX_TRIAL_COUNT;
    for (int trial = 0; trial < trialCount && differingCount == listLimit; trial++) {
      // The parent's partners are at one end, and any row may be among the few that differ.
      int position = start + (trial + 1) * ((end - start) / (trialCount + 1));
      int row = rows[position];
      rows[position] = rows[start];
      rows[start] = row;
      differingCount = isFirstRowUsual(rhs) ? 0 : listLimit;
    }
    comparedEnd = start + 1;
    while (comparedEnd < end && differingCount < listLimit) {
      addDifferingRows(PairFilter.BATCH_SIZE, rhs.words());
    }
  }

  /** Compares some rows with the first, and returns whether few enough of them differ. */
  private boolean isFirstRowUsual(ColumnSet rhs) {
    differingCount = 0;
    comparedEnd = (start + end - TRIAL_ROW_COUNT) / 2;
    addDifferingRows(TRIAL_ROW_COUNT, rhs.words());
    return differingCount <= TRIAL_ROW_COUNT * 3 / 4;
  }

  /** Continues with {@code group}, which starts with the partners and has some other rows. */
  void selectRows(GroupStack stack, Group group) {
    rows = stack.rows;
    start = group.start();
    end = group.end();
    for (int i = 0; i < differingCount; i++) {
      differingPositions[i] = start + i;
    }
  }

  int getSize() {
    return end - start;
  }

  int getPartnerCount() {
    return differingCount < listLimit ? differingCount : end - start - 1;
  }

  /** Makes the rows below the offset {@code newEnd} the partners, if they can be listed. */
  boolean trySelectNewPartners(int newEnd) {
    if (newEnd == 0) {
      return false;
    }
    differingCount = 0;
    for (int i = start; i < end && differingCount < listLimit; i++) {
      if (rows[i] < newEnd) {
        differingPositions[differingCount++] = i;
      }
    }
    return differingCount < listLimit;
  }

  /** Moves the partners to the start of the group. */
  void movePartners() {
    for (int i = 0; getPartnerCount() < end - start - 1 && i < differingCount; i++) {
      int position = differingPositions[i];
      int row = rows[position];
      rows[position] = rows[start + i];
      rows[start + i] = row;
      differingPositions[i] = start + i;
    }
  }

  /** Returns {@code count} compared random pairs with a partner, valid until the next call. */
  SetBuffer samplePairs(int count) {
    pairs.size = count;
    for (int i = 0; i < count; i++) {
      int first =
          differingCount < listLimit
              ? differingPositions[random.nextInt(differingCount)]
              : random.nextInt(start, end);
      int second = random.nextInt(start, end - 1);
      listPairs(
          first, second < first ? second : second + 1, 1, pairs.words[pairs.words.length - 1], i);
    }
    records.comparePairs(pairs, 0);
    return pairs;
  }

  /**
   * Gives {@code consumer} the agree sets and rows of pairs that together differ on {@code rhs}.
   */
  void findViolations(ColumnSet rhs, ObjLongConsumer<long[]> consumer) {
    ColumnSet agreeSet = new ColumnSet(new long[rhs.words().length]);
    ColumnSet rest = rhs;
    for (int i = start + 1; !rest.isEmpty(); i++) {
      records.comparator.compareRows(records.words, rows[start], rows[i], agreeSet.words());
      if (!agreeSet.containsAll(rest)) {
        consumer.accept(
            agreeSet.words(), records.findPartitionRows((long) rows[start] << 32 | rows[i]));
        rest = rest.intersect(agreeSet);
      }
    }
  }

  /** Writes the pairs of the row at {@code partner} and the {@code count} rows at {@code from}. */
  private void listPairs(int partner, int from, int count, long[] target, int offset) {
    int[] source = rows;
    long first = (long) source[partner] << 32;
    for (int i = 0; i < count; i++) {
      target[offset + i] = first | source[from + i];
    }
  }

  private void addDifferingRows(int maxCount, long[] rhs) {
    int from = comparedEnd;
    pairs.size = Math.min(maxCount, end - from);
    listPairs(start, from, pairs.size, pairs.words[pairs.words.length - 1], 0);
    records.comparePairs(pairs, 0);
    comparedEnd += pairs.size;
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
