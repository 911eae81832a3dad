package dev.keymine.engine.rule.discovery;

import dev.keymine.common.Compute;
import dev.keymine.engine.rule.discovery.ExtensionScreen.Candidate;
import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.RealRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the rules with several LHS columns, from the candidates of a {@link CompositeScreen}.
 */
final class CompositeSearch {
  /** Keys beyond {@link RealRules#MAX_LEVEL} are searched only while no key is known. */
  private static final int MAX_KEY_SIZE = 6;

  /** The most candidates of one level that are tested. */
  private static final int MAX_TESTED_COUNT = 2048;

  /** The same, multiplied by the sampled rows: 256 candidates on the largest sample. */
  private static final int MAX_TESTED_ROW_COUNT = 1 << 24;

  /** Each key is tested beside all earlier ones. Only an artificial table has more than a few. */
  private static final int MAX_KEY_COUNT = 16;

  /** Of the keys that the sample leaves undecided, these many are estimated, and counted. */
  private static final int MAX_ESTIMATED_KEY_COUNT = 32;

  private static final int MAX_UNDECIDED_KEY_COUNT = 4;

  /** The most rules with several LHS columns that are proposed. */
  private static final int MAX_ACCEPTED_COUNT = 256;

  /** A dependency is tested among the groups of at most this many composite rules of its RHS. */
  private static final int MAX_DETERMINANT_COUNT = 8;

  /** A column with this many times the values of each other one of a formula is its result. */
  private static final int MIN_RESULT_RATIO = 2;

  private final RuleJudge judge;
  private final SingleColumnSearch singles;
  private final RuleSet rules;
  private final Predicate<Proposal> isRefuted;
  private final Compute compute;
  private final List<Proposal> accepted = new ArrayList<>();
  private final Map<ColumnSet, int[]> idsByLhs = new HashMap<>();
  private @Nullable CompositeScreen screen;
  private RowGroups rows;
  private int searchedLevel = 1;
  private boolean truncated;
  private boolean keysTruncated;

  CompositeSearch(
      RuleJudge judge,
      SingleColumnSearch singles,
      RowGroups rows,
      RuleSet rules,
      Predicate<Proposal> isRefuted,
      Compute compute) {
    this.judge = judge;
    this.singles = singles;
    this.rows = rows;
    this.rules = rules;
    this.isRefuted = isRefuted;
    this.compute = compute;
  }

  /** Adds the rules with up to {@code maxLhsSize} columns on the left. */
  void addRules(int maxLhsSize, boolean keysOnly) {
    if (maxLhsSize < 2) {
      return;
    }
    CompositeScreen screen = new CompositeScreen(judge, singles, rows, rules, compute);
    this.screen = screen;
    int level = 2;
    while (level <= Math.min(maxLhsSize, RealRules.MAX_LEVEL)
        && addLevel(screen, level, keysOnly)) {
      searchedLevel = level++;
    }
    if (level <= Math.min(maxLhsSize, RealRules.MAX_LEVEL)) {
      truncated = true;
      // Far fewer left-hand sides can be keys, and only a known key's duplicates can be compared.
      boolean hasAllKeys = !keysOnly && addLevel(screen, level, /* keysOnly= */ true);
      keysTruncated |= !hasAllKeys || level < Math.min(maxLhsSize, RealRules.MAX_LEVEL);
    }
    removeExplainedRules();
    if (searchedLevel == RealRules.MAX_LEVEL) {
      addLongKeys(screen, Math.min(maxLhsSize, MAX_KEY_SIZE));
    }
  }

  /**
   * Returns the most likely keys for which the sample has too few pairs, but the table has enough:
   * chance would break them, so they are real if no two different rows do.
   */
  List<Proposal> listUndecidedKeys() {
    List<Candidate> candidates = new ArrayList<>();
    for (int size = 2; size <= Math.min(searchedLevel, RealRules.MAX_LEVEL); size++) {
      candidates.addAll(Objects.requireNonNull(screen).screenUndecidedKeys(size, rows));
    }
    return compute.call(() ->
        candidates.stream()
            .filter(each -> each.pairCount() == 0)
            .sorted(Comparator.comparingDouble(Candidate::violationRatio))
            .map(Candidate::rule)
            .filter(key ->
                !isRefuted.test(key)
                    && !rules.implies(key)
                    && Arrays.stream(key.lhs().toArray())
                        .noneMatch(column -> judge.getRole(column) == ColumnRole.MEASURE))
            .limit(MAX_ESTIMATED_KEY_COUNT)
            .filter(key ->
                judge.estimateChanceCollisions(rows, key.lhs())
                    >= 2 * Evidence.computeThreshold(judge.columnCount, key.lhs().size()))
            .limit(MAX_UNDECIDED_KEY_COUNT)
            .toList());
  }

