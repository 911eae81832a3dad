package dev.keymine.engine.search.fingerprint.driver;

import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.JobStatisticsCollector;
import dev.keymine.engine.search.state.SampleEvidence;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ClosureIndex;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses few checks from which all candidates follow.
 *
 * <p>Transitivity removes most of them. In addition, one bad row turns a rule such as {@code
 * postcode -> city} into a minimal dependency {@code postcode, X -> city} for nearly every column
 * X. All of those follow from the few violations of the rule, so the rule is checked
 * <em>tentatively</em>.
 */
final class BasisPlanner {
  /** Removing redundant checks takes quadratic time. */
  private static final int MAX_PRUNED_CHECK_COUNT = 256;

  private static final int MAX_INSPECTED_RULE_COUNT = 24;

  /** An LHS that the sample never repeats, with this many right-hand sides, is nearly a key. */
  private static final int MIN_NEAR_KEY_RHS_COUNT = 8;

  /** A smaller table is checked about as fast as its sample is inspected. */
  private static final int MIN_ROWS_PER_SAMPLED_ROW = 4;

  private final JobStatisticsCollector statistics;
  private final SearchState state;
  private final SampleEvidence evidence;
  private final FingerprintValidator validator;
  private final boolean usesTentativeChecks;
  private final double minCheckBytes;

  /** A false item that several candidates extend by one column each. */
  private static final class Rule {
    final ColumnSet lhs;
    ColumnSet extendedRhs;
    ColumnSet sharedRhs;
    int candidateCount;
    boolean hasWideRhs;

    Rule(ColumnSet lhs, ColumnSet empty) {
      this.lhs = lhs;
      extendedRhs = empty;
      sharedRhs = empty;
    }
  }

  BasisPlanner(
      JobContext job,
      SearchState state,
      SampleEvidence evidence,
      FingerprintValidator validator,
      int sampleRowCount) {
    statistics = job.statistics;
    this.state = state;
    this.evidence = evidence;
    this.validator = validator;
    usesTentativeChecks = job.rowCount >= (long) MIN_ROWS_PER_SAMPLED_ROW * sampleRowCount;
    minCheckBytes = (double) FingerprintValidator.ROW_OVERHEAD_BYTES * job.rowCount;
  }

  /**
   * Returns checks that imply all of {@code candidates} if they succeed, or null if they would cost
   * more than {@code budgetBytes}.
   */
  @Nullable List<Check> planChecks(List<Item> candidates, double budgetBytes) {
    if (!candidates.isEmpty() && minCheckBytes > budgetBytes) {
      return null;
    }
    // Rules and pruning can still remove most of the items.
    List<Item> verified =
        addChosenItems(candidates, (usesTentativeChecks ? 8 : 2) * budgetBytes / minCheckBytes);
    if (verified == null) {
      return null;
    }
    List<Item> decided = new ArrayList<>(state.getDecidedItems());
    int firstChosen = state.getVerifiedItems().size();
    int firstRule = decided.size();
    if (verified.size() - firstChosen <= MAX_PRUNED_CHECK_COUNT) {
      removeRedundant(verified, firstChosen, decided, state.universe);
      if (usesTentativeChecks) {
        replaceByRules(verified, firstChosen, decided);
      }
    }
    if ((verified.size() - firstChosen) * minCheckBytes > budgetBytes) {
      return null;
    }
    List<Item> rules = decided.subList(firstRule, decided.size());
    List<Item> items = verified.subList(firstChosen, verified.size());
    List<ColumnSet> lhsList = new ArrayList<>();
    items.forEach(item -> lhsList.add(item.lhs()));
    evidence.prepareSummaries(lhsList);
    List<Check> checks = new ArrayList<>();
    rules.forEach(rule -> checks.add(validator.createCheck(rule, /* tentative= */ true)));
    items.forEach(item -> checks.add(validator.createCheck(item, /* tentative= */ false)));
    return sumCostBytes(checks) > budgetBytes ? null : checks;
  }

  static double sumCostBytes(List<Check> checks) {
    double bytes = 0;
    for (Check check : checks) {
      bytes += check.costBytes();
    }
    return bytes;
  }

  /**
   * Returns the verified items, followed by items that imply {@code candidates}, or null if more
   * than {@code maxItemCount} of those are needed.
   */
  private @Nullable List<Item> addChosenItems(List<Item> candidates, double maxItemCount) {
    ClosureIndex verified = new ClosureIndex(state.universe, state.getVerifiedItems());
    int chosenCount = 0;
    for (Item candidate : sortCandidates(candidates)) {
      ColumnSet rhs = chooseRhs(candidate, verified, state.getDecidedItems());
      if (!rhs.isEmpty()) {
        verified.addItem(new Item(candidate.lhs(), rhs));
        if (++chosenCount > maxItemCount) {
          break;
        }
      }
    }
    countVisits(verified);
    return chosenCount > maxItemCount ? null : new ArrayList<>(verified.getItems());
  }

  private void countVisits(ClosureIndex index) {
    statistics.addCount("basis_item_visits", index.getVisitCount());
  }

  /** Keys come first, because they need no RHS and imply the most. */
  private static List<Item> sortCandidates(List<Item> candidates) {
    List<Item> ordered = new ArrayList<>(candidates);
    ordered.sort((a, b) ->
        a.isKey() == b.isKey()
            ? a.lhs().size() - b.lhs().size()
            : Boolean.compare(b.isKey(), a.isKey()));
    return ordered;
  }

