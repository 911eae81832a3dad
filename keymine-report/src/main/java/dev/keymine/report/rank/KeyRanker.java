package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.Expansion;
import dev.keymine.report.query.TopK;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Ranks keys by size, then by their number of columns with NULLs, then by value width. */
public final class KeyRanker {
  private static final Comparator<RankedKey> ORDER =
      Comparator.<RankedKey>comparingInt(key -> key.columns().length)
          .thenComparingInt(RankedKey::nullableCount)
          .thenComparingDouble(RankedKey::averageBytes)
          .thenComparing(RankedKey::columns, Arrays::compare);

  private final ResultReader reader;
  private final List<ColumnStatistics> columns;

  /** The allowed columns of each class, the preferred one first. */
  private final List<int[]> classes;

  /** Considers only keys whose columns {@code allowed} all accepts. */
  public KeyRanker(ResultReader reader, IntPredicate allowed) {
    this.reader = reader;
    columns = reader.getHeader().columns();
    classes =
        sortClasses(reader.getHeader()).stream()
            .map(columnClass -> Arrays.stream(columnClass).filter(allowed).toArray())
            .toList();
  }

  private record RankedKey(
      int[] columns, int nullableCount, double averageBytes, Expansion variants) {}

  /** Returns the classes with the best identifier of each first: free of NULLs, then narrow. */
  static List<int[]> sortClasses(ProfileResult header) {
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(
                column -> header.columns().get(column).nullCount() > 0)
            .thenComparingDouble(column -> header.columns().get(column).averageValueBytes());
    return header.columnClasses().stream()
        .map(columnClass ->
            Arrays.stream(columnClass).boxed().sorted(preference).mapToInt(i -> i).toArray())
        .toList();
  }

  /** Returns the best key without NULLs among the columns that {@code allowed} accepts. */
  public static Optional<List<String>> findPrimaryKey(ResultReader reader, IntPredicate allowed) {
    IntPredicate hasNoNull = column -> reader.getHeader().columns().get(column).nullCount() == 0;
    return new KeyRanker(reader, allowed.and(hasNoNull))
        .findTopKeys(1).stream()
            .map(Summary.Key::columns)
            .filter(key -> !key.isEmpty())
            .findFirst();
  }

  /**
   * Returns the best {@code count} keys. A composite key that differs from a better one only by an
   * equivalent column is included only if there are too few others.
   */
  public List<Summary.Key> findTopKeys(int count) {
    TopK<RankedKey> top = new TopK<>(count, ORDER);
    reader
        .selectItems(ItemFilter.ALL)
        .mapBlocks(block -> rankBlock(block, count))
        .forEach(top::offerAll);
    List<RankedKey> keys = new ArrayList<>();
    List<RankedKey> compositeVariants = new ArrayList<>();
    for (RankedKey key : top.toSortedList()) {
      keys.add(key);
      long variantCount = Math.min(count, key.variants().countItems());
      List<RankedKey> target = key.columns().length == 1 ? keys : compositeVariants;
      for (long index = 1; index < variantCount && target.size() < 2 * count; index++) {
        target.add(rankKey(key.variants(), index));
      }
    }
    return Stream.concat(keys.stream().sorted(ORDER), compositeVariants.stream())
        .limit(count)
        .sorted(ORDER)
        .map(this::describeKey)
        .toList();
  }

  private TopK<RankedKey> rankBlock(ItemBlock block, int count) {
    TopK<RankedKey> top = new TopK<>(count, ORDER);
    for (int i = 0; i < block.size(); i++) {
      RankedKey threshold = top.getThreshold();
      if (Blocks.isKey(block, i)
          && (threshold == null
              || Blocks.countBits(block.lhs(), i) <= threshold.columns().length)) {
        Expansion variants =
            new Expansion(Blocks.listClasses(block, i, classes), Expansion.createKeyRhs());
        if (variants.countItems() > 0) {
          top.offer(rankKey(variants, 0));
        }
      }
    }
    return top;
  }

  private RankedKey rankKey(Expansion variants, long variantIndex) {
    int[] keyColumns = variants.getLhsColumns(variantIndex);
    int nullableCount = 0;
    double averageBytes = 0;
    for (int column : keyColumns) {
      nullableCount += columns.get(column).nullCount() > 0 ? 1 : 0;
      averageBytes += columns.get(column).averageValueBytes();
    }
    return new RankedKey(keyColumns, nullableCount, averageBytes, variants);
  }

  private Summary.Key describeKey(RankedKey key) {
    int[] nullable =
        Arrays.stream(key.columns()).filter(i -> columns.get(i).nullCount() > 0).toArray();
    return new Summary.Key(
        Names.getNames(reader.getColumnNames(), key.columns()),
        Names.getNames(reader.getColumnNames(), nullable),
        key.averageBytes());
  }
}
