package dev.keymine.engine.encoding.worker;

import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows by shard. A null value is NULL. */
record TestTable(int columnCount, List<List<String[]>> shards) {
  interface ColumnGenerator {
    String generateValue(SplittableRandom random, int shardIndex);
  }

  /** Columns that between them take every staged form and every kind of code. */
  static final List<ColumnGenerator> MIXED_COLUMNS =
      List.of(
          (_, _) -> null,
          (random, _) ->
              List.of("", "0", "00", "a", "a\0", "é", "-0", "0.0").get(random.nextInt(8)),
          (random, _) ->
              random.nextInt(10) == 0 ? null : Integer.toString(random.nextInt(-50_000, 50_000)),
          (random, _) -> "Customer#%09d".formatted(random.nextInt(40_000)),
          (random, _) ->
              Instant.ofEpochSecond(1_700_000_000L + 977L * random.nextInt(60_000)).toString(),
          (random, _) ->
              "%d%016d".formatted(random.nextInt(99), 123_456_789_012L * random.nextInt(80_000)),
          (random, _) -> random.nextInt(3) == 0 ? null : createWord(random.nextInt(200_000)),
          (random, _) -> createWord(random.nextInt(300)).substring(0, 3) + random.nextInt(500),
          (random, shardIndex) ->
              shardIndex == 0
                  ? createWord(random.nextInt(500_000))
                  : createWord(random.nextInt(50)),
          (random, shardIndex) -> Integer.toString(random.nextInt(shardIndex == 0 ? 90_000 : 100)),
          (random, shardIndex) ->
              shardIndex == 0 ? createWord(random.nextInt(500_000)) : "n" + random.nextInt(90_000));

  static TestTable generateTable(long seed, List<ColumnGenerator> columns, int... shardRowCounts) {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<String[]>> shards = new ArrayList<>();
    for (int rowCount : shardRowCounts) {
      int shardIndex = shards.size();
      shards.add(
          Stream.generate(() ->
                  columns.stream()
                      .map(column -> column.generateValue(random, shardIndex))
                      .toArray(String[]::new))
              .limit(rowCount)
              .toList());
    }
    return new TestTable(columns.size(), shards);
  }

  /** Returns 3 to 50 letters that depend on {@code id} only. */
  static String createWord(long id) {
    SplittableRandom random = new SplittableRandom(id);
    StringBuilder word = new StringBuilder();
    random.ints(random.nextInt(3, 51), 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }

  TableSchema getSchema() {
    return new TableSchema(
        IntStream.range(0, columnCount)
            .mapToObj(i -> new TableColumn("c" + i, DataType.TEXT, null))
            .toList(),
        new CsvDialect(",", false, 0, "NULL"));
  }

  String formatCsv(int shardIndex) {
    StringBuilder csv = new StringBuilder();
    for (String[] row : shards.get(shardIndex)) {
      csv.append(
          Arrays.stream(row)
              .map(value -> value == null ? "NULL" : '"' + value + '"')
              .collect(Collectors.joining(",", "", "\n")));
    }
    return csv.toString();
  }
}
