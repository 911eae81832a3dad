package dev.keymine.api.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.s3.S3Path;
import dev.keymine.storage.spi.CatalogTable;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a user asks a snapshot to contain: either {@code patterns} or {@code shards}.
 *
 * @param patterns globs, files or directories that every worker lists under its data root
 * @param shards the entries of a manifest
 * @param expectedShardCount the number of shards after replicas are merged, or -1 if unknown
 */
public record SnapshotDefinition(
    String name,
    List<String> patterns,
    List<ManifestShard> shards,
    int expectedShardCount,
    EqualFiles equalFiles,
    InputOptions inputOptions) {
  /** The limit on the files of a snapshot, replicas included. */
  public static final int MAX_FILE_COUNT = TableSource.MAX_FILE_COUNT;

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
    if (expectedShardCount == 0 || expectedShardCount < -1) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "--expect-shards must be positive: " + expectedShardCount);
    }
    checkPaths(patterns, shards, inputOptions.table());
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
    return new SnapshotDefinition(name, patterns, List.of(), -1, EqualFiles.DISTINCT, inputOptions);
  }

  /** Returns the definition with exactly the given shards. */
  public static SnapshotDefinition ofManifest(
      String name, List<ManifestShard> shards, InputOptions inputOptions) {
    return new SnapshotDefinition(name, List.of(), shards, -1, EqualFiles.DISTINCT, inputOptions);
  }
}
