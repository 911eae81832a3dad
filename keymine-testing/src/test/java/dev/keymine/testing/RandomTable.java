package dev.keymine.testing;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A small seeded table with the structure that the search has special cases for.
 *
 * @param rows NULL is null
 */
public record RandomTable(int columnCount, List<List<String>> rows) {
  private static final int[] DOMAIN_SIZES = {2, 2, 3, 3, 4, 5, 8, 16, 50, 1000};

  /** Values that differ as text, although a reader or an encoder could conflate them. */
  private static final List<String> CONFUSABLE_VALUES =
      List.of(
          "1",
          "01",
          "1.0",
          "1.00",
          "+1",
          " 1",
          "1 ",
          "",
          "0",
          "-0",
          "00",
          "a",
          "A",
          "a,b",
          "a\"b",
          "a\nb",
          "\u00e9",
          "e\u0301",
          "NULL",
          "2024-01-01",
          "2024-1-1",
          "9223372036854775807",
          "9223372036854775808",
          "-9223372036854775808",
          "12345678",
          "123456789");

  /** Returns a table of up to 10 columns. */
  public static RandomTable createNarrow(SplittableRandom random, int maximumRowCount) {
    int rowCount =
        random.nextInt(12) == 0
            ? random.nextInt(3)
            : random.nextInt(2, 3 + (maximumRowCount >> random.nextInt(5)));
    return create(random, random.nextInt(1, 11), rowCount);
  }

  /**
   * Returns a table of 62 to 140 columns that stay distinct classes, with a sparse result. A few
   * columns are random. Each other one is constant except in one row, which otherwise copies an
   * earlier row, so that nothing determines it and every key contains it.
   */
  public static RandomTable createWide(SplittableRandom random) {
    RandomTable core = create(random, random.nextInt(4, 11), random.nextInt(5, 40));
    int columnCount = random.nextBoolean() ? random.nextInt(62, 72) : random.nextInt(72, 141);
    List<List<String>> rows = new ArrayList<>();
    for (List<String> coreRow : core.rows()) {
      rows.add(
          Stream.concat(coreRow.stream(), Stream.generate(() -> "0")).limit(columnCount).toList());
    }
    for (int column = core.columnCount(); column < columnCount; column++) {
      List<String> row = new ArrayList<>(rows.get(random.nextInt(rows.size())));
      row.set(column, "1");
      if (random.nextInt(columnCount) < 4) {
        // The column now takes part in dependencies among the random columns.
        row.set(random.nextInt(core.columnCount()), "fresh");
      }
      rows.add(row);
    }
    List<Integer> order = IntStream.range(0, columnCount).boxed().collect(Collectors.toList());
    Collections.shuffle(order, random);
    return new RandomTable(
        columnCount, rows.stream().map(row -> order.stream().map(row::get).toList()).toList());
  }

  /** Returns a table with one column per character of each row. */
  public static RandomTable parse(String... rows) {
    return new RandomTable(
        rows[0].length(), Stream.of(rows).map(row -> List.of(row.split(""))).toList());
  }

  /** Returns independent columns, each with {@code valueCount} equally frequent values. */
  public static RandomTable createUniform(
      SplittableRandom random, int columnCount, int rowCount, int valueCount) {
    return new RandomTable(
        columnCount,
        Stream.generate(
                () -> random.ints(columnCount, 0, valueCount).mapToObj(Integer::toString).toList())
            .limit(rowCount)
            .toList());
  }

  public static RandomTable create(SplittableRandom random, int columnCount, int rowCount) {
    List<int[]> idColumns = new ArrayList<>();
    while (idColumns.size() < columnCount) {
      idColumns.add(createIds(random, rowCount, idColumns));
    }
    List<List<String>> columns =
        idColumns.stream().map(ids -> formatValues(random, ids)).collect(Collectors.toList());
    Collections.shuffle(columns, random);
    List<List<String>> rows = transposeColumns(columns, rowCount);
    // Duplicates and near-duplicates: the only witnesses against keys that otherwise hold.
    for (int i = random.nextInt(-3, 4); i > 0 && rowCount > 1; i--) {
      List<String> copy = new ArrayList<>(rows.get(random.nextInt(rowCount)));
      for (int changeCount = random.nextInt(4); changeCount > 0; changeCount--) {
        int column = random.nextInt(columnCount);
        copy.set(
            column,
            random.nextBoolean() ? "fresh" + i : rows.get(random.nextInt(rowCount)).get(column));
      }
      rows.set(random.nextInt(rowCount), copy);
    }
    return new RandomTable(columnCount, rows);
  }

