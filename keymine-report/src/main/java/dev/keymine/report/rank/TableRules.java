package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.Expansion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The real rules of a result, and what follows from them. The summary, {@code diff} and every
 * export take their judgment from here. All columns are table indexes. Thread-safe.
 */
public final class TableRules {
  private final ProfileResult header;
  private final List<String> names;
  private final RealRules stored;
  private final List<Premise> dependencies;
  private final BitSet lhsColumns = new BitSet();
  private final int maxLhsSize;

  /** The dependencies of one LHS, or the key {@code lhs}. */
  public record Group(List<String> lhs, List<Summary.Rule> rules) {
    public List<String> listRhs() {
      return rules.stream().map(rule -> Objects.requireNonNull(rule.rhs())).toList();
    }
  }

  private record Premise(ColumnSet lhs, int rhs) {}

  public TableRules(ResultReader reader) {
    header = reader.getHeader();
    names = reader.getColumnNames();
    stored = header.rules() == null ? ItemRules.deriveRules(reader) : header.rules();
    dependencies = listPremises(_ -> true);
    stored.rules().forEach(rule -> Arrays.stream(rule.lhs()).forEach(lhsColumns::set));
    maxLhsSize =
        stored.rules().stream()
            .mapToInt(rule -> rule.lhs().length)
            .reduce(RealRules.MAX_LEVEL, Math::max);
  }

  /** Returns all rules, best first. */
  public List<Summary.Rule> listRules() {
    return stored.rules().stream().map(this::describeRule).toList();
  }

  /** Returns the keys, best first. */
  public List<Summary.Rule> listKeys() {
    return listRules().stream().filter(rule -> rule.rhs() == null).toList();
  }

  /** Returns the best key that holds, and has no NULL and only {@code allowed} columns. */
  public Optional<List<String>> findPrimaryKey(Predicate<ColumnStatistics> allowed) {
    return stored.rules().stream()
        .filter(rule ->
            rule.isKey()
                && !rule.isBroken()
                && Arrays.stream(rule.lhs())
                    .mapToObj(header.columns()::get)
                    .allMatch(allowed.and(column -> column.nullCount() == 0)))
        .findFirst()
        .map(rule -> Names.getNames(names, rule.lhs()));
  }

  /**
   * Returns the violations that are no worse than {@code violationCount}: a tenth more, and their
   * random variation.
   */
  public static double computeTolerance(long violationCount) {
    return 1.1 * violationCount + 3 * Math.sqrt((double) violationCount);
  }

