package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Hashing;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/generate-warehouse}: writes a fact table, or prints its keys and dependencies. */
@Command(
    name = "generate-warehouse",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Write the shards of a denormalized fact table. See docs/workloads.md.")
public final class WarehouseCommand implements Callable<Integer> {
  private static final long MAX_ROW_COUNT = 1_000_000_000_000L;
  private static final int MAX_SHARD_COUNT = 100_000;
  private static final int MAX_THREAD_COUNT = 4096;
  private static final int CHURN_FILE_DIVISOR = 20;

  enum Variant {
    PLANTED,
    NATURAL
  }

  enum FileFormat {
    CSV,
    PARQUET
  }

  @Option(
      names = "--schema-seed",
      required = true,
      paramLabel = "S",
      description = "Selects the columns, rules and values.")
  long schemaSeed;

  @Option(
      names = "--rows",
      required = true,
      paramLabel = "N",
      description = "The row count of night 0.")
  long rowCount;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Required without --print-expected.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--variant",
      paramLabel = "planted|natural",
      description = "Whether pairs of rows refute the accidental items (default: planted).")
  Variant variant = Variant.PLANTED;

  @Option(names = "--format", paramLabel = "csv|parquet", description = "Default: csv.")
  FileFormat format = FileFormat.CSV;

  @Option(names = "--columns", paramLabel = "C", description = "From 20 to 120 (default: 60).")
  int columnCount = 60;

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

  @Option(
      names = "--night",
      paramLabel = "T",
      description = "From 0 (default) to 60. Each night adds files.")
  int lastNight;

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

  @Option(names = "--threads", paramLabel = "N", description = "Default: all cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Spec @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns a command line that exits with 2 on an invalid argument. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new WarehouseCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException {
    checkRange("--rows", rowCount, 1, MAX_ROW_COUNT);
    checkRange(
        "--columns", columnCount, TableDesign.MIN_COLUMN_COUNT, TableDesign.MAX_COLUMN_COUNT);
    checkRange("--shards", shardCount, 1, MAX_SHARD_COUNT);
    checkRange("--night", lastNight, 0, TableDesign.MAX_NIGHT);
    checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    shardIndexes.forEach(index -> checkRange("--only-shard", index, 0, shardCount - 1L));
    TableDesign design = TableDesign.drawDesign(schemaSeed, columnCount, rowCount);
    Set<ColumnSet> differences =
        variant == Variant.PLANTED ? design.findArmstrongDifferences() : Set.of();
    checkRange(
        "--rows for this --schema-seed and --columns",
        rowCount,
        Table.computeMinimumRowCount(differences.size()),
        MAX_ROW_COUNT);
    if (printExpected) {
      if (variant != Variant.PLANTED) {
        throw createUsageError("--print-expected requires --variant planted");
      }
      PrintWriter output = getCommandLine().getOut();
      output.print(design.formatExpectedListing(lastNight));
      return output.checkError() ? 1 : 0;
    }
    if (outputDirectory == null) {
      throw createUsageError("--output-directory is required");
    }
    List<ShardFile> files =
        listFiles(
            new Table(design, differences, rowCount, schemaSeed),
            Files.createDirectories(outputDirectory));
    switch (format) {
      case CSV -> new CsvShards(threadCount).writeFiles(files);
      case PARQUET -> new ParquetShards(threadCount).writeFiles(files);
    }
    return 0;
  }

  private List<ShardFile> listFiles(Table table, Path directory) {
    List<ShardFile> files = new ArrayList<>();
    for (int night = 0; night <= lastNight; night++) {
      Partitioner partitioner =
          new Partitioner(
              partitioning,
              table.getSchema().layout(),
              table.getFirstRowIndex(night),
              table.getFirstRowIndex(night + 1),
              shardCount,
              Hashing.hashValue(~schemaSeed, night));
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        if (!shardIndexes.isEmpty() && !shardIndexes.contains(shardIndex)) {
          continue;
        }
        long[] churnSalts = findChurnSalts(night, shardIndex);
        boolean changed =
            night == lastNight
                || LongStream.of(churnSalts).anyMatch(salt -> salt == getChurnSalt() + lastNight);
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
    return LongStream.rangeClosed(creationNight + 1L, churn ? lastNight : 0)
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
    return Hashing.hashValue(schemaSeed, -2);
  }

  private void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createUsageError(
          "%s must be from %d to %d: %d".formatted(option, minimum, maximum, value));
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(getCommandLine(), message);
  }

  private CommandLine getCommandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
