package dev.keymine.report.rank;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The top-ranked part of a result. A group of equivalent columns appears in dependencies as its
 * first column.
 *
 * @param columnCount the number of profiled columns
 * @param checkedLevel the highest fully checked level, or -1 for none
 * @param keys best first
 * @param equivalentColumns groups of columns that determine each other
 * @param dependencies by descending redundancy, the real ones first, with left-hand sides of over
 *     two columns last
 * @param nearlyUniqueColumns counted columns in which at most 1% of the rows repeat a value
 * @param brokenDependencies the few dependencies that the job has counted, if at most 1% of the
 *     rows break them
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
    List<DependencyGroup> dependencies,
    List<NearlyUniqueColumn> nearlyUniqueColumns,
    List<BrokenDependency> brokenDependencies) {

  /**
   * Few rows can break a dependency whose LHS seldom repeats, so its redundancy limits them too.
   */
  private static final double MAX_BROKEN_SHARE_OF_REDUNDANCY = 0.05;

  /** The largest {@code top} of a summary or an export. */
  public static final int MAX_TOP = 1000;

  static final int DEFAULT_KEY_COUNT = 5;
  public static final int DEFAULT_GROUP_COUNT = 12;

  /**
   * A minimal key.
   *
   * @param nullableColumns those of its columns that contain a NULL
   * @param averageBytes the sum of its columns' mean value lengths
   * @param expectedViolations the collisions that chance predicts; null for a single column, for an
   *     accidental key, and in a result without statistics
   * @param accidental whether chance explains that the key holds
   */
  public record Key(
      List<String> columns,
      List<String> nullableColumns,
      double averageBytes,
      @Nullable Long expectedViolations,
      boolean accidental) {}

  /** A column that would be a key without {@code duplicateRowCount} rows, which is exact. */
  public record NearlyUniqueColumn(String column, long duplicateRowCount) {}

  /** A {@link ResultItem} that would hold without {@code removalRowCount} rows, which is exact. */
  public record BrokenDependency(String kind, List<String> lhs, String rhs, long removalRowCount) {}

  /**
   * The columns that one LHS determines minimally. An LHS with both real and accidental
   * dependencies has two groups.
   *
   * @param rhs the columns that have no better determinant, or all if there is none such
   * @param otherRhs the remaining columns
   * @param redundancy the row count minus {@code distinctCount}
   * @param exact false if {@code distinctCount} and {@code redundancy} are rough estimates, which
   *     only rank the group
   * @param expectedViolations the violations that chance predicts; null in a result without
   *     statistics
   * @param accidental whether chance explains the dependencies of the group
   */
  public record DependencyGroup(
      List<String> lhs,
      List<String> rhs,
      List<String> otherRhs,
      long distinctCount,
      long redundancy,
      boolean exact,
      @Nullable Long expectedViolations,
      boolean accidental) {}

  /** Ranks a result. {@code top} limits the keys and the groups; 0 selects what fits a screen. */
  public static Summary create(ResultReader reader, int top) {
    checkTop(top);
    ProfileResult header = reader.getHeader();
    List<String> names = reader.getColumnNames();
    List<int[]> classes = new ClassMembers(header).classes;
    List<DependencyRanker.Group> groups = DependencyRanker.findGroups(reader);
    return new Summary(
        header.rowCount(),
        header.selectedColumns().length,
        reader.isComplete(),
        header.checkedLevel(),
        header.keysOnly(),
        header.nullsDistinct(),
        reader.getCounts().keyCount(),
        reader.getCounts().dependencyCount(),
        new KeyRanker(reader).findTopKeys(top == 0 ? DEFAULT_KEY_COUNT : top),
        Names.getNames(names, header.constantColumns()),
        classes.stream()
            .filter(columnClass -> columnClass.length > 1)
            .sorted(Comparator.comparingInt(columnClass -> columnClass[0]))
            .map(columnClass -> Names.getNames(names, columnClass))
            .toList(),
        DependencyRanker.selectTopGroups(groups, top == 0 ? DEFAULT_GROUP_COUNT : top).stream()
            .map(group -> describeGroup(reader, classes, group))
            .toList(),
        findNearlyUniqueColumns(reader, classes),
        findBrokenDependencies(reader, classes));
  }

  private static List<BrokenDependency> findBrokenDependencies(
      ResultReader reader, List<int[]> classes) {
    ProfileResult header = reader.getHeader();
    List<String> names = reader.getColumnNames();
    List<BrokenDependency> broken = new ArrayList<>();
    for (int lhs = 0; lhs < header.classStatistics().size(); lhs++) {
      ClassStatistics statistics = header.classStatistics().get(lhs);
      double maxRowCount =
          Math.min(
              ClassStatistics.MAX_BROKEN_SHARE * header.rowCount(),
              MAX_BROKEN_SHARE_OF_REDUNDANCY * (header.rowCount() - statistics.distinctCount()));
      for (ClassStatistics.RemovalCount count : statistics.removalCounts()) {
        if (count.rowCount() > 0
            && count.rowCount() <= maxRowCount
            && !isCoincidence(
                header.columns().get(classes.get(lhs)[0]),
                header.columns().get(classes.get(count.rhs())[0]))) {
          broken.add(
              new BrokenDependency(
                  ItemKind.FD.toString(),
                  List.of(names.get(classes.get(lhs)[0])),
                  names.get(classes.get(count.rhs())[0]),
                  count.rowCount()));
        }
      }
    }
    return broken.stream()
        .sorted(Comparator.comparingLong(BrokenDependency::removalRowCount))
        .toList();
  }

  /** Two entities may well share a balance or a name, so such rows need no repair. */
  private static boolean isCoincidence(ColumnStatistics lhs, ColumnStatistics rhs) {
    return Identifiers.hasIdentifierName(rhs)
        && Identifiers.classifyColumn(lhs).compareTo(Identifiers.Role.DESCRIPTION) >= 0;
  }

  private static List<NearlyUniqueColumn> findNearlyUniqueColumns(
      ResultReader reader, List<int[]> classes) {
    ProfileResult header = reader.getHeader();
    List<NearlyUniqueColumn> columns = new ArrayList<>();
    for (int index = 0; index < header.classStatistics().size(); index++) {
      ClassStatistics statistics = header.classStatistics().get(index);
      long duplicateCount = header.rowCount() - statistics.distinctCount();
      if (statistics.exact()
          && duplicateCount > 0
          && duplicateCount <= ClassStatistics.MAX_BROKEN_SHARE * header.rowCount()
          && !Identifiers.isMeasure(header.columns().get(classes.get(index)[0]))) {
        columns.add(
            new NearlyUniqueColumn(
                reader.getColumnNames().get(classes.get(index)[0]), duplicateCount));
      }
    }
    columns.sort(Comparator.comparingLong(NearlyUniqueColumn::duplicateRowCount));
    return columns;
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
        statistics.exact(),
        reader.getHeader().classStatistics().isEmpty()
            ? null
            : Long.valueOf(Math.round(group.expectedViolationCount())),
        group.isAccidental());
  }

  public static void checkTop(int top) {
    if (top < 0 || top > MAX_TOP) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "top must be 0 (the default) to " + MAX_TOP + ": " + top);
    }
  }
}
