package dev.keymine.cli.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Computes the value ids of a row from its index, so that all rows obey a set of rules. Columns are
 * declared in table order, and depend only on earlier ones.
 */
final class RowModel {
  /** A declared column. Its ids are below {@code domainSize}. */
  record Column(int index, String name, ValueFormat format, long domainSize) {}

  /** A column that {@link #addKey} is to declare. */
  record KeyPart(String name, ValueFormat format, long minimumDomainSize) {}

  private interface Step {
    void computeIds(long rowIndex, long[] ids);
  }

  private final long rowCount;
  private final SplittableRandom seeds;
  private final List<Column> columns = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<RuleSet.Rule> rules = new ArrayList<>();

  RowModel(long rowCount, long seed) {
    this.rowCount = rowCount;
    seeds = new SplittableRandom(seed);
  }

  List<Column> getColumns() {
    return List.copyOf(columns);
  }

  RuleSet getRules() {
    return new RuleSet(columns.size(), List.copyOf(rules));
  }

  void computeIds(long rowIndex, long[] ids) {
    for (Step step : steps) {
      step.computeIds(rowIndex, ids);
    }
  }

  /**
   * Declares a column that {@code lhs} determines, or an independent one if {@code lhs} is empty.
   */
  Column addColumn(String name, ValueFormat format, Distribution distribution, Column... lhs) {
    Column column = declareColumn(name, format, distribution.size());
    steps.add(
        new SampleStep(seeds.nextLong(), toIndexes(List.of(lhs)), distribution, column.index()));
    if (lhs.length > 0) {
      rules.add(new RuleSet.Rule(toMask(List.of(lhs)), 1L << column.index()));
    }
    return column;
  }

  /** Declares a column that determines {@code source}, and that {@code source} determines. */
  void addEquivalentColumn(String name, ValueFormat format, Column source) {
    Column column = declareColumn(name, format, source.domainSize());
    int index = column.index();
    steps.add(
        new PermutationStep(
            seeds.nextLong(),
            new int[0],
            new Column[] {source},
            new Column[] {column},
            source.domainSize()));
    rules.add(new RuleSet.Rule(1L << source.index(), 1L << index));
    rules.add(new RuleSet.Rule(1L << index, 1L << source.index()));
  }

  /**
   * Declares {@code parts} so that they are a key together with {@code shared}, and returns them.
   *
   * <p>{@code shared} and {@code source} must be a key together, and {@code source} has no NULLs;
   * an empty {@code source} stands for the row index. The parts are the digits of a permutation of
   * the source, which the shared values select. Equal shared values and parts thus imply an equal
   * source. The domain of the last part grows until the digits can hold every source value.
   */
  List<Column> addKey(List<Column> shared, List<Column> source, KeyPart... parts) {
    long sourceSize =
        source.isEmpty()
            ? rowCount
            : source.stream().mapToLong(Column::domainSize).reduce(1, Math::multiplyExact);
    List<Column> added = new ArrayList<>();
    long capacity = 1;
    for (KeyPart part : parts) {
      long requiredSize = added.size() == parts.length - 1 ? Math.ceilDiv(sourceSize, capacity) : 1;
      long domainSize = Math.max(part.minimumDomainSize(), requiredSize);
      added.add(declareColumn(part.name(), part.format(), domainSize));
      capacity = Math.multiplyExact(capacity, domainSize);
    }
    steps.add(
        new PermutationStep(
            seeds.nextLong(),
            toIndexes(shared),
            source.toArray(Column[]::new),
            added.toArray(Column[]::new),
            capacity));
    rules.add(new RuleSet.Rule(toMask(shared) | toMask(added), -1L));
    return added;
  }

  private record SampleStep(long seed, int[] lhs, Distribution distribution, int index)
      implements Step {
    @Override
    public void computeIds(long rowIndex, long[] ids) {
      ids[index] =
          distribution.sampleId(
              lhs.length == 0 ? Mixing.hash(seed, rowIndex) : hashIds(seed, ids, lhs));
    }
  }

  private record PermutationStep(
      long seed, int[] shared, Column[] source, Column[] parts, long capacity) implements Step {
    @Override
    public void computeIds(long rowIndex, long[] ids) {
      long number = source.length == 0 ? rowIndex : 0;
      for (Column column : source) {
        number = number * column.domainSize() + ids[column.index()];
      }
      number = Mixing.permuteValue(hashIds(seed, ids, shared), number, capacity);
      for (int i = parts.length - 1; i > 0; i--) {
        ids[parts[i].index()] = number % parts[i].domainSize();
        number /= parts[i].domainSize();
      }
      ids[parts[0].index()] = number;
    }
  }

  private Column declareColumn(String name, ValueFormat format, long domainSize) {
    Column column = new Column(columns.size(), name, format, domainSize);
    columns.add(column);
    return column;
  }

  private static long hashIds(long seed, long[] ids, int[] indexes) {
    long hash = seed;
    for (int index : indexes) {
      hash = Mixing.hash(hash, ids[index]);
    }
    return hash;
  }

  private static int[] toIndexes(List<Column> columns) {
    return columns.stream().mapToInt(Column::index).toArray();
  }

  private static long toMask(List<Column> columns) {
    return columns.stream().mapToLong(column -> 1L << column.index()).reduce(0, (a, b) -> a | b);
  }
}
