package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.RealRules;
import dev.keymine.lattice.RepeatedRows;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Examines the rows that break each key. A rate of collisions does not tell a second insert of a
 * row from the second line of an order.
 */
final class BrokenKeys {
  /** A dependency is listed beside its broken key if it has this share of the key's violations. */
  private static final double MAX_ATTRIBUTE_ERROR_SHARE = 0.01;

  private final RuleJudge judge;
  private final RuleCounts counts;
  private final RuleFinder.TableAccess table;
  private final RuleSet rules;
  private final Map<ColumnSet, KeyGroups> groupsByKey = new HashMap<>();

  /** {@code rules} has the proposals that {@code counts} has confirmed. */
  BrokenKeys(RuleJudge judge, RuleCounts counts, RuleFinder.TableAccess table, RuleSet rules) {
    this.judge = judge;
    this.counts = counts;
    this.table = table;
    this.rules = rules;
  }

  /** Returns whether a key without optional columns holds, or seems broken only by copies. */
  boolean hasRowKey() {
    return rules.proposals.stream()
        .anyMatch(key ->
            key.isKey()
                && Arrays.stream(key.lhs().toArray()).noneMatch(judge::isOptional)
                && (!isBrokenKey(key) || fetchGroups(key).hasOnlyCopies()));
  }

  /** Adds the first of {@code candidates} that holds, or that only copies break. */
  void addFirstRowKey(List<Proposal> candidates) {
    for (Proposal key : candidates) {
      counts.countProposals(List.of(key));
      if (!counts.isRefuted(key) && (!isBrokenKey(key) || fetchGroups(key).hasNoCollisions())) {
        rules.proposals.add(key);
        return;
      }
    }
  }

  /**
   * Adds the keys that separate the different rows of the broken and of the {@code refutedKeys}. A
   * key that names an entity with several rows gives way to its dependencies. Any other one hides
   * none that far fewer rows break.
   */
  void addWiderKeys(Collection<Proposal> refutedKeys, int maxLhsSize, boolean keysOnly) {
    Map<Proposal, KeyGroups.WiderKeys> widerKeys = new LinkedHashMap<>();
    for (Proposal key :
        Stream.concat(rules.proposals.stream(), refutedKeys.stream().filter(this::mayHaveWiderKey))
            .toList()) {
      if (isBrokenKey(key) && key.lhs().size() <= maxLhsSize) {
        widerKeys.put(key, fetchGroups(key).findWiderKeys());
      }
    }
    widerKeys.forEach((key, wider) -> {
      List<Proposal> confirmed =
          wider.keys().stream()
              .filter(_ -> key.lhs().size() < maxLhsSize)
              .map(this::chooseKey)
              .filter(each -> !counts.isRefuted(each))
              .toList();
      confirmed.stream()
          .filter(each -> !rules.proposals.contains(each))
          .forEach(rules.proposals::add);
      boolean isReplaced =
          wider.replacesKey()
              && !confirmed.isEmpty()
              && !fetchGroups(key).separatesCopies(confirmed.getFirst().lhs());
      if (isReplaced) {
        rules.proposals.remove(key);
      }
      if (!keysOnly && key.lhs().size() <= RealRules.MAX_LEVEL) {
        addDependencies(
            wider.dependencies(),
            isReplaced
                ? Double.MAX_VALUE
                : MAX_ATTRIBUTE_ERROR_SHARE * counts.getViolationCount(key));
      }
    });
  }

  /** Returns what the rows that break each of the keys are. */
  Map<Proposal, RepeatedRows> classifyKeys() {
    Map<Proposal, RepeatedRows> verdicts = new HashMap<>();
    List<Proposal> keys = rules.proposals.stream().filter(this::isBrokenKey).toList();
    for (Proposal key : keys) {
      if (!verdicts.containsKey(key)) {
        findKeysOfSameDuplicates(key, keys)
            .forEach(other -> verdicts.put(other, RepeatedRows.DUPLICATES));
        verdicts.computeIfAbsent(key, _ -> fetchGroups(key).classifyRows());
      }
    }
    return verdicts;
  }

  /** Returns the first of {@code alternatives} that leaves the fewest rows unseparated. */
  private Proposal chooseKey(List<Proposal> alternatives) {
    counts.countProposals(alternatives);
    return Collections.min(
        alternatives, Comparator.comparingLong(key -> counts.getTally(key).removalRowCount()));
  }

  /**
   * Returns {@code key} and the others that its duplicates break, or none if one count cannot show
   * that. A key on which they agree has the same groups if it has no further violation.
   */
  private List<Proposal> findKeysOfSameDuplicates(Proposal key, List<Proposal> keys) {
    KeyGroups groups = fetchGroups(key);
    ColumnSet equalColumns = key.lhs().with(groups.listEqualColumns());
    List<Proposal> sameKeys =
        keys.stream()
            .filter(other ->
                counts.getViolationCount(other) == counts.getViolationCount(key)
                    && equalColumns.containsAll(other.lhs())
                    && judge.countNonNullRows(other.lhs()) == judge.tableRowCount
                    && equalColumns.containsAll(
                        judge.emptySet.with(fetchGroups(other).getComparedColumns())))
            .toList();
    return sameKeys.size() > 1
            && sameKeys.contains(key)
            && groups.hasOnlyCopies()
            && !groups.isComplete()
            && counts.countDistinctRows(key.lhs(), groups.listEqualColumns()) == 0
        ? sameKeys
        : List.of();
  }

  private boolean isBrokenKey(Proposal rule) {
    return rule.isKey() && counts.getViolationCount(rule) > 0;
  }

  /** The composite search has no nearly unique column, even if too many rows repeat it. */
  private boolean mayHaveWiderKey(Proposal key) {
    return key.lhs().size() == 1 && judge.getRole(key.lhs().toArray()[0]) != ColumnRole.DENSE;
  }

  private void addDependencies(List<Proposal> dependencies, double maxViolationCount) {
    counts.countProposals(dependencies);
    for (Proposal rule : dependencies) {
      if (!counts.isRefuted(rule)
          && counts.getViolationCount(rule) <= maxViolationCount
          && !rules.computeClosure(rule.lhs()).contains(rule.rhs())) {
        rules.proposals.add(rule);
      }
    }
  }

  private KeyGroups fetchGroups(Proposal key) {
    return groupsByKey.computeIfAbsent(
        key.lhs(),
        lhs ->
            new KeyGroups(
                judge,
                counts,
                lhs,
                table
                    .fetchGroups()
                    .apply(judge.listTableIndexes(lhs.toArray()), counts.getTally(key).groups()),
                rules));
  }
}
