package dev.keymine.cli.generate;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all generated tables share, and the writing of their shard files. */
final class ShardOptions {
  private static final int MAXIMUM_SHARD_COUNT = 10_000;

  enum Format {
    CSV,
    PARQUET
  }

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "Created if absent.")
  Path directory = Path.of("");

  @Option(names = "--shards", paramLabel = "S", description = "Number of files (default: 1).")
  int shardCount = 1;

  @Option(names = "--only-shard", paramLabel = "I", description = "Write only shard I, from 0.")
  @Nullable Integer onlyShard;

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seeds the values of planted and random, and --shuffle-columns (default: 1).")
  long seed = 1;

  @Option(names = "--format", paramLabel = "F", description = "csv (default) or parquet.")
  Format format = Format.CSV;

  @Option(names = "--threads", paramLabel = "N", description = "Default: all cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  /** Throws {@code INVALID_ARGUMENT} unless {@code value} is within the inclusive bounds. */
  static void checkRange(String option, Number value, Number minimum, Number maximum) {
    if (!(value.doubleValue() >= minimum.doubleValue()
        && value.doubleValue() <= maximum.doubleValue())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s must be between %s and %s, but is %s".formatted(option, minimum, maximum, value));
    }
  }

  void checkOptions() {
    checkRange("--shards", shardCount, 1, MAXIMUM_SHARD_COUNT);
    checkRange("--threads", threadCount, 1, 1024);
    if (onlyShard != null) {
      checkRange("--only-shard", onlyShard, 0, shardCount - 1);
    }
  }

  /** Writes the selected shards. A file has its final name only once it is complete. */
  void writeShards(String tableName, GeneratedTable table) throws IOException {
    List<Integer> shardIndexes =
        onlyShard == null ? IntStream.range(0, shardCount).boxed().toList() : List.of(onlyShard);
    for (int shardIndex : shardIndexes) {
      Path file = resolveFile(tableName, shardIndex);
      if (Files.exists(file)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            file + " exists; delete it or choose another --output-directory");
      }
    }
    Files.createDirectories(directory);
    int concurrency = Math.min(threadCount, shardIndexes.size());
    if (format == Format.PARQUET) {
      // Each open Parquet file buffers a row group and its dictionaries.
      concurrency = Math.clamp((Runtime.getRuntime().maxMemory() >> 29) - 1, 1, concurrency);
    }
    int threadsPerShard = Math.ceilDiv(threadCount, concurrency);
    Futures.mapConcurrently(
        shardIndexes,
        concurrency,
        index -> writeShard(table, index, resolveFile(tableName, index), threadsPerShard));
  }

  private Path writeShard(GeneratedTable table, int shardIndex, Path file, int threadsPerShard) {
    Path temporaryFile = file.resolveSibling("." + file.getFileName() + ".tmp");
    try {
      try {
        switch (format) {
          case CSV -> CsvShardWriter.writeShard(table, shardIndex, temporaryFile, threadsPerShard);
          case PARQUET -> ParquetShardWriter.writeShard(table, shardIndex, temporaryFile);
        }
        return Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  private Path resolveFile(String tableName, int shardIndex) {
    String extension = format.name().toLowerCase(Locale.ROOT);
    return directory.resolve(
        String.format(
            Locale.ROOT, "%s-%05d-of-%05d.%s", tableName, shardIndex, shardCount, extension));
  }
}