  /** Returns a small part of the candidate's RHS from which the rest follows. */
  private ColumnSet chooseRhs(Item candidate, ClosureIndex verified, List<Item> decided) {
    ColumnSet chosen = state.space.getEmptySet();
    ColumnSet closure = state.deriveColumns(candidate, verified, decided);
    if (candidate.isKey()) {
      return closure.contains(ItemBlock.KEY_BIT) ? chosen : chosen.with(ItemBlock.KEY_BIT);
    }
    int[] bits = candidate.rhs().toArray();
    // The most selective columns imply the most. But those above a single LHS column are equivalent
    // to it, and imply nothing until their own candidates are planned, so they are tried last.
    int start =
        candidate.lhs().size() == 1
            ? candidate.rhs().retainBelow(candidate.lhs().toArray()[0]).size()
            : bits.length;
    for (int offset = 1; offset <= bits.length; offset++) {
      int bit = bits[Math.floorMod(start - offset, bits.length)];
      if (!closure.contains(bit)) {
        chosen = chosen.with(bit);
        closure =
            state.deriveColumns(new Item(closure.with(bit), candidate.rhs()), verified, decided);
      }
    }
    return chosen;
  }

  /**
   * Removes from the items at {@code start} and above each member of {@code removable} that follows
   * from all the others. Later items have larger left-hand sides, which cost more, so they are
   * tried first.
   */
  private void removeRedundant(
      List<Item> items, int start, List<Item> decided, ColumnSet removable) {
    ClosureIndex index = new ClosureIndex(state.universe, items);
    for (int i = items.size() - 1; i >= start; i--) {
      ColumnSet lhs = items.get(i).lhs();
      ColumnSet needed = items.get(i).rhs();
      ColumnSet rhs = needed;
      for (int bit : needed.intersect(removable).toArray()) {
        index.setRhs(i, rhs.without(bit));
        if (state.deriveColumns(new Item(lhs, needed), index, decided).contains(bit)) {
          rhs = rhs.without(bit);
        }
      }
      index.setRhs(i, rhs);
      items.set(i, new Item(lhs, rhs));
      if (rhs.isEmpty()) {
        items.remove(i);
      }
    }
    countVisits(index);
  }

  /**
   * Adds to {@code decided} the rules that no sampled pair violates, and that replace two of the
   * items at {@code start} and above, or one with a wide RHS.
   */
  private void replaceByRules(List<Item> items, int start, List<Item> decided) {
    List<Rule> shared = listSharedRules(items.subList(start, items.size()));
    List<ColumnSet> lhsList = new ArrayList<>();
    shared.forEach(rule -> lhsList.add(rule.lhs));
    evidence.prepareSummaries(lhsList);
    for (Rule rule : shared) {
      ColumnSet rhs = rule.sharedRhs.intersect(evidence.summarizeLhs(rule.lhs).unrefuted());
      boolean key = rhs.contains(ItemBlock.KEY_BIT);
      List<Item> remaining = new ArrayList<>(items);
      decided.add(new Item(rule.lhs, key ? state.getKeySet() : rhs));
      removeRedundant(remaining, start, decided, key ? state.universe : rhs);
      if (items.size() - remaining.size() >= (key && rule.hasWideRhs ? 1 : 2)) {
        items.clear();
        items.addAll(remaining);
      } else {
        decided.removeLast();
      }
    }
  }

  /** Returns the rules that the most candidates extend, except those that have been abandoned. */
  private List<Rule> listSharedRules(List<Item> candidates) {
    Map<ColumnSet, Rule> rulesByLhs = new LinkedHashMap<>();
    for (Item candidate : candidates) {
      ColumnSet lhs = candidate.lhs();
      for (int bit : lhs.size() < 2 ? new int[0] : lhs.toArray()) {
        Rule rule = getRule(rulesByLhs, lhs.without(bit));
        ColumnSet rhs = candidate.isKey() ? state.getKeySet() : candidate.rhs();
        rule.sharedRhs = rule.sharedRhs.union(rule.extendedRhs.intersect(rhs));
        rule.extendedRhs = rule.extendedRhs.union(rhs);
        rule.candidateCount++;
      }
      if (!candidate.isKey() && candidate.rhs().size() >= MIN_NEAR_KEY_RHS_COUNT) {
        Rule rule = getRule(rulesByLhs, lhs);
        rule.sharedRhs = rule.sharedRhs.with(ItemBlock.KEY_BIT);
        rule.candidateCount += candidate.rhs().size();
        rule.hasWideRhs = true;
      }
    }
    List<Rule> rules = new ArrayList<>(rulesByLhs.values());
    rules.removeIf(rule -> rule.sharedRhs.isEmpty() || validator.hasAbandoned(rule.lhs));
    rules.sort((a, b) -> b.candidateCount - a.candidateCount);
    return rules.subList(0, Math.min(rules.size(), MAX_INSPECTED_RULE_COUNT));
  }

  private Rule getRule(Map<ColumnSet, Rule> rulesByLhs, ColumnSet lhs) {
    return rulesByLhs.computeIfAbsent(lhs, _ -> new Rule(lhs, state.space.getEmptySet()));
  }
}
