package dev.keymine.report.rank;

import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.DependencyJudge.Judged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The dependencies that chance does not explain, and those that only a few rows break. */
public final class RealDependencies {
  private static final int MAX_COUNT = 1000;

  /** A column that is constant in fewer rows may well be so by chance. */
  private static final int MIN_CONSTANT_ROW_COUNT = 100;

  /** With this many sampled pairs, a dependency that seems to hold fails on about 1% at most. */
  private static final int MIN_COMPARED_COUNT = 400;

  private final ResultReader reader;
  private final ProfileResult header;
  private final ChanceModel model;
  private final List<int[]> classes;

  /** {@code lhs} determines each column of {@code rhs}. */
  public record Dependency(List<String> lhs, List<String> rhs) {}

  public RealDependencies(ResultReader reader) {
    this.reader = reader;
    header = reader.getHeader();
    model = new ChanceModel(header.rowCount(), header.classStatistics());
    classes = KeyRanker.sortClasses(header);
  }

  /** Returns real dependencies that imply the other real ones, smallest LHS first. */
  public List<Dependency> findCover() {
    if (header.keysOnly()) {
      return List.of();
    }
    Map<List<String>, List<String>> rhsByLhs = new LinkedHashMap<>();
    BiConsumer<int[], int[]> addColumns =
        (lhs, rhs) ->
            rhsByLhs.computeIfAbsent(getNames(lhs), _ -> new ArrayList<>()).addAll(getNames(rhs));
    if (header.constantColumns().length > 0 && header.rowCount() >= MIN_CONSTANT_ROW_COUNT) {
      addColumns.accept(new int[0], header.constantColumns());
    }
    for (Judged item : removeImplied(new DependencyJudge(reader).listRealItems(MAX_COUNT))) {
      addColumns.accept(getRepresentatives(item.lhs()), getRepresentatives(item.rhs()));
    }
    for (int index = 1; index < classes.size(); index++) {
      int[] members = classes.get(index);
      if (members.length > 1
          && !model.isAccidental(model.estimateViolations(new int[] {index}, index), 1)) {
        int[] others = Arrays.copyOfRange(members, 1, members.length);
        addColumns.accept(getRepresentatives(index), others);
        for (int other : others) {
          if (!model.hasStatistics()
              || Identifiers.hasIdentifierFormat(
                  header.columns().get(other),
                  header.classStatistics().get(index).distinctCount())) {
            addColumns.accept(new int[] {other}, getRepresentatives(index));
          }
        }
      }
    }
    rhsByLhs
        .values()
        .forEach(rhs -> rhs.sort(Comparator.comparingInt(reader.getColumnNames()::indexOf)));
    return rhsByLhs.entrySet().stream()
        .map(entry -> new Dependency(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the top-ranked left-hand sides that are real, each with all its real columns. */
  public List<Dependency> findTopGroups(int count) {
    List<Dependency> groups = new ArrayList<>();
    for (DependencyRanker.Group group : DependencyRanker.findGroups(reader)) {
      if (!group.isAccidental() && groups.size() < count) {
        List<String> lhs = getNames(getRepresentatives(group.statistics().classIndexes()));
        int[] rhs =
            Arrays.stream(group.realClasses())
                .flatMap(index -> Arrays.stream(classes.get(index)))
                .toArray();
        groups.add(
            new Dependency(
                lhs, getNames(rhs).stream().filter(name -> !lhs.contains(name)).toList()));
      }
    }
    return groups;
  }

  /**
   * Returns single columns that determine another in the sample, by more than chance, and do not in
   * the table. Of several determinants of a column, only the coarsest is returned.
   */
  List<ResultItem> findBrokenDependencies(List<DependencyRanker.Group> groups, int count) {
    if (!model.hasStatistics() || header.keysOnly() || header.checkedLevel() < 1) {
      return List.of();
    }
    BitSet[] determined = new BitSet[classes.size()];
    Arrays.setAll(determined, _ -> new BitSet());
    for (DependencyRanker.Group group : groups) {
      if (group.getLevel() == 1) {
        Arrays.stream(group.rhsClasses())
            .forEach(determined[group.statistics().classIndexes()[0]]::set);
      }
    }
    List<ResultItem> broken = new ArrayList<>();
    for (int rhs = 1; rhs < classes.size() && broken.size() < count; rhs++) {
      int best = -1;
      for (int lhs = 1; lhs < classes.size(); lhs++) {
        if (lhs != rhs
            && model.holdsOnSample(lhs, rhs)
            && isWellSampled(lhs, rhs)
            && (best < 0
                || getStatistics(lhs).distinctCount() < getStatistics(best).distinctCount())) {
          best = lhs;
        }
      }
      if (best >= 0 && !determined[best].get(rhs)) {
        broken.add(
            new ResultItem(
                ItemKind.FD.toString(),
                getNames(getRepresentatives(best)),
                getNames(getRepresentatives(rhs)).getFirst()));
      }
    }
    return broken;
  }

  /** A column with few sampled pairs would seem to determine every other one. */
  private boolean isWellSampled(int lhs, int rhs) {
    return !model.isAccidental(model.estimateViolations(new int[] {lhs}, rhs), 1)
        && getStatistics(rhs).agreeRate() < 0.9
        && getStatistics(lhs).comparedPairCount() >= MIN_COMPARED_COUNT;
  }

  private ClassStatistics getStatistics(int classIndex) {
    return header.classStatistics().get(classIndex);
  }

  /** Drops each item that follows from the remaining ones, the largest first. */
  private List<Judged> removeImplied(List<Judged> items) {
    ColumnSet empty = ColumnSet.empty(classes.size());
    List<Judged> kept = new ArrayList<>(items);
    List<Item> rules =
        new ArrayList<>(
            items.stream()
                .map(item -> new Item(empty.with(item.lhs()), empty.with(item.rhs())))
                .toList());
    for (int i = items.size() - 1; i >= 0; i--) {
      Item rule = rules.remove(i);
      if (Item.computeClosure(rule.lhs(), rules, empty).containsAll(rule.rhs())) {
        kept.remove(i);
      } else {
        rules.add(i, rule);
      }
    }
    return kept;
  }

  private int[] getRepresentatives(int... classIndexes) {
    return Arrays.stream(classIndexes).map(index -> classes.get(index)[0]).sorted().toArray();
  }

  private List<String> getNames(int[] columns) {
    return Names.getNames(reader.getColumnNames(), columns);
  }
}
