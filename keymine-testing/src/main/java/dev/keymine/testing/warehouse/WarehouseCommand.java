package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Hashing;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/generate-warehouse}: writes a fact table, or prints its keys and dependencies. */
@Command(
    name = "generate-warehouse",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Write the shards of a denormalized fact table. See docs/workloads.md.")
public final class WarehouseCommand implements Callable<Integer> {
  private static final int MAX_SHARD_COUNT = 100_000;
  private static final int CHURN_FILE_DIVISOR = 20;

  enum FileFormat {
    CSV,
    PARQUET
  }

  @Mixin TableOptions options = new TableOptions();

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Required without --print-expected.")
  @Nullable Path outputDirectory;

  @Option(names = "--format", paramLabel = "csv|parquet", description = "Default: csv.")
  FileFormat format = FileFormat.CSV;

  @Option(
      names = "--shards",
      paramLabel = "K",
      description = "The files of each night (default: 1).")
  int shardCount = 1;

  @Option(
      names = "--only-shard",
      paramLabel = "I",
      split = ",",
      description = "Write only these shards, counted from 0.")
  List<Integer> shardIndexes = new ArrayList<>();

  @Option(
      names = "--partitioning",
      paramLabel = "hash|range|random",
      description = "Default: hash.")
  Partitioner.Mode partitioning = Partitioner.Mode.HASH;

  @Option(names = "--shuffle-columns", description = "Write the columns in another order.")
  boolean shuffleColumns;

  @Option(names = "--churn", description = "Each night also deletes rows from some old files.")
  boolean churn;

  @Option(
      names = "--changed-only",
      description = "Write only the files that night T adds or rewrites.")
  boolean changedOnly;

  @Option(
      names = "--print-expected",
      description = "Print the result of the planted variant, and write no file.")
  boolean printExpected;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns a command line that exits with 2 on an invalid argument. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new WarehouseCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException {
    options.checkRange("--shards", shardCount, 1, MAX_SHARD_COUNT);
    shardIndexes.forEach(index -> options.checkRange("--only-shard", index, 0, shardCount - 1L));
    TableDesign design = options.drawDesign();
    if (shuffleColumns) {
      design = design.shuffleColumns(options.schemaSeed);
    }
    Table table = options.createTable(design);
    if (printExpected) {
      if (options.variant != TableOptions.Variant.PLANTED) {
        throw options.createUsageError("--print-expected requires --variant planted");
      }
      PrintWriter output = options.getCommandLine().getOut();
      output.print(design.formatExpectedListing(options.lastNight));
      return output.checkError() ? 1 : 0;
    }
    if (outputDirectory == null) {
      throw options.createUsageError("--output-directory is required");
    }
    List<ShardFile> files = listFiles(table, Files.createDirectories(outputDirectory));
    switch (format) {
      case CSV -> new CsvShards(options.threadCount).writeFiles(files);
      case PARQUET -> new ParquetShards(options.threadCount).writeFiles(files);
    }
    return 0;
  }

  private List<ShardFile> listFiles(Table table, Path directory) {
    List<ShardFile> files = new ArrayList<>();
    for (int night = 0; night <= options.lastNight; night++) {
      Partitioner partitioner =
          new Partitioner(
              partitioning,
              table.getSchema().layout(),
              table.getFirstRowIndex(night),
              table.getFirstRowIndex(night + 1),
              shardCount,
              Hashing.hashValue(~options.schemaSeed, night));
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        if (!shardIndexes.isEmpty() && !shardIndexes.contains(shardIndex)) {
          continue;
        }
        long[] churnSalts = findChurnSalts(night, shardIndex);
        boolean changed =
            night == options.lastNight
                || LongStream.of(churnSalts)
                    .anyMatch(salt -> salt == getChurnSalt() + options.lastNight);
        if (changed || !changedOnly) {
          String name =
              String.format(Locale.ROOT, "night-%02d-shard-%05d.%s", night, shardIndex, format)
                  .toLowerCase(Locale.ROOT);
          files.add(
              new ShardFile(directory.resolve(name), table, partitioner, shardIndex, churnSalts));
        }
      }
    }
    return files;
  }

  /** Returns a salt for each night that rewrites the file. */
  private long[] findChurnSalts(int creationNight, int shardIndex) {
    long fileIndex = (long) creationNight * shardCount + shardIndex;
    return LongStream.rangeClosed(creationNight + 1L, churn ? options.lastNight : 0)
        .filter(night -> {
          long oldFileCount = night * shardCount;
          return Hashing.permuteIndex(
                  Hashing.hashValue(getChurnSalt(), night), fileIndex, oldFileCount)
              < Math.ceilDiv(oldFileCount, CHURN_FILE_DIVISOR);
        })
        .map(night -> getChurnSalt() + night)
        .toArray();
  }

  private long getChurnSalt() {
    return Hashing.hashValue(options.schemaSeed, -2);
  }
}
