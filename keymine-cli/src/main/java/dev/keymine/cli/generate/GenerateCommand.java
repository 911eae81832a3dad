package dev.keymine.cli.generate;

import dev.keymine.cli.generate.TpchTable.Partitioning;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keymine generate}: writes benchmark tables. */
@Command(
    name = "generate",
    description = "Write a benchmark table as CSV or Parquet shards.",
    subcommands = {
      GenerateCommand.Planted.class,
      GenerateCommand.Dense.class,
      GenerateCommand.Lineitem.class,
      GenerateCommand.RandomColumns.class
    },
    footer = {
      "%nExamples:",
      "  keymine generate planted --rows 2000000 --shards 4 --output-directory data",
      "  keymine generate dense --rows 100000 --format parquet --output-directory data"
    })
public final class GenerateCommand {
  /**
   * The planted table's result in canonical format. Listings skip names with an underscore first.
   */
  public static final String EXPECTED_FILE_NAME = "_expected.canonical";

  @Command(
      name = "planted",
      description = "Shipments, 60 columns, with the known result in " + EXPECTED_FILE_NAME + ".",
      footerHeading = "%nExample:%n",
      footer = "  keymine generate planted --rows 1000000 --shards 4 --output-directory data")
  static final class Planted implements Callable<Integer> {
    @Mixin ShardOptions output = new ShardOptions();

    @Option(
        names = "--rows",
        required = true,
        paramLabel = "N",
        description = "Rows in all shards.")
    long rowCount;

    @Option(
        names = "--heavy-share",
        paramLabel = "SHARE",
        description = "Share of the rows that go to one consignee (default: 0.3).")
    double heavyShare = 0.3;

    @Override
    public Integer call() throws IOException {
      output.checkOptions();
      ShardOptions.checkRange(
          "--rows", rowCount, PlantedTable.MINIMUM_ROW_COUNT, PlantedTable.MAXIMUM_ROW_COUNT);
      ShardOptions.checkRange("--heavy-share", heavyShare, 0, 1);
      PlantedTable table =
          new PlantedTable(new RowRanges(rowCount, output.shardCount), output.seed, heavyShare);
      output.writeShards("planted", table);
      List<String> expected = table.getModel().getRules().listImpliedItems();
      Files.writeString(
          output.directory.resolve(EXPECTED_FILE_NAME), String.join("\n", expected) + "\n");
      return 0;
    }
  }

  @Command(
      name = "random",
      description = "Independent integer columns, uniform or skewed.",
      footerHeading = "%nExample:%n",
      footer = "  keymine generate random --rows 1000000 --zipf --output-directory data")
  static final class RandomColumns implements Callable<Integer> {
    private static final int MAXIMUM_COLUMN_COUNT = 1000;

    @Mixin ShardOptions output = new ShardOptions();

    @Option(
        names = "--rows",
        required = true,
        paramLabel = "N",
        description = "Rows in all shards.")
    long rowCount;

    @Option(names = "--columns", paramLabel = "N", description = "Default: 14.")
    int columnCount = 14;

    @Option(
        names = "--values",
        paramLabel = "N",
        description = "Distinct values of a column (default: 1000).")
    long valueCount = 1000;

    @Option(names = "--zipf", description = "Draw the values by Zipf's law.")
    boolean zipf;

    @Option(
        names = "--heavy-share",
        paramLabel = "SHARE",
        description = "Share of the rows on which a heavy column is 0 (default: 0).")
    double heavyShare;

    @Option(
        names = "--heavy-columns",
        paramLabel = "N",
        description = "How many columns are heavy (default: 1).")
    int heavyColumnCount = 1;

    @Override
    public Integer call() throws IOException {
      output.checkOptions();
      ShardOptions.checkRange("--rows", rowCount, 0, PlantedTable.MAXIMUM_ROW_COUNT);
      ShardOptions.checkRange("--columns", columnCount, 1, MAXIMUM_COLUMN_COUNT);
      ShardOptions.checkRange("--values", valueCount, 1, 1L << 62);
      ShardOptions.checkRange("--heavy-share", heavyShare, 0, 1);
      ShardOptions.checkRange("--heavy-columns", heavyColumnCount, 0, columnCount);
      Distribution base =
          zipf ? Distribution.createZipf(valueCount) : Distribution.createUniform(valueCount);
      List<Distribution> distributions =
          IntStream.range(0, columnCount)
              .mapToObj(index -> index < heavyColumnCount ? base.withValue(0, heavyShare) : base)
              .toList();
      output.writeShards(
          "random",
          new RandomColumnsTable(
              new RowRanges(rowCount, output.shardCount), output.seed, distributions));
      return 0;
    }
  }

  /** The options that the TPC-H tables share. */
  static final class TpchOptions {
    @Mixin ShardOptions output = new ShardOptions();

    @Option(names = "--shuffle-columns", description = "Order the columns by --seed.")
    boolean shuffleColumns;

    @Option(
        names = "--partitioning",
        paramLabel = "P",
        description = "range (default), or interleaved, which spreads each order over shards.")
    Partitioning partitioning = Partitioning.RANGE;

    void writeTable(String name, TpchRows rows, long rowCount, boolean joined) throws IOException {
      OptionalLong seed = shuffleColumns ? OptionalLong.of(output.seed) : OptionalLong.empty();
      RowRanges ranges = new RowRanges(rowCount, output.shardCount);
      output.writeShards(name, new TpchTable(rows, ranges, partitioning, joined, seed));
    }
  }

  @Command(
      name = "dense",
      description = "Denormalized TPC-H, 57 columns, millions of results.",
      footerHeading = "%nExample:%n",
      footer = "  keymine generate dense --rows 10000 --output-directory data")
  static final class Dense implements Callable<Integer> {
    private static final long MAXIMUM_ROW_COUNT = 50_000_000_000L;

    @Mixin TpchOptions options = new TpchOptions();

    @Option(
        names = "--rows",
        required = true,
        paramLabel = "N",
        description = "Rows in all shards.")
    long rowCount;

    @Override
    public Integer call() throws IOException {
      options.output.checkOptions();
      ShardOptions.checkRange("--rows", rowCount, 0, MAXIMUM_ROW_COUNT);
      TpchRows rows = new TpchRows((double) TpchRows.chooseScaleFactor(rowCount));
      options.writeTable("dense", rows, rowCount, true);
      return 0;
    }
  }

  @Command(
      name = "lineitem",
      description = "TPC-H's lineitem, 16 columns.",
      footerHeading = "%nExample:%n",
      footer = "  keymine generate lineitem --scale-factor 0.1 --output-directory data")
  static final class Lineitem implements Callable<Integer> {
    @Mixin TpchOptions options = new TpchOptions();

    @Option(
        names = "--scale-factor",
        required = true,
        paramLabel = "SF",
        description = "1 gives 6,001,215 rows.")
    double scaleFactor;

    @Override
    public Integer call() throws IOException {
      options.output.checkOptions();
      ShardOptions.checkRange("--scale-factor", scaleFactor, 0.001, TpchRows.MAXIMUM_SCALE_FACTOR);
      TpchRows rows = new TpchRows(scaleFactor);
      options.writeTable("lineitem", rows, rows.getLineItemCount(), false);
      return 0;
    }
  }
}
