package dev.keymine.engine.rule.discovery;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the repeats of some fetched groups were inserted as one batch. That they lie
 * together is not enough: sorting or partitioning a table also gathers the rows of entities.
 */
final class RepeatBatch {
  /** The fetched rows of a batch are at most this many times their mean distance apart. */
  private static final double MAX_GAP_RATIO = 2;

  /** If originals and repeats are mixed, a repeat follows at least half of the originals. */
  private static final double MAX_FOLLOWED_SHARE = 0.25;

  private final RowGroups groups;
  private final int[] groupIds;
  private final long[] positions;
  private final double maxGap;
  private final List<Integer> rowsInFileOrder;

  /** {@code violationCount} rows of the table repeat the key, of which {@code groups} has some. */
  RepeatBatch(GroupSample fetched, RowGroups groups, long violationCount) {
    this.groups = groups;
    groupIds = groups.numberGroups(fetched.rowCount());
    positions = fetched.positions();
    maxGap = MAX_GAP_RATIO * violationCount / Math.max(1, groups.countRepeats());
    rowsInFileOrder = sortRows(Comparator.comparingLong(row -> positions[row]));
  }

  /** Returns whether most repeats lie beside rows of other groups, as every batch's do. */
  boolean liesTogether() {
    int neighborCount = 0;
    for (int i = 1; i < rowsInFileOrder.size(); i++) {
      int previous = rowsInFileOrder.get(i - 1);
      int row = rowsInFileOrder.get(i);
      if (followsInFile(previous, row)) {
        neighborCount += groupIds[row] == groupIds[previous] ? -1 : 1;
      }
    }
    return isMajority(neighborCount);
  }

  /**
   * Returns whether the repeats have consecutive ids, and are not mixed with the originals.
   *
   * @param idTexts by row, the value of a counter, or null if it is unknown
   */
  boolean hasConsecutiveIds(List<@Nullable String> idTexts) {
    BigInteger[] ids = new BigInteger[idTexts.size()];
    for (int row : rowsInFileOrder) {
      String text = idTexts.get(row);
      if (text == null) {
        return false;
      }
      ids[row] = new BigInteger("0" + text.replaceAll("\\D", ""));
    }
    List<Integer> rows = sortRows(Comparator.comparing(row -> ids[row]));
    // A sequence may have an increment above 1.
    double increment =
        rows.stream()
            .map(row -> ids[row].subtract(ids[rows.getFirst()]))
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .doubleValue();
    int[] originals = findOriginals(rows);
    int consecutiveCount = 0;
    int followedCount = 0;
    for (int i = 1; i < rows.size(); i++) {
      int previous = rows.get(i - 1);
      int row = rows.get(i);
      if (originals[row] == row
          || ids[row].subtract(ids[previous]).doubleValue() > maxGap * increment) {
        continue;
      }
      if (originals[previous] == previous) {
        followedCount++;
      } else if (groupIds[row] != groupIds[previous]) {
        consecutiveCount++;
      }
    }
    return isMajority(consecutiveCount) && followedCount <= MAX_FOLLOWED_SHARE * groups.count();
  }

  /**
   * The test for random ids: runs of rows occur again in the same order, or one run repeats rows
   * that are scattered over the earlier part of its file.
   */
  boolean hasRepeatedRun() {
    int[] originals = findOriginals(rowsInFileOrder);
    int replayedCount = 0;
    int originalNeighborCount = 0;
    int runLength = 0;
    int maxRunLength = 0;
    for (int i = 1; i < rowsInFileOrder.size(); i++) {
      int previous = rowsInFileOrder.get(i - 1);
      int row = rowsInFileOrder.get(i);
      boolean follows = followsInFile(previous, row);
      boolean continuesRun = follows && originals[previous] != previous && originals[row] != row;
      if (continuesRun && followsInFile(originals[previous], originals[row])) {
        replayedCount++;
      } else if (follows && originals[row] == row) {
        originalNeighborCount++;
      }
      runLength =
          continuesRun && groupIds[row] != groupIds[previous] && isInSameFile(row, originals[row])
              ? runLength + 1
              : 0;
      maxRunLength = Math.max(maxRunLength, runLength);
    }
    return isMajority(replayedCount)
        || (isMajority(maxRunLength) && 2 * originalNeighborCount < groups.count());
  }

  private boolean followsInFile(int previous, int row) {
    return positions[row] > positions[previous] && positions[row] - positions[previous] <= maxGap;
  }

  private boolean isInSameFile(int first, int second) {
    return positions[first] >>> Integer.SIZE == positions[second] >>> Integer.SIZE;
  }

  private boolean isMajority(int repeatCount) {
    return 2 * repeatCount >= groups.countRepeats();
  }

  /** Returns by row the first row of its group in the order of {@code rows}. */
  private int[] findOriginals(List<Integer> rows) {
    int[] firstRows = new int[groups.count() + 1];
    rows.reversed().forEach(row -> firstRows[groupIds[row]] = row);
    return Arrays.stream(groupIds).map(group -> firstRows[group]).toArray();
  }

  private List<Integer> sortRows(Comparator<Integer> order) {
    return Arrays.stream(groups.rows(), 0, groups.getRowCount()).boxed().sorted(order).toList();
  }
}
