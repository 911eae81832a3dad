package dev.keymine.lattice;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The minimal keys and dependencies of a table, with equivalent columns still merged.
 *
 * <p>The expanded result consists of: {@code -> c} for each constant column; {@code a -> b} for
 * each ordered pair of columns of one class; and, for each item, every choice of one column from
 * each class of its LHS, as a key if the key bit is set and as the LHS of every column of every
 * class of its RHS. With {@code keysOnly}, only the keys count. No expanded item occurs twice.
 *
 * @param columns every column of the table, selected or not
 * @param selectedColumns table indexes of the profiled columns, ascending
 * @param constantColumns table indexes, ascending; they are in no class
 * @param columnClasses for each bit of the items' sets, the table indexes of columns that determine
 *     each other, ascending; the class of {@link ItemBlock#KEY_BIT} is empty
 * @param items all with the same word count; an LHS occurs at most once over all blocks
 * @param checkedLevel levels 0 to this one are fully checked; -1 for none, and the number of
 *     selected columns for a complete result
 * @param lhsStatistics for the classes that are no keys, and for some other left-hand sides
 * @param rules null if the job did not count them, as none before release 0.5.0 did
 */
public record ProfileResult(
    List<ColumnStatistics> columns,
    long rowCount,
    int[] selectedColumns,
    boolean keysOnly,
    boolean nullsDistinct,
    int[] constantColumns,
    List<int[]> columnClasses,
    List<ItemBlock> items,
    int checkedLevel,
    List<LhsStatistics> lhsStatistics,
    @Nullable RealRules rules) {

  /** Creates a result without rules. */
  public ProfileResult(
      List<ColumnStatistics> columns,
      long rowCount,
      int[] selectedColumns,
      boolean keysOnly,
      boolean nullsDistinct,
      int[] constantColumns,
      List<int[]> columnClasses,
      List<ItemBlock> items,
      int checkedLevel,
      List<LhsStatistics> lhsStatistics) {
    this(
        columns,
        rowCount,
        selectedColumns,
        keysOnly,
        nullsDistinct,
        constantColumns,
        columnClasses,
        items,
        checkedLevel,
        lhsStatistics,
        null);
  }

  /** Returns a result of only {@code rules}. It is partial, since it lists no minimal item. */
  public static ProfileResult ofRules(
      List<ColumnStatistics> columns,
      long rowCount,
      int[] selectedColumns,
      boolean keysOnly,
      boolean nullsDistinct,
      RealRules rules) {
    return new ProfileResult(
        columns,
        rowCount,
        selectedColumns,
        keysOnly,
        nullsDistinct,
        new int[0],
        List.of(new int[0]),
        List.of(),
        Math.min(rules.searchedLevel(), selectedColumns.length - 1),
        List.of(),
        rules);
  }

  /** Returns whether this is a result of {@link #ofRules}, in which no column has a class. */
  public boolean hasOnlyRules() {
    return rules != null && constantColumns.length == 0 && columnClasses.size() == 1;
  }

  public ProfileResult withRules(RealRules newRules) {
    return new ProfileResult(
        columns,
        rowCount,
        selectedColumns,
        keysOnly,
        nullsDistinct,
        constantColumns,
        columnClasses,
        items,
        checkedLevel,
        lhsStatistics,
        newRules);
  }
}