  public static String getColumnName(int column) {
    return "c" + column;
  }

  /** Returns the groups of {@code rows} that are equal on {@code columns}. */
  public static Collection<List<List<String>>> groupRows(
      List<List<String>> rows, List<Integer> columns, boolean nullsDistinct) {
    Function<List<String>, Object> toKey =
        row -> {
          List<String> key = columns.stream().map(row::get).toList();
          return nullsDistinct && key.contains(null) ? new Object() : key;
        };
    return rows.stream().collect(Collectors.groupingBy(toKey)).values();
  }

  @Override
  public String toString() {
    return "%d rows, %d columns%s"
        .formatted(
            rows.size(),
            columnCount,
            rows.size() * columnCount <= 300 ? ": " + rows : " (too large to print)");
  }

  public List<Integer> listColumns() {
    return IntStream.range(0, columnCount).boxed().toList();
  }

  /** Writes the rows to CSV shards, of which some may be empty. */
  public List<Path> writeShards(Path directory, int shardCount, SplittableRandom random)
      throws IOException {
    List<String> header = listColumns().stream().map(RandomTable::getColumnName).toList();
    ShardTexts shards = new ShardTexts(header, shardCount);
    int partitioning = random.nextInt(4);
    int shardingColumn = random.nextInt(columnCount);
    for (int i = 0; i < rows.size(); i++) {
      int shard =
          switch (partitioning) {
            case 0 -> random.nextInt(shardCount);
            case 1 -> random.nextInt(1 + random.nextInt(shardCount));
            case 2 -> i * shardCount / rows.size();
            default -> Math.floorMod(Objects.hashCode(rows.get(i).get(shardingColumn)), shardCount);
          };
      shards.addRow(shard, rows.get(i));
    }
    return shards.writeFiles(directory, StandardCharsets.UTF_8);
  }

  private static int[] createIds(SplittableRandom random, int rowCount, List<int[]> earlier) {
    int size = DOMAIN_SIZES[random.nextInt(DOMAIN_SIZES.length)];
    int[] first =
        earlier.isEmpty() ? new int[rowCount] : earlier.get(random.nextInt(earlier.size()));
    int[] second = earlier.isEmpty() ? first : earlier.get(random.nextInt(earlier.size()));
    long seed = random.nextLong();
    IntUnaryOperator generator =
        switch (random.nextInt(16)) {
          case 0 -> _ -> 0;
          case 1 -> row -> row;
          case 2 -> row -> first[row];
          case 3, 4 -> row -> new SplittableRandom(seed + first[row]).nextInt(size);
          case 5, 6 ->
              row -> new SplittableRandom(seed + first[row] * 10_007L + second[row]).nextInt(size);
          case 7, 8 -> _ -> random.nextInt(10) < 5 ? 0 : random.nextInt(rowCount);
          case 9 -> _ -> random.nextInt(rowCount);
          default -> _ -> random.nextInt(size);
        };
    return IntStream.range(0, rowCount).map(generator).toArray();
  }

  private static List<String> formatValues(SplittableRandom random, int[] ids) {
    int nullId = random.nextInt(-5, 2);
    int offset = random.nextInt(CONFUSABLE_VALUES.size());
    IntFunction<String> format =
        switch (random.nextInt(5)) {
          case 0 -> id -> "a value that is longer than any fixed-width code " + id;
          case 1 ->
              id ->
                  id < CONFUSABLE_VALUES.size()
                      ? CONFUSABLE_VALUES.get((id + offset) % CONFUSABLE_VALUES.size())
                      : "v" + id;
          case 2 -> id -> Long.toString((id - 2) * 4_294_967_296L);
          default -> Integer::toString;
        };
    return Arrays.stream(ids).mapToObj(id -> id == nullId ? null : format.apply(id)).toList();
  }

  private static List<List<String>> transposeColumns(List<List<String>> columns, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
        .collect(Collectors.toList());
  }
}
