package dev.keymine.api.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.s3.S3Path;
import dev.keymine.storage.spi.CatalogTable;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileSelection;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a user asks a snapshot to contain: either {@code patterns} or {@code shards}.
 *
 * @param patterns globs, files or directories that every worker lists under its data root, or the
 *     {@link DatabaseUrl} of each shard
 * @param shards the entries of a manifest
 * @param expectedShardCount the number of shards after replicas are merged, {@link #NO_SHARD_COUNT}
 *     or {@link #ANY_SHARD_COUNT}
 * @param database null unless a database option is given
 */
public record SnapshotDefinition(
    String name,
    List<String> patterns,
    List<ManifestShard> shards,
    int expectedShardCount,
    EqualFiles equalFiles,
    InputOptions inputOptions,
    @Nullable DatabaseOptions database) {
  /** The limit on the files of a snapshot, replicas included. */
  public static final int MAX_FILE_COUNT = TableSource.MAX_FILE_COUNT;

  /** Plain files then need a manifest, or names that state their count. */
  public static final int NO_SHARD_COUNT = -1;

  /** The table is whatever files the patterns match. */
  public static final int ANY_SHARD_COUNT = -2;

  private static final int MAX_DATABASE_SHARD_COUNT = 4_096;

  /** The meaning of files that have rows and equal content. */
  public enum EqualFiles {
    REFUSE,
    REPLICAS,
    DISTINCT
  }

  /** One shard, with the location of each of its replicas. */
  public record ManifestShard(String id, List<ShardLocation> locations) {}

  public SnapshotDefinition {
    patterns = List.copyOf(patterns);
    shards = List.copyOf(shards);
    if (patterns.isEmpty() == shards.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A snapshot needs either --path or a --manifest with shards, not both");
    }
    if (expectedShardCount == 0 || expectedShardCount < ANY_SHARD_COUNT) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "--expect-shards must be positive: " + expectedShardCount);
    }
    checkPaths(patterns, shards, inputOptions.table());
    checkDatabase(patterns, equalFiles, inputOptions, database);
    Set<String> shardIds = new HashSet<>();
    for (ManifestShard shard : shards) {
      if (shard.id().isEmpty() || !shardIds.add(shard.id()) || shard.locations().isEmpty()) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Manifest shard '"
                + shard.id()
                + "' needs a unique, non-empty id and at least one location");
      }
    }
  }

  /** Creates a definition without database options. */
  public SnapshotDefinition(
      String name,
      List<String> patterns,
      List<ManifestShard> shards,
      int expectedShardCount,
      EqualFiles equalFiles,
      InputOptions inputOptions) {
    this(name, patterns, shards, expectedShardCount, equalFiles, inputOptions, null);
  }

  public boolean namesDatabase() {
    return !patterns.isEmpty() && DatabaseUrl.isDatabaseUrl(patterns.getFirst());
  }

  /** Returns the shards, each with its table, of a definition that {@link #namesDatabase}. */
  public List<DatabaseUrl> listDatabaseUrls() {
    return parseUrls(patterns, database);
  }

  public DatabaseSource.Consistency getConsistency() {
    return Objects.requireNonNullElse(
        database == null ? null : database.consistency(), DatabaseSource.Consistency.GLOBAL);
  }

  private static List<DatabaseUrl> parseUrls(
      List<String> patterns, @Nullable DatabaseOptions database) {
    return patterns.stream()
        .map(text ->
            DatabaseUrl.parse(text)
                .withDefaults(database == null ? null : database.sourceTable(), null))
        .toList();
  }

  private static void checkDatabase(
      List<String> patterns,
      EqualFiles equalFiles,
      InputOptions options,
      @Nullable DatabaseOptions database) {
    int urlCount = 0;
    for (String pattern : patterns) {
      urlCount += DatabaseUrl.isDatabaseUrl(pattern) ? 1 : 0;
    }
    if (urlCount == 0) {
      checkArgument(
          database == null, "--source-table and --consistency apply only to database URLs");
      return;
    }
    checkArgument(
        urlCount == patterns.size(), "A table's paths must be all database URLs or all files");
    checkArgument(
        urlCount <= MAX_DATABASE_SHARD_COUNT,
        "A table has at most " + MAX_DATABASE_SHARD_COUNT + " database shards, not " + urlCount);
    checkArgument(
        equalFiles != EqualFiles.REPLICAS
            && options
                .withTable(options.table().withColumnTypes(Map.of()))
                .equals(InputOptions.DEFAULT),
        "A database table takes no option for files, such as --delimiter, --where or --equal-files replicas");
    List<DatabaseUrl> urls = parseUrls(patterns, database);
    Set<String> names = new HashSet<>();
    for (DatabaseUrl url : urls) {
      var _ = url.parseTableName();
      checkArgument(!url.host().startsWith("*"), url + " has a wildcard; list each shard");
      checkArgument(
          url.dialect() == urls.getFirst().dialect(),
          "A table's shards must be all PostgreSQL or all MySQL");
      checkArgument(names.add(url.toString()), url + " is listed twice");
    }
  }

  /** Returns the {@code expectedShardCount} for a positive number or {@code any}. */
  public static int parseShardCount(String text) {
    checkArgument(
        text.matches("any|0*[1-9]\\d{0,8}"),
        "--expect-shards must be a number that is at least 1, or 'any', not " + text);
    return text.equals("any") ? ANY_SHARD_COUNT : Integer.parseInt(text);
  }

  public boolean hasShardCount() {
    return expectedShardCount > 0;
  }

  public FileSelection toFileSelection() {
    return new FileSelection(
        patterns,
        inputOptions.table(),
        hasShardCount(),
        expectedShardCount == ANY_SHARD_COUNT,
        equalFiles != EqualFiles.REFUSE,
        equalFiles == EqualFiles.DISTINCT);
  }

  private static void checkPaths(
      List<String> patterns, List<ManifestShard> shards, TableOptions options) {
    int s3PatternCount = 0;
    boolean inCatalog = false;
    for (String pattern : patterns) {
      if (CatalogTable.isCatalogPath(pattern)) {
        var _ = CatalogTable.parse(pattern);
        checkArgument(patterns.size() == 1, pattern + " must be the only path");
        inCatalog = true;
      }
      if (FileReference.isS3Path(pattern)) {
        var _ = S3Path.parse(pattern);
        s3PatternCount++;
      }
    }
    checkArgument(
        s3PatternCount == 0 || s3PatternCount == patterns.size(),
        "A table's paths must be all s3:// or all local");
    checkArgument(
        s3PatternCount > 0 || inCatalog || options.s3Endpoint() == null,
        "--s3-endpoint applies only to s3:// paths and catalog tables");
    checkArgument(
        shards.isEmpty() || options.where() == null, "--where does not apply to a manifest");
    for (ManifestShard shard : shards) {
      for (ShardLocation location : shard.locations()) {
        checkArgument(
            !FileReference.isS3Path(location.path()),
            "A manifest names files on workers; pass s3:// paths with --path");
      }
    }
  }

  private static void checkArgument(boolean valid, String message) {
    if (!valid) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  /** Returns the definition in which each file that {@code patterns} match is a distinct shard. */
  public static SnapshotDefinition ofPatterns(
      String name, List<String> patterns, InputOptions inputOptions) {
    return new SnapshotDefinition(
        name, patterns, List.of(), ANY_SHARD_COUNT, EqualFiles.DISTINCT, inputOptions);
  }

  /** Returns the definition with exactly the given shards. */
  public static SnapshotDefinition ofManifest(
      String name, List<ManifestShard> shards, InputOptions inputOptions) {
    return new SnapshotDefinition(
        name, List.of(), shards, NO_SHARD_COUNT, EqualFiles.DISTINCT, inputOptions);
  }
}
