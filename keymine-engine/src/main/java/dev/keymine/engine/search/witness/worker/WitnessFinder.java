package dev.keymine.engine.search.witness.worker;

import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Extends the LHS of a violated candidate for as long as it stays violated, on one thread at a
 * time. Rows are grouped by hashes alone. A collision can only give a weaker witness, since the
 * agree set is computed from the codes.
 */
final class WitnessFinder {
  /** The buffers below, with at most three slots for each row. */
  static final int BYTES_PER_ROW = 37;

  /** An agree set with this many violating rows, and none for any superset, is no accident. */
  private static final int MIN_CONCLUSIVE_ROW_COUNT = 24;

  /** The pairs that are as close as a witness are looked for if it differs in this many columns. */
  private static final int MAX_CLOSE_DIFFERENCE_COUNT = 3;

  /** They are looked for among this many rows for each column. */
  private static final int SCANNED_ROWS_PER_COLUMN = 64;

  private final LocalRows table;

  /** The rows of the groups that violate {@code lhs -> rhsBit}, in ascending order. */
  private final int[] rows;

  private int rowCount;
  private final long[] lhsHashes;
  private final long[] extendedHashes;
  private final int[] slots;
  private final int[] firstIndexes;

  /** By the index of the first row of a group. */
  private final boolean[] violated;

  private ColumnSet lhs;
  private int rhsBit;
  private int firstWitnessRow;
  private int secondWitnessRow;

  /**
   * A maximal agree set, and those of equally close pairs. It is {@code conclusive} if more rows
   * would hardly give a superset.
   */
  record Witness(ColumnSet agreeSet, Set<ColumnSet> closeSets, boolean conclusive) {}

  WitnessFinder(LocalRows table) {
    this.table = table;
    lhs = table.columns;
    int capacity = table.distinctRows.length;
    rows = new int[capacity];
    lhsHashes = new long[capacity];
    extendedHashes = new long[capacity];
    slots = new int[HashGrouper.getSlotCount(capacity)];
    firstIndexes = new int[capacity];
    violated = new boolean[capacity];
  }

  /**
   * Returns a witness against {@code query}, or null if the rows satisfy it.
   *
   * @param previous the witness from a prefix of the rows, or null. Starting from it leaves few
   *     rows after the first pass.
   */
  @Nullable Witness findWitness(FindWitnesses.Query query, @Nullable Witness previous) {
    rhsBit = query.rhsBit();
    boolean found =
        previous == null
            ? selectViolatingRows(query.lhs())
            : selectViolatingRows(query.allowed()) || selectViolatingRows(previous.agreeSet);
    if (!found) {
      return previous;
    }
    extendLhs(query.allowed().minus(lhs));
    ColumnSet agreeSet = table.computeAgreeSet(firstWitnessRow, secondWitnessRow);
    return new Witness(
        agreeSet,
        findCloseSets(agreeSet),
        rowCount >= MIN_CONCLUSIVE_ROW_COUNT || lhs.containsAll(query.allowed()));
  }

  /**
   * Returns {@code agreeSet}, and the agree sets of a witness row with others that are as close to
   * it. A one-hot variable has one for each pair of its columns, which would each take a query.
   */
  private Set<ColumnSet> findCloseSets(ColumnSet agreeSet) {
    Set<ColumnSet> sets = new LinkedHashSet<>(List.of(agreeSet));
    int columnCount = table.columns.size();
    int differenceCount = columnCount - agreeSet.size();
    if (differenceCount <= MAX_CLOSE_DIFFERENCE_COUNT
        && !agreeSet.with(rhsBit).containsAll(table.columns)) {
      for (int row : new int[] {firstWitnessRow, secondWitnessRow}) {
        int[] closeRows =
            table.listCloseRows(
                row, rhsBit, differenceCount, SCANNED_ROWS_PER_COLUMN * columnCount);
        for (int i = 0; i < Math.min(closeRows.length, columnCount); i++) {
          sets.add(table.computeAgreeSet(row, closeRows[i]));
        }
      }
    }
    return sets;
  }

  /** Starts from all rows, and returns whether any of them violate {@code columns -> rhsBit}. */
  private boolean selectViolatingRows(ColumnSet columns) {
    lhs = columns;
    rowCount = rows.length;
    System.arraycopy(table.distinctRows, 0, rows, 0, rowCount);
    table.computeHashes(lhs, rows, rowCount, extendedHashes);
    return retainViolatingRows();
  }

  /**
   * Adds each of {@code columns} that leaves the LHS violated, the least selective first. Most of
   * them do, so they are tried together and halved on failure.
   */
  private void extendLhs(ColumnSet columns) {
    ColumnSet extended = lhs.union(columns);
    if (columns.size() < table.columns.size() - extended.size()) {
      System.arraycopy(lhsHashes, 0, extendedHashes, 0, rowCount);
      table.addHashes(columns, 1, rows, rowCount, extendedHashes);
    } else {
      table.computeHashes(extended, rows, rowCount, extendedHashes);
    }
    if (retainViolatingRows()) {
      lhs = extended;
    } else if (columns.size() > 1) {
      ColumnSet lowerHalf = columns.retainBelow(columns.toArray()[columns.size() / 2]);
      extendLhs(lowerHalf);
      extendLhs(columns.minus(lowerHalf));
    }
  }

  /**
   * Groups the rows by {@link #extendedHashes}, and keeps the groups in which the RHS varies. If
   * there is none, it keeps all rows and returns false.
   */
  private boolean retainViolatingRows() {
    table.countGroupedRows(rowCount);
    HashGrouper.findFirstIndexes(extendedHashes, rowCount, slots, firstIndexes);
    if (!markViolatedGroups()) {
      return false;
    }
    int keptCount = 0;
    for (int i = 0; i < rowCount; i++) {
      rows[keptCount] = rows[i];
      lhsHashes[keptCount] = extendedHashes[i];
      keptCount += violated[firstIndexes[i]] ? 1 : 0;
    }
    rowCount = keptCount;
    return true;
  }

  private boolean markViolatedGroups() {
    Arrays.fill(violated, 0, rowCount, false);
    boolean anyViolated = false;
    for (int i = 0; i < rowCount; i++) {
      int first = firstIndexes[i];
      if (first != i && !violated[first] && !table.areEqual(rhsBit, rows[first], rows[i])) {
        violated[first] = true;
        anyViolated = true;
        firstWitnessRow = rows[first];
        secondWitnessRow = rows[i];
      }
    }
    return anyViolated;
  }
}