  /** Groups the dependencies among {@code rules} by their LHS, in their order. */
  public static List<Group> groupDependencies(List<Summary.Rule> rules) {
    Map<List<String>, List<Summary.Rule>> rulesByLhs =
        rules.stream()
            .filter(rule -> rule.rhs() != null)
            .collect(
                Collectors.groupingBy(Summary.Rule::lhs, LinkedHashMap::new, Collectors.toList()));
    return rulesByLhs.entrySet().stream()
        .map(entry -> new Group(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns why real rules may be missing, or null if none are. */
  public @Nullable String findOmission() {
    String omission = findKeyOmission();
    if (!header.keysOnly() || header.rowCount() < 2) {
      return omission;
    }
    return "dependencies were not searched" + (omission == null ? "" : ", and " + omission);
  }

  /** Returns why real keys may be missing, or null if none are. */
  public @Nullable String findKeyOmission() {
    if (header.rowCount() < 2) {
      return null;
    } else if (header.rules() == null ? header.checkedLevel() < 1 : !hasSearched()) {
      return "the job ended before level 1, and did not search for them";
    } else if (header.rules() == null) {
      return "this job stopped early, lacked memory or predates release 0.5.0";
    } else if (stored.truncated()) {
      // A search that has reached its last level was not cut for the width of the table.
      return "there are too many candidates"
          + (stored.searchedLevel() < RealRules.MAX_LEVEL
              ? "; profile fewer columns"
              : " to test them all");
    }
    return stored.searchedLevel() < Math.min(RealRules.MAX_LEVEL, header.selectedColumns().length)
        ? "only those with up to %s were searched"
            .formatted(
                stored.searchedLevel() == 1
                    ? "1 LHS column"
                    : stored.searchedLevel() + " LHS columns")
        : null;
  }

  /** Returns whether the job has searched for real rules, and not only for exact items. */
  public boolean hasSearched() {
    return header.rules() != null && stored.searchedLevel() > 0;
  }

  public ProfileResult getHeader() {
    return header;
  }

  /**
   * Returns whether the rules imply a minimal item of the result. One bad row turns a rule into
   * many minimal items with a further column, of which none is real.
   *
   * @param rhs a column, or {@link RealRule#KEY}
   */
  public boolean isRealItem(int[] lhs, int rhs) {
    if (lhs.length == 0 || !mayBeReal(lhs)) {
      return lhs.length == 0;
    }
    ColumnSet columns = createSet(lhs);
    // A key that holds is real also beside a broken part of it.
    return hasKey(rule -> rhs == RealRule.KEY && createSet(rule.lhs()).equals(columns))
        || (impliesItem(columns, rhs)
            && Arrays.stream(lhs).noneMatch(column -> impliesItem(columns.without(column), rhs)));
  }

  /** The dependencies of a broken key are what the exact result has left of it. */
  private boolean impliesItem(ColumnSet lhs, int rhs) {
    return implies(lhs, rhs)
        || hasKey(rule -> rule.isBroken() && lhs.containsAll(createSet(rule.lhs())));
  }

  private boolean hasKey(Predicate<RealRule> filter) {
    return stored.rules().stream().anyMatch(rule -> rule.isKey() && filter.test(rule));
  }

  /** Returns whether some columns of the table were not profiled. */
  public boolean omitsColumns() {
    return header.selectedColumns().length < header.columns().size();
  }

  /** Returns the real part of {@code items}, each array of which has equivalent columns. */
  public Expansion selectRealItems(Expansion items) {
    Expansion real =
        new Expansion(
            items.lhsClasses().stream()
                .map(columns -> Arrays.stream(columns).filter(lhsColumns::get).toArray())
                .toList(),
            items.rhsColumns());
    if (real.countItems() == 0) {
      return real;
    }
    int[] lhs = real.getLhsColumns(0);
    return new Expansion(
        real.lhsClasses(),
        Arrays.stream(items.rhsColumns()).filter(rhs -> isRealItem(lhs, rhs)).toArray());
  }

  /** Returns whether the rules, broken or not, imply {@code lhs -> rhs} or the key {@code lhs}. */
  public boolean implies(int[] lhs, int rhs) {
    return implies(createSet(lhs), rhs);
  }

  List<RealRule> getRules() {
    return stored.rules();
  }

  /** Returns what {@code columns} determine through the rules that {@code filter} accepts. */
  ColumnSet computeClosure(int[] columns, Predicate<RealRule> filter) {
    return computeClosure(createSet(columns), listPremises(filter));
  }

  /** Returns the columns of each class of the result, starting with the one that stands for it. */
  List<int[]> listClasses() {
    List<Integer> ranked =
        stored.rules().stream()
            .flatMap(rule -> Arrays.stream(rule.lhs()).boxed())
            .distinct()
            .toList();
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(column -> !lhsColumns.get(column))
            .thenComparingInt(ranked::indexOf)
            .thenComparing(column -> header.columns().get(column).nullCount() > 0)
            .thenComparingDouble(column -> header.columns().get(column).averageValueBytes());
    return header.columnClasses().stream()
        .map(
            columns -> Arrays.stream(columns).boxed().sorted(preference).mapToInt(i -> i).toArray())
        .toList();
  }

  private boolean mayBeReal(int[] lhs) {
    return lhs.length <= maxLhsSize && Arrays.stream(lhs).allMatch(lhsColumns::get);
  }

  private boolean implies(ColumnSet lhs, int rhs) {
    ColumnSet closure = computeClosure(lhs, dependencies);
    return rhs == RealRule.KEY
        ? hasKey(rule -> closure.containsAll(createSet(rule.lhs())))
        : closure.contains(rhs);
  }

  private static ColumnSet computeClosure(ColumnSet columns, List<Premise> premises) {
    ColumnSet closure = columns;
    for (Premise premise : premises) {
      if (!closure.contains(premise.rhs) && closure.containsAll(premise.lhs)) {
        closure = closure.with(premise.rhs);
      }
    }
    return closure.equals(columns) ? closure : computeClosure(closure, premises);
  }

  private List<Premise> listPremises(Predicate<RealRule> filter) {
    return stored.rules().stream()
        .filter(rule -> !rule.isKey() && filter.test(rule))
        .map(rule -> new Premise(createSet(rule.lhs()), rule.rhs()))
        .toList();
  }

  private ColumnSet createSet(int... columns) {
    return ColumnSet.empty(names.size()).with(columns);
  }

  private Summary.Rule describeRule(RealRule rule) {
    return new Summary.Rule(
        (rule.isKey() ? ItemKind.KEY : ItemKind.FD).toString(),
        Names.getNames(names, rule.lhs()),
        rule.isKey() ? null : names.get(rule.rhs()),
        rule.violationCount(),
        rule.skipsNulls(),
        rule.isKey() && rule.isBroken() ? rule.repeatedRows() : null);
  }
}
