package dev.keymine.report.rank;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * The top-ranked part of a result. A group of equivalent columns appears in dependencies as its
 * first column.
 *
 * @param columnCount the number of profiled columns
 * @param checkedLevel the highest fully checked level, or -1 for none
 * @param keys best first
 * @param equivalentColumns groups of columns that determine each other
 * @param dependencies by descending redundancy, with left-hand sides of over two columns last
 */
public record Summary(
    long rowCount,
    int columnCount,
    boolean complete,
    int checkedLevel,
    boolean keysOnly,
    boolean nullsDistinct,
    long keyCount,
    long dependencyCount,
    List<Key> keys,
    List<String> constantColumns,
    List<List<String>> equivalentColumns,
    List<DependencyGroup> dependencies) {
  /** The largest {@code top} of a summary or an export. */
  public static final int MAX_TOP = 1000;

  static final int DEFAULT_KEY_COUNT = 5;
  public static final int DEFAULT_GROUP_COUNT = 12;

  /**
   * A minimal key.
   *
   * @param nullableColumns those of its columns that contain a NULL
   * @param averageBytes the sum of its columns' mean value lengths
   */
  public record Key(List<String> columns, List<String> nullableColumns, double averageBytes) {}

  /**
   * The columns that one LHS determines minimally.
   *
   * @param rhs the columns that have no better determinant, or all if there is none such
   * @param otherRhs the remaining columns
   * @param redundancy the row count minus {@code distinctCount}
   * @param exact false if {@code distinctCount} and {@code redundancy} are estimates
   */
  public record DependencyGroup(
      List<String> lhs,
      List<String> rhs,
      List<String> otherRhs,
      long distinctCount,
      long redundancy,
      boolean exact) {}

  /** Ranks a result. {@code top} limits the keys and the groups; 0 selects what fits a screen. */
  public static Summary create(ResultReader reader, int top) {
    checkTop(top);
    ProfileResult header = reader.getHeader();
    List<String> names = reader.getColumnNames();
    List<int[]> classes = KeyRanker.sortClasses(header);
    return new Summary(
        header.rowCount(),
        header.selectedColumns().length,
        reader.isComplete(),
        header.checkedLevel(),
        header.keysOnly(),
        header.nullsDistinct(),
        reader.getCounts().keyCount(),
        reader.getCounts().dependencyCount(),
        new KeyRanker(reader, _ -> true).findTopKeys(top == 0 ? DEFAULT_KEY_COUNT : top),
        Names.getNames(names, header.constantColumns()),
        classes.stream()
            .filter(columnClass -> columnClass.length > 1)
            .sorted(Comparator.comparingInt(columnClass -> columnClass[0]))
            .map(columnClass -> Names.getNames(names, columnClass))
            .toList(),
        DependencyRanker.findTopGroups(reader, top == 0 ? DEFAULT_GROUP_COUNT : top).stream()
            .map(group -> describeGroup(reader, classes, group))
            .toList());
  }

  private static DependencyGroup describeGroup(
      ResultReader reader, List<int[]> classes, DependencyRanker.Group group) {
    Function<int[], List<String>> getRepresentatives =
        classIndexes ->
            Names.getNames(
                reader.getColumnNames(),
                Arrays.stream(classIndexes).map(i -> classes.get(i)[0]).sorted().toArray());
    List<String> allRhs = getRepresentatives.apply(group.rhsClasses());
    List<String> rhs =
        group.directClasses().length == 0
            ? allRhs
            : getRepresentatives.apply(group.directClasses());
    LhsStatistics statistics = group.statistics();
    return new DependencyGroup(
        getRepresentatives.apply(statistics.classIndexes()),
        rhs,
        allRhs.stream().filter(name -> !rhs.contains(name)).toList(),
        statistics.distinctCount(),
        Math.max(0, reader.getHeader().rowCount() - statistics.distinctCount()),
        statistics.exact());
  }

  public static void checkTop(int top) {
    if (top < 0 || top > MAX_TOP) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "top must be 0 (the default) to " + MAX_TOP + ": " + top);
    }
  }
}
