package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.ResultReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Derives rules from the exact items and distinct counts of a result that has none: one of a
 * release before 0.5.0, or of a job that stopped early. It takes values to be equally frequent,
 * which understates the evidence.
 */
final class ItemRules {
  private static final int MAX_KEY_SIZE = 4;

  /** A key that fills a smaller share of its combinations may owe that to correlated columns. */
  private static final double MIN_KEY_DENSITY = 0.01;

  private final ResultReader reader;
  private final ProfileResult header;
  private final List<RealRule> rules = new ArrayList<>();

  /** By class. */
  private final long[] valueCounts;

  private final List<int[]> classes = new ArrayList<>();
  private final List<BitSet> dependents = new ArrayList<>();

  private ItemRules(ResultReader reader) {
    this.reader = reader;
    header = reader.getHeader();
    valueCounts = new long[header.columnClasses().size()];
    Arrays.fill(valueCounts, header.rowCount());
    for (LhsStatistics statistics : header.lhsStatistics()) {
      if (statistics.classIndexes().length == 1) {
        valueCounts[statistics.classIndexes()[0]] = statistics.distinctCount();
      }
    }
    for (int[] columns : header.columnClasses()) {
      int index = classes.size();
      classes.add(
          Arrays.stream(columns)
              .boxed()
              .sorted(Comparator.comparing(column -> getRole(column, index)))
              .mapToInt(column -> column)
              .toArray());
      dependents.add(new BitSet());
    }
  }

  static RealRules deriveRules(ResultReader reader) {
    ItemRules derivation = new ItemRules(reader);
    if (reader.getHeader().rowCount() > 1) {
      derivation.addRules();
    }
    return new RealRules(derivation.rules, 1, false);
  }

  private void addRules() {
    for (ItemBlock block :
        reader.selectItems(ItemFilter.limitLevel(null, 1)).mapBlocks(block -> block)) {
      for (int i = 0; i < block.size(); i++) {
        for (int lhs : Blocks.listBits(block.lhs(), i)) {
          Arrays.stream(Blocks.listBits(block.rhs(), i)).forEach(dependents.get(lhs)::set);
        }
      }
    }
    List<Integer> indexes =
        IntStream.range(1, classes.size())
            .boxed()
            .sorted(Comparator.comparing(index -> getRole(classes.get(index)[0], index)))
            .toList();
    for (int index : indexes) {
      for (int column : classes.get(index)) {
        if (isKey(index) && getRole(column, index).identifiesValues(header.rowCount())) {
          addRule(new int[] {column}, RealRule.KEY, header.rowCount());
        }
      }
    }
    addCompositeKey();
    if (!header.keysOnly()) {
      indexes.stream().filter(index -> !isKey(index)).forEach(this::addDependencies);
      if (header.rowCount() >= RealRules.MIN_CONSTANT_ROW_COUNT) {
        Arrays.stream(header.constantColumns()).forEach(column -> addRule(new int[0], column, 1));
      }
    }
  }

  /** Adds the smallest key with the fewest combinations of values, if they are few enough. */
  private void addCompositeKey() {
    Comparator<int[]> order =
        Comparator.<int[]>comparingInt(key -> key.length)
            .thenComparingDouble(this::countCombinations);
    reader
        .selectItems(ItemFilter.limitLevel(ItemKind.KEY, MAX_KEY_SIZE))
        .mapBlocks(block ->
            IntStream.range(0, block.size())
                .filter(i -> Blocks.isKey(block, i))
                .mapToObj(i -> Blocks.listBits(block.lhs(), i))
                .filter(this::isRealCompositeKey)
                .min(order))
        .stream()
        .flatMap(Optional::stream)
        .min(order)
        .ifPresent(key ->
            addRule(
                Arrays.stream(key).map(index -> classes.get(index)[0]).sorted().toArray(),
                RealRule.KEY,
                header.rowCount()));
  }

  private boolean isRealCompositeKey(int[] key) {
    double rowCount = (double) header.rowCount();
    return key.length > 1
        && rowCount >= MIN_KEY_DENSITY * countCombinations(key)
        && Arrays.stream(key)
            .allMatch(index -> valueCounts[index] < (1 - MIN_KEY_DENSITY) * rowCount)
        && new Evidence(rowCount * (rowCount - 1) / 2, 0, 1 / countCombinations(key))
            .rejectsChance(Evidence.computeThreshold(classes.size(), key.length));
  }

  private double countCombinations(int[] key) {
    return Arrays.stream(key).mapToDouble(index -> valueCounts[index]).reduce(1, (a, b) -> a * b);
  }

  private void addDependencies(int lhs) {
    int[] members = classes.get(lhs);
    int[] representative = {members[0]};
    for (int i = 1; i < members.length && isReal(lhs, lhs); i++) {
      addRule(representative, members[i], valueCounts[lhs]);
      if (getRole(members[i], lhs).identifiesValues(valueCounts[lhs])) {
        addRule(new int[] {members[i]}, members[0], valueCounts[lhs]);
      }
    }
    for (int rhs : dependents.get(lhs).stream().toArray()) {
      boolean isImplied =
          dependents.get(lhs).stream()
              .anyMatch(other -> dependents.get(other).get(rhs) && isReal(other, rhs));
      if (!isImplied && isReal(lhs, rhs)) {
        for (int column : isReal(rhs, rhs) ? new int[] {classes.get(rhs)[0]} : classes.get(rhs)) {
          addRule(representative, column, valueCounts[lhs]);
        }
      }
    }
  }

  /** Each entity of the next finer class is a trial, unless it is the first with its LHS value. */
  private boolean isReal(int lhs, int rhs) {
    long entityCount =
        IntStream.range(1, classes.size())
            .filter(other -> dependents.get(other).get(lhs))
            .mapToLong(other -> valueCounts[other])
            .reduce(header.rowCount(), Math::min);
    return new Evidence((double) (entityCount - valueCounts[lhs]), 0, 1 - 1.0 / valueCounts[rhs])
        .rejectsChance(Evidence.computeThreshold(classes.size(), 1));
  }

  private boolean isKey(int classIndex) {
    return dependents.get(classIndex).get(ItemBlock.KEY_BIT);
  }

  private ColumnRole getRole(int column, int classIndex) {
    return ColumnRole.classifyColumn(header.columns().get(column), valueCounts[classIndex]);
  }

  private void addRule(int[] lhs, int rhs, long valueCount) {
    rules.add(new RealRule(lhs, rhs, 0, false, valueCount));
  }
}
