package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the short rules that many candidates extend. One bad row turns {@code X -> A} into
 * candidates with X and any columns, which no selective route serves, and whose violations no pilot
 * finds.
 */
final class NearRuleFinder {
  private static final int MIN_CANDIDATE_COUNT = 4;
  private static final int MAX_INSPECTED_RULE_COUNT = 256;

  /** Each rule with too many violations has wasted a narrow check. */
  private static final int MAX_FAILURE_COUNT = 8;

  private static final int MAX_FAILURES_PER_RHS = 2;

  /** The sample says too little about a less selective RHS. */
  private static final double MIN_RHS_BITS = 0.5;

  private final JobContext job;
  private final EncodedTable table;
  private final StageRunner stages;
  private final SearchState state;
  private final FingerprintValidator validator;
  private final Set<Rule> inspectedRules = new HashSet<>();
  private final List<Integer> failedRhsBits = new ArrayList<>();

  private record Rule(ColumnSet lhs, int rhsBit) {}

  NearRuleFinder(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      SearchState state,
      FingerprintValidator validator) {
    this.job = job;
    this.table = table;
    this.stages = stages;
    this.state = state;
    this.validator = validator;
  }

  /** Decides rules that the sample does not refute, and returns whether there were any. */
  boolean decideRules(List<Item> candidates) {
    List<Map.Entry<Rule, List<Item>>> rules =
        listExtensions(candidates).entrySet().stream()
            .filter(rule -> rule.getValue().size() >= MIN_CANDIDATE_COUNT)
            .sorted(Comparator.comparingInt(rule -> -rule.getValue().size()))
            .toList();
    boolean anyDecided = false;
    int inspectedCount = 0;
    for (Map.Entry<Rule, List<Item>> entry : rules) {
      Rule rule = entry.getKey();
      if (failedRhsBits.size() < MAX_FAILURE_COUNT
          && Collections.frequency(failedRhsBits, rule.rhsBit) < MAX_FAILURES_PER_RHS
          && state.space.selectivityBits()[rule.rhsBit] >= MIN_RHS_BITS
          && inspectedCount < MAX_INSPECTED_RULE_COUNT
          && state.removeImplied(entry.getValue()).size() >= MIN_CANDIDATE_COUNT
          && inspectedRules.add(rule)) {
        inspectedCount++;
        anyDecided |= decideRule(rule);
      }
    }
    return anyDecided;
  }

  private boolean decideRule(Rule rule) {
    if (!validator.getEvidence().summarizeLhs(rule.lhs).unrefuted().contains(rule.rhsBit)) {
      return false;
    }
    boolean decided =
        MinorityRowSearch.decideRule(job, table, stages, state, validator, rule.lhs, rule.rhsBit);
    job.log.logDetail(() -> "near %s decided=%b".formatted(rule, decided));
    if (!decided) {
      failedRhsBits.add(rule.rhsBit);
    }
    return decided;
  }

  /** Returns, by rule of one or two LHS columns, its extensions whose values must repeat. */
  private Map<Rule, List<Item>> listExtensions(List<Item> candidates) {
    Map<Rule, List<Item>> extensions = new HashMap<>();
    ColumnSet empty = state.space.getEmptySet();
    for (Item item : candidates) {
      Futures.throwIfInterrupted();
      int[] bits = item.lhs().toArray();
      double lhsBits =
          Arrays.stream(bits).mapToDouble(bit -> state.space.selectivityBits()[bit]).sum();
      if (item.isKey() || Math.pow(2, lhsBits) > (double) job.rowCount) {
        continue;
      }
      for (int rhsBit : Route.reduceRhs(state, item.rhs()).without(ItemBlock.KEY_BIT).toArray()) {
        Item extension = new Item(item.lhs(), empty.with(rhsBit));
        for (int second = 0; second < bits.length; second++) {
          for (int first = 0; first <= second; first++) {
            extensions
                .computeIfAbsent(
                    new Rule(empty.with(bits[first], bits[second]), rhsBit), _ -> new ArrayList<>())
                .add(extension);
          }
        }
      }
    }
    return extensions;
  }
}
