package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Distributions;
import dev.keymine.testing.warehouse.values.Formats;
import dev.keymine.testing.warehouse.values.GappedSequence;
import dev.keymine.testing.warehouse.values.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The columns and rules of a schema that is being drawn. */
final class SchemaDraft {
  static final int ID_GROUP_SIZE = 8;

  /** The header id is the first column that is added. */
  static final int HEADER_ID = 0;

  private final Random random;
  private final List<Schema.Column> columns = new ArrayList<>();
  private final List<Schema.Rule> rules = new ArrayList<>();
  private final Map<String, Integer> nameCounts = new HashMap<>();

  /** For each column, the rank of its group. The columns of a group are adjacent in the output. */
  private final List<Double> groupRanks = new ArrayList<>();

  private ColumnSet headerColumns = ColumnSet.EMPTY;

  SchemaDraft(Random random) {
    this.random = random;
  }

  Schema createSchema(RowLayout layout) {
    int[] outputOrder =
        IntStream.range(0, columns.size())
            .boxed()
            .sorted(Comparator.comparing(groupRanks::get))
            .mapToInt(Integer::intValue)
            .toArray();
    return new Schema(
        columns.toArray(Schema.Column[]::new),
        outputOrder,
        List.copyOf(rules),
        DifferenceSets.computeClosure(rules, ColumnSet.of(HEADER_ID)),
        layout);
  }

  int getColumnCount() {
    return columns.size();
  }

  double getGroupRank(int column) {
    return groupRanks.get(column);
  }

  boolean isHeaderColumn(int column) {
    return headerColumns.contains(column);
  }

  void addRule(Schema.Rule rule) {
    rules.add(rule);
  }

  int addFormula(
      String name, int[] parents, ToLongFunction<long[]> function, Formats.Format format) {
    int column =
        addColumn(
            name, new Definition.Formula(parents, function), format, groupRanks.get(parents[0]));
    boolean breakable = columns.get(parents[0]).definition() instanceof Definition.Measure;
    rules.add(new Schema.Rule(ColumnSet.of(parents), column, breakable));
    return column;
  }

  int addIndependent(
      String name,
      boolean perHeader,
      ToLongFunction<RowLayout.Position> sampler,
      Formats.Format format) {
    int column = addColumn(name, new Definition.Independent(sampler), format, random.nextDouble());
    if (perHeader) {
      declareHeaderColumn(column);
    }
    return column;
  }

  int addDerived(String name, int parent, LongUnaryOperator function, Formats.Format format) {
    return addChild(name, new Definition.Derived(parent, function), format, false);
  }

  int addChild(String name, Definition.Child definition, Formats.Format format, boolean breakable) {
    int column = addColumn(name, definition, format, groupRanks.get(definition.parent()));
    rules.add(new Schema.Rule(ColumnSet.of(definition.parent()), column, breakable));
    if (headerColumns.contains(definition.parent())) {
      headerColumns = headerColumns.addColumn(column);
    }
    return column;
  }

  int addColumn(String name, Definition definition, Formats.Format format, double groupRank) {
    int nameCount = nameCounts.merge(name, 1, Integer::sum);
    columns.add(
        new Schema.Column(nameCount == 1 ? name : name + "_" + nameCount, definition, format));
    groupRanks.add(groupRank);
    return columns.size() - 1;
  }

  void declareKey(ColumnSet key) {
    rules.add(new Schema.Rule(key, ColumnSet.ROW_IDENTITY, true));
  }

  void declareHeaderColumn(int column) {
    headerColumns = headerColumns.addColumn(column);
    rules.add(new Schema.Rule(ColumnSet.of(HEADER_ID), column, true));
  }

  ToLongFunction<RowLayout.Position> createSampler(
      boolean perHeader, LongUnaryOperator distribution) {
    long salt = random.nextLong();
    return position ->
        distribution.applyAsLong(
            Hashing.hashValue(salt, perHeader ? position.headerIndex() : position.rowIndex()));
  }

  LongUnaryOperator createFlagDistribution() {
    return Distributions.mixValue(1, chooseElement(0.01, 0.05, 0.2, 0.5, 0.9), hash -> 0);
  }

  GappedSequence createIdSequence() {
    return new GappedSequence(random.nextLong(), ID_GROUP_SIZE);
  }

  Formats.Format drawSurrogateFormat(String name) {
    return random.nextInt(3) == 0
        ? Formats.createPrefixed(abbreviateName(name), random.nextInt(4, 9))
        : Formats.createInteger(chooseElement(1, 1000, 100_000));
  }

  String getNamePrefix(int column) {
    return columns.get(column).name().replaceFirst("_id$", "") + "_";
  }

  static String abbreviateName(String name) {
    return name.substring(0, 2).toUpperCase(Locale.ROOT);
  }

  @SafeVarargs
  final <T> T chooseElement(T... elements) {
    return elements[random.nextInt(elements.length)];
  }

  int chooseElement(List<Integer> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
