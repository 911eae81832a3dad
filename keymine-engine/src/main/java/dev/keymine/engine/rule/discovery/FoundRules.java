package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.model.Blocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules that a sample has proposed, and what it takes to judge the keys for which that sample
 * has too few pairs. The exact search decides all of those, so they need no count.
 *
 * @param valueCounts by table index, the estimated values of a column that may be part of such a
 *     key, and otherwise 0
 * @param sampledShare the share of the rows that are in the uniform sample
 */
public record FoundRules(RealRules rules, long[] valueCounts, double sampledShare) {
  private static final int MAX_ADDED_KEY_COUNT = 4;

  private record Key(int[] columns, double collisionCount) {}

  /**
   * Returns the rules with those minimal keys of {@code result} that chance would have broken in
   * the table, but not in the sample.
   *
   * @param blocks the low levels of {@code result}, in ascending order
   */
  public RealRules addVerifiedKeys(ProfileResult result, List<ItemBlock> blocks) {
    if (sampledShare >= 1) {
      return rules;
    }
    ColumnSet emptySet = ColumnSet.empty(valueCounts.length);
    RuleSet known =
        new RuleSet(column -> result.columns().get(column).isOptional(result.rowCount()));
    rules
        .rules()
        .forEach(rule -> known.proposals.add(new Proposal(emptySet.with(rule.lhs()), rule.rhs())));
    List<RealRule> added = new ArrayList<>();
    for (Key key : listImprobableKeys(result, blocks)) {
      Proposal proposal = new Proposal(emptySet.with(key.columns), RealRule.KEY);
      if (added.size() < MAX_ADDED_KEY_COUNT && !known.implies(proposal)) {
        known.proposals.add(proposal);
        added.add(new RealRule(key.columns, RealRule.KEY, 0, false, result.rowCount()));
      }
    }
    List<RealRule> all = new ArrayList<>(rules.rules());
    all.addAll((int) all.stream().filter(RealRule::isKey).count(), added);
    return new RealRules(all, rules.searchedLevel(), rules.truncated(), rules.keysTruncated());
  }

  /** Returns the smallest first, and of one size the least probable. */
  private List<Key> listImprobableKeys(ProfileResult result, List<ItemBlock> blocks) {
    int[] columnsByClass =
        result.columnClasses().stream()
            .mapToInt(columns ->
                Arrays.stream(columns)
                    .filter(column -> valueCounts[column] > 0)
                    .findFirst()
                    .orElse(-1))
            .toArray();
    List<Key> keys = new ArrayList<>();
    for (ItemBlock block : blocks) {
      if (IntStream.range(0, block.size())
          .allMatch(i -> Blocks.listBits(block.lhs(), i).length > RealRules.MAX_LEVEL)) {
        break;
      }
      for (int i = 0; i < block.size(); i++) {
        if (!Blocks.isKey(block, i)) {
          continue;
        }
        int[] columns = Blocks.listBits(block.lhs(), i);
        if (columns.length < 2 || columns.length > RealRules.MAX_LEVEL) {
          continue;
        }
        Arrays.setAll(columns, index -> columnsByClass[columns[index]]);
        Arrays.sort(columns);
        double count = columns[0] < 0 ? 0 : estimateCollisions(columns, (double) result.rowCount());
        double minCount =
            2 * Evidence.computeThreshold(result.selectedColumns().length, columns.length);
        if (count >= minCount && count * sampledShare * sampledShare < minCount) {
          keys.add(new Key(columns, count));
        }
      }
    }
    keys.sort(
        Comparator.<Key>comparingInt(key -> key.columns.length)
            .thenComparingDouble(key -> -key.collisionCount)
            .thenComparing(Key::columns, Arrays::compare));
    return keys;
  }

  /**
   * Returns the fewest pairs of rows that would agree on {@code columns} if any one of them were
   * independent of the others. Equally frequent values have the fewest pairs.
   */
  private double estimateCollisions(int[] columns, double rowCount) {
    double combinationCount = 1;
    for (int column : columns) {
      combinationCount *= (double) valueCounts[column];
    }
    double minCount = Double.POSITIVE_INFINITY;
    for (int column : columns) {
      double valueCount = (double) valueCounts[column];
      double contextRate = Math.max(0, valueCount / combinationCount - 1 / rowCount);
      minCount =
          Math.min(
              minCount, rowCount * rowCount / 2 * contextRate * (1 / valueCount - 1 / rowCount));
    }
    return minCount;
  }
}