  /** Returns false if the level has too many left-hand sides. */
  private boolean addLevel(CompositeScreen screen, int level, boolean keysOnly) {
    List<Candidate> candidates = screen.screenLevel(level, rows, rules, !keysOnly);
    if (candidates != null) {
      addKeys(selectCandidates(candidates, true));
      addDependencies(selectCandidates(candidates, false));
    }
    return candidates != null;
  }

  /**
   * Searches longer keys while no key is known. A price whose inputs are part of a key can stand in
   * for them if few prices are equal, so a key of three columns with a computed one gives way to a
   * longer key. A pair such as (order, line) stays.
   */
  private void addLongKeys(CompositeScreen screen, int maxSize) {
    List<Proposal> keys = rules.proposals.stream().filter(Proposal::isKey).toList();
    if (!keys.stream().allMatch(this::hasComputedColumn)) {
      return;
    }
    rules.proposals.removeAll(keys);
    int level = RealRules.MAX_LEVEL + 1;
    while (level <= maxSize && rules.listKeys().isEmpty() && addLevel(screen, level, true)) {
      level++;
    }
    if (rules.listKeys().isEmpty()) {
      rules.proposals.addAll(keys);
      truncated |= keys.isEmpty() && screen.hasOmittedKeys();
    }
  }

  private boolean hasComputedColumn(Proposal key) {
    return key.lhs().size() > 2
        && rules.proposals.stream()
            .anyMatch(
                rule -> !rule.isKey() && rule.lhs().size() > 1 && key.lhs().contains(rule.rhs()));
  }

  int getSearchedLevel() {
    return searchedLevel;
  }

  boolean isTruncated() {
    return truncated;
  }

  /** See {@link RealRules#keysTruncated}. */
  boolean areKeysTruncated() {
    return keysTruncated;
  }

  private List<Candidate> selectCandidates(List<Candidate> candidates, boolean keys) {
    List<Candidate> open =
        candidates.stream()
            .filter(each ->
                each.rule().isKey() == keys
                    && !isRefuted.test(each.rule())
                    && !rules.implies(each.rule()))
            .sorted(
                Comparator.comparingDouble(Candidate::violationRatio)
                    .thenComparingDouble(each -> -each.pairCount()))
            .toList();
    int limit =
        keys
            ? MAX_KEY_COUNT - listCompositeKeys().size()
            : Math.min(MAX_TESTED_COUNT, MAX_TESTED_ROW_COUNT / Math.max(1, rows.getRowCount()));
    if (open.size() > limit && open.get(limit).violationRatio() <= Evidence.MAX_VIOLATION_RATIO) {
      recordOmission(open.get(limit).rule());
    }
    return open.subList(0, Math.min(open.size(), limit));
  }

  private void recordOmission(Proposal rule) {
    truncated = true;
    keysTruncated |= rule.isKey() && rule.lhs().size() <= RealRules.MAX_LEVEL;
  }

  private void addKeys(List<Candidate> candidates) {
    Predicate<Proposal> isReal =
        key -> judge.isRealKey(rows, key.lhs(), listCompositeKeys(), rules);
    // The key of an order's id then explains the one of its total.
    Comparator<Candidate> order =
        Comparator.comparing((Candidate each) ->
            Arrays.stream(each.rule().lhs().toArray())
                .mapToObj(judge::getRole)
                .max(Comparator.naturalOrder())
                .orElseThrow());
    List<Proposal> keys =
        acceptRules(candidates, isReal, order.thenComparingDouble(Candidate::pairCount));
    for (Proposal key : keys) {
      rows = rows.dropRepeats(numberGroups(key.lhs()));
    }
  }

  private List<ColumnSet> listCompositeKeys() {
    return rules.listKeys().stream().filter(key -> key.size() > 1).toList();
  }

