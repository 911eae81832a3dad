package dev.keymine.testing.analysts;

import dev.keymine.cli.generate.Distribution;
import dev.keymine.cli.generate.Mixing;
import dev.keymine.cli.generate.RowRanges;
import dev.keymine.testing.analysts.AnalystColumn.Format;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A denormalized fact table: a row id, an order id, skewed foreign keys, their attributes, measures
 * and flags. Most of its keys and dependencies are accidental. The rows do not depend on the
 * sharding.
 */
record AnalystTable(String name, int rowCount, List<AnalystColumn> columns) {
  /** The index of the column whose value several consecutive rows share. */
  private static final int ORDER_COLUMN = 1;

  /** Each further attribute would multiply the result by 1.5, to 700,000 items at 30 columns. */
  private static final int MAX_INDEPENDENT_COLUMN_COUNT = 21;

  private static final int MAX_TRACTABLE_COLUMN_COUNT = 30;

  static AnalystTable create(String name, long seed, int rowCount, int columnCount) {
    Random random = new Random(Mixing.hash(seed, columnCount));
    List<AnalystColumn> columns = new ArrayList<>();
    columns.add(new AnalystColumn(random.nextLong(), List.of(0), null, 1, Format.NUMBER));
    columns.add(
        new AnalystColumn(random.nextLong(), List.of(0), null, random.nextInt(2, 7), Format.CODE));
    List<Integer> foreignKeys = new ArrayList<>();
    while (columns.size() < columnCount) {
      if (columns.size() >= MAX_INDEPENDENT_COLUMN_COUNT
          && columnCount <= MAX_TRACTABLE_COLUMN_COUNT) {
        columns.add(createAuditColumn(random));
      } else if (columns.size() % 7 == 2) {
        foreignKeys.add(columns.size());
        columns.add(createForeignKey(random, rowCount));
      } else {
        columns.add(createAttribute(random, foreignKeys));
      }
    }
    return new AnalystTable(name, rowCount, List.copyOf(columns));
  }

  private static AnalystColumn createForeignKey(Random random, int rowCount) {
    Distribution distribution =
        Distribution.createZipf(Math.max(2, rowCount >> random.nextInt(2, 10)));
    return new AnalystColumn(
        random.nextLong(),
        List.of(random.nextBoolean() ? 0 : ORDER_COLUMN),
        random.nextInt(3) == 0 ? distribution.withNulls(0.3) : distribution,
        1,
        random.nextBoolean() ? Format.NUMBER : Format.CODE);
  }

  private static AnalystColumn createAttribute(Random random, List<Integer> foreignKeys) {
    long seed = random.nextLong();
    List<Integer> entity = List.of(foreignKeys.get(random.nextInt(foreignKeys.size())));
    List<Integer> fact = List.of(random.nextBoolean() ? 0 : ORDER_COLUMN);
    return switch (random.nextInt(10)) {
      case 0 -> new AnalystColumn(seed, entity, null, 1, Format.NAME);
      case 1 -> new AnalystColumn(seed, entity, null, random.nextInt(10, 200), Format.CODE);
      case 2, 3 ->
          new AnalystColumn(
              seed, entity, Distribution.createZipf(random.nextInt(5, 300)), 1, Format.NAME);
      case 4 ->
          new AnalystColumn(
              seed, fact, Distribution.createSkewed(random.nextInt(365, 2_000)), 1, Format.DATE);
      case 5 ->
          new AnalystColumn(
              seed, fact, Distribution.createZipf(1_000_000).withNulls(0.05), 1, Format.AMOUNT);
      case 6 ->
          new AnalystColumn(
              seed,
              List.of(entity.getFirst(), foreignKeys.getFirst()),
              Distribution.createUniform(100_000),
              1,
              Format.AMOUNT);
      case 7 ->
          new AnalystColumn(
              seed, fact, Distribution.createZipf(random.nextInt(10, 100)), 1, Format.NUMBER);
      default ->
          new AnalystColumn(
              seed,
              fact,
              Distribution.createUniform(random.nextInt(2, 7)).withValue(0, 0.8),
              1,
              Format.CODE);
    };
  }

  /**
   * Returns a unique column, a constant, a load batch, or the text for an earlier column's code.
   */
  private static AnalystColumn createAuditColumn(Random random) {
    long seed = random.nextLong();
    return switch (random.nextInt(6)) {
      case 0, 1 -> new AnalystColumn(seed, List.of(0), null, 1, Format.NAME);
      case 2 -> new AnalystColumn(seed, List.of(0), null, Integer.MAX_VALUE, Format.CODE);
      case 3 -> new AnalystColumn(seed, List.of(ORDER_COLUMN), null, 2_000, Format.DATE);
      default ->
          new AnalystColumn(
              seed, List.of(random.nextInt(MAX_INDEPENDENT_COLUMN_COUNT)), null, 1, Format.NAME);
    };
  }

  /** Returns the glob of the table's shards, relative to a data root. */
  String getPattern() {
    return "analysts/" + name + "/*.csv";
  }

  void writeShard(Path dataRoot, int shardIndex, int shardCount) {
    Path directory = dataRoot.resolve("analysts").resolve(name);
    RowRanges ranges = new RowRanges(rowCount, shardCount);
    try (Writer output =
        Files.newBufferedWriter(
            Files.createDirectories(directory).resolve("part-%05d.csv".formatted(shardIndex)))) {
      output.write(
          IntStream.range(0, columns.size())
              .mapToObj(index -> "column_" + index)
              .collect(Collectors.joining(",", "", "\n")));
      StringBuilder line = new StringBuilder();
      for (long row = ranges.getStartRow(shardIndex);
          row < ranges.getStartRow(shardIndex + 1);
          row++) {
        long[] ids = computeRowIds(row);
        line.setLength(0);
        for (int column = 0; column < ids.length; column++) {
          columns.get(column).appendValue(ids[column], line);
          line.append(column + 1 < ids.length ? ',' : '\n');
        }
        output.append(line);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a non-negative number for each value, indexed by column and row. */
  int[][] computeValueNumbers() {
    int[][] numbers = new int[columns.size()][rowCount];
    IntStream.range(0, rowCount)
        .parallel()
        .forEach(row -> {
          long[] ids = computeRowIds(row);
          for (int column = 0; column < ids.length; column++) {
            numbers[column][row] = Math.toIntExact(ids[column] - Distribution.NULL_ID);
          }
        });
    return numbers;
  }

  private long[] computeRowIds(long row) {
    long[] ids = new long[columns.size()];
    ids[0] = row;
    for (int column = 1; column < ids.length; column++) {
      ids[column] = columns.get(column).computeId(ids);
    }
    return ids;
  }
}
