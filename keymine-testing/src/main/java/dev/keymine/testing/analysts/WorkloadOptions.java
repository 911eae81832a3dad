package dev.keymine.testing.analysts;

import dev.keymine.cli.generate.Mixing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Selects the tables. Every command of one benchmark needs the same values. */
final class WorkloadOptions {
  static final int TABLE_COUNT = 50;

  private static final int MAX_ROW_COUNT = 5_000_000;
  private static final int MIN_ROW_COUNT = 50_000;

  @Option(names = "--seed", paramLabel = "K", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiplies the row counts of the 50 tables. Default: 1.")
  double scale = 1;

  /** Returns tables of 10 to 30 columns, whose row counts follow Zipf's law, the largest first. */
  List<AnalystTable> listMixedTables() {
    double exponent =
        StrictMath.log((double) MAX_ROW_COUNT / MIN_ROW_COUNT) / StrictMath.log(TABLE_COUNT);
    Random random = new Random(Mixing.hash(seed, 0));
    List<AnalystTable> tables = new ArrayList<>();
    for (int rank = 1; rank <= TABLE_COUNT; rank++) {
      int rowCount =
          Math.toIntExact(Math.round(scale * MAX_ROW_COUNT / StrictMath.pow(rank, exponent)));
      tables.add(createTable("table-%02d".formatted(rank), rowCount, random.nextInt(10, 31)));
    }
    return tables;
  }

  AnalystTable createSmallTable() {
    return createTable("small", 100_000, 20);
  }

  /** Returns a table whose search never completes. It has no expected result. */
  AnalystTable createWideTable() {
    return createTable("wide", 100_000, 200);
  }

  /** Returns the tables that have an expected result. */
  List<AnalystTable> listCheckedTables() {
    return Stream.concat(listMixedTables().stream(), Stream.of(createSmallTable())).toList();
  }

  private AnalystTable createTable(String prefix, int rowCount, int columnCount) {
    return AnalystTable.create(
        "%s-%dx%d-seed%d".formatted(prefix, rowCount, columnCount, seed),
        Mixing.hash(seed, prefix.hashCode()),
        rowCount,
        columnCount);
  }
}