  /** The LHS with the fewest values goes first: a price, and not the product that has it. */
  private void addDependencies(List<Candidate> candidates) {
    var _ =
        acceptRules(
            candidates,
            this::isRealDependency,
            Comparator.<Candidate>comparingDouble(each -> -each.pairCount())
                .thenComparingLong(each -> -judge.getValueCount(each.rule().rhs())));
  }

  /** Tests all candidates at once, and then each real one beside those that precede it. */
  private List<Proposal> acceptRules(
      List<Candidate> candidates, Predicate<Proposal> isReal, Comparator<Candidate> order) {
    boolean[] passed = new boolean[candidates.size()];
    compute.runAll(passed.length, i -> passed[i] = isReal.test(candidates.get(i).rule()));
    List<Proposal> added = new ArrayList<>();
    for (Candidate candidate :
        IntStream.range(0, passed.length)
            .filter(i -> passed[i])
            .mapToObj(candidates::get)
            .sorted(order)
            .toList()) {
      Proposal rule = candidate.rule();
      if (accepted.size() == MAX_ACCEPTED_COUNT) {
        recordOmission(rule);
      } else if (!rules.implies(rule)
          && (added.stream().noneMatch(other -> other.rhs() == rule.rhs())
              || compute.call(() -> isReal.test(rule)))) {
        added.add(rule);
        accepted.add(rule);
        rules.proposals.add(rule);
        if (!rule.isKey() && listRivals(rule).size() < MAX_DETERMINANT_COUNT) {
          idsByLhs.computeIfAbsent(rule.lhs(), this::numberGroups);
        }
      }
    }
    return added;
  }

  private int[] numberGroups(ColumnSet lhs) {
    return judge.groupRows(rows, lhs).numberGroups(judge.sample.rowCount());
  }

  private boolean isRealDependency(Proposal rule) {
    List<int[]> determinantIds =
        judge.listIds(singles.listOtherDeterminants(rule.lhs(), rule.rhs()));
    listRivals(rule).forEach(rival -> determinantIds.add(getIds(rival)));
    List<int[]> finerIds = new ArrayList<>();
    for (int column : rule.lhs().toArray()) {
      finerIds.addAll(judge.listIds(singles.listOtherDeterminants(rule.lhs(), column)));
    }
    return judge.isRealDependency(rows, rule, determinantIds, finerIds)
        && judge.separatesRhsValues(rows, rule);
  }

  /** Returns the first other composite rules of the same RHS. */
  private List<Proposal> listRivals(Proposal rule) {
    return accepted.stream()
        .filter(other ->
            other.rhs() == rule.rhs() && !other.equals(rule) && idsByLhs.containsKey(other.lhs()))
        .limit(MAX_DETERMINANT_COUNT)
        .toList();
  }

  private int[] getIds(Proposal rule) {
    return Objects.requireNonNull(idsByLhs.get(rule.lhs()));
  }

  /** Removes the dependencies that invert a formula, or only approximate a later one. */
  private void removeExplainedRules() {
    List<Proposal> dependencies = accepted.stream().filter(rule -> !rule.isKey()).toList();
    boolean[] explained = new boolean[dependencies.size()];
    compute.runAll(
        explained.length,
        i -> {
          Proposal rule = dependencies.get(i);
          explained[i] =
              dependencies.stream().anyMatch(formula -> invertsFormula(rule, formula))
                  || listRivals(rule).stream()
                      .anyMatch(rival ->
                          accepted.indexOf(rival) > accepted.indexOf(rule)
                              && !judge.isRealDependency(
                                  rows, rule, List.of(getIds(rival)), List.of()));
        });
    IntStream.range(0, explained.length)
        .filter(i -> explained[i])
        .forEach(i -> rules.proposals.remove(dependencies.get(i)));
  }

  /**
   * A product has far more values than its factors. The direction of a sum does not show. With
   * other columns than the formula's, an inverse holds only because few results happen to be equal.
   */
  private boolean invertsFormula(Proposal rule, Proposal formula) {
    if (!rule.lhs().contains(formula.rhs()) || !formula.lhs().contains(rule.rhs())) {
      return false;
    }
    boolean hasSameColumns = rule.lhs().with(rule.rhs()).equals(formula.lhs().with(formula.rhs()));
    return Arrays.stream(hasSameColumns ? formula.lhs().toArray() : new int[] {rule.rhs()})
        .allMatch(input ->
            judge.getValueCount(formula.rhs()) >= MIN_RESULT_RATIO * judge.getValueCount(input));
  }
}
