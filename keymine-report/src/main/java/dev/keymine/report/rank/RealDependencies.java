package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.Expansion;
import dev.keymine.report.rank.DependencyJudge.Judged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** The dependencies that chance does not explain. */
public final class RealDependencies {
  /** A cover is computed from this many dependencies, most of which follow from others. */
  private static final int MAX_EXAMINED_COUNT = 50_000;

  /** With more dependencies, a contract could exceed its limit of column names. */
  private static final int MAX_COVER_COUNT = 2000;

  /** A column that is constant in fewer rows may well be so by chance. */
  private static final int MIN_CONSTANT_ROW_COUNT = 100;

  private final ResultReader reader;
  private final ProfileResult header;
  private final ClassMembers members;
  private final List<int[]> classes;

  /** {@code lhs} determines each column of {@code rhs}. */
  public record Dependency(List<String> lhs, List<String> rhs) {}

  /**
   * The real dependencies, smallest LHS first.
   *
   * @param enforced imply every real dependency but {@code inverted}
   * @param inverted those that {@link DependencyDirections} rejects, and {@code enforced} do not
   *     imply
   * @param truncated whether a limit has omitted further ones
   */
  public record Cover(List<Dependency> enforced, List<Dependency> inverted, boolean truncated) {}

  public RealDependencies(ResultReader reader) {
    this.reader = reader;
    header = reader.getHeader();
    members = new ClassMembers(header);
    classes = members.classes;
  }

  public Cover findCover() {
    if (header.keysOnly()) {
      return new Cover(List.of(), List.of(), false);
    }
    DependencyJudge judge = new DependencyJudge(reader);
    List<Judged> items = judge.listRealItems(MAX_EXAMINED_COUNT);
    DependencyDirections directions =
        new DependencyDirections(header, classes, toRules(removeImpliedByEarlier(items)));
    List<Judged> forwardItems = new ArrayList<>();
    List<Judged> invertedItems = new ArrayList<>();
    for (Judged item : items) {
      (directions.isInverted(item.lhs(), item.rhs()) ? invertedItems : forwardItems).add(item);
    }
    List<Judged> basis = removeImpliedByEarlier(forwardItems);
    List<Item> rules = toRules(basis);
    List<Judged> omitted =
        invertedItems.stream()
            .filter(item -> !isImplied(toRule(item), rules))
            .limit(MAX_COVER_COUNT)
            .toList();
    Map<List<String>, List<String>> inverted = new LinkedHashMap<>();
    omitted.forEach(item ->
        addColumns(inverted, getRepresentatives(item.lhs()), getRepresentatives(item.rhs())));
    return new Cover(
        expandItems(judge, removeImplied(basis)),
        listDependencies(inverted),
        items.size() == MAX_EXAMINED_COUNT
            || Math.max(basis.size(), omitted.size()) == MAX_COVER_COUNT);
  }

  /** Returns {@code items} by column, with the constant columns and the real equivalences. */
  private List<Dependency> expandItems(DependencyJudge judge, List<Judged> items) {
    Map<List<String>, List<String>> rhsByLhs = new LinkedHashMap<>();
    if (header.constantColumns().length > 0 && header.rowCount() >= MIN_CONSTANT_ROW_COUNT) {
      addColumns(rhsByLhs, new int[0], header.constantColumns());
    }
    IntPredicate hasRealEquivalence = index -> judge.isReal(new int[] {index}, index);
    // One column stands for its class only if the equivalence is enforced too.
    IntFunction<int[]> listColumns =
        index -> hasRealEquivalence.test(index) ? getRepresentatives(index) : classes.get(index);
    for (Judged item : items) {
      Expansion variants =
          new Expansion(
              Arrays.stream(item.lhs())
                  .mapToObj(listColumns)
                  .map(members::selectIdentifying)
                  .toList(),
              Expansion.createKeyRhs());
      for (long index = 0; index < variants.countItems(); index++) {
        addColumns(rhsByLhs, variants.getLhsColumns(index), listColumns.apply(item.rhs()));
      }
    }
    for (int index = 1; index < classes.size(); index++) {
      int[] others = Arrays.copyOfRange(classes.get(index), 1, classes.get(index).length);
      if (others.length > 0 && hasRealEquivalence.test(index)) {
        addColumns(rhsByLhs, getRepresentatives(index), others);
        for (int other : members.selectIdentifying(others)) {
          addColumns(rhsByLhs, new int[] {other}, getRepresentatives(index));
        }
      }
    }
    return listDependencies(rhsByLhs);
  }

  private void addColumns(Map<List<String>, List<String>> rhsByLhs, int[] lhs, int[] rhs) {
    rhsByLhs.computeIfAbsent(getNames(lhs), _ -> new ArrayList<>()).addAll(getNames(rhs));
  }

  private List<Dependency> listDependencies(Map<List<String>, List<String>> rhsByLhs) {
    Comparator<String> tableOrder = Comparator.comparingInt(reader.getColumnNames()::indexOf);
    return rhsByLhs.entrySet().stream()
        .map(entry ->
            new Dependency(entry.getKey(), entry.getValue().stream().sorted(tableOrder).toList()))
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

  /** Returns up to {@link #MAX_COVER_COUNT} items that do not follow from the preceding ones. */
  private List<Judged> removeImpliedByEarlier(List<Judged> items) {
    List<Judged> kept = new ArrayList<>();
    List<Item> rules = new ArrayList<>();
    for (int i = 0; i < items.size() && kept.size() < MAX_COVER_COUNT; i++) {
      Item rule = toRule(items.get(i));
      if (!isImplied(rule, rules)) {
        kept.add(items.get(i));
        rules.add(rule);
      }
    }
    return kept;
  }

  /**
   * Drops each item that follows from remaining ones of at most its size, the largest first. A
   * direct dependency thus stays, even if a formula implies it.
   */
  private List<Judged> removeImplied(List<Judged> items) {
    List<Judged> kept = new ArrayList<>(items);
    List<Item> rules = new ArrayList<>(toRules(items));
    for (int i = kept.size() - 1; i >= 0; i--) {
      Item rule = rules.remove(i);
      int size = rule.lhs().size();
      if (isImplied(rule, rules.stream().filter(other -> other.lhs().size() <= size).toList())) {
        kept.remove(i);
      } else {
        rules.add(i, rule);
      }
    }
    return kept;
  }

  private boolean isImplied(Item rule, List<Item> premises) {
    return Item.computeClosure(rule.lhs(), premises, ColumnSet.empty(classes.size()))
        .containsAll(rule.rhs());
  }

  private List<Item> toRules(List<Judged> items) {
    return items.stream().map(this::toRule).toList();
  }

  private Item toRule(Judged item) {
    ColumnSet empty = ColumnSet.empty(classes.size());
    return new Item(empty.with(item.lhs()), empty.with(item.rhs()));
  }

  private int[] getRepresentatives(int... classIndexes) {
    return Arrays.stream(classIndexes).map(index -> classes.get(index)[0]).sorted().toArray();
  }

  private List<String> getNames(int[] columns) {
    return Names.getNames(reader.getColumnNames(), columns);
  }
}
