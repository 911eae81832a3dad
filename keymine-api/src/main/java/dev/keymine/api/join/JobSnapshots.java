package dev.keymine.api.join;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshot of a job, and the others that its task names. */
public record JobSnapshots(Snapshot own, List<Snapshot> referenced) {
  /** Returns the snapshot {@code name}, or the job's own for null; see {@link #listSnapshots}. */
  public Snapshot getSnapshot(@Nullable String name) {
    if (name == null || name.equals(own.name())) {
      return own;
    }
    return referenced.stream()
        .filter(snapshot -> snapshot.name().equals(name))
        .map(JobSnapshots::qualifyShardIds)
        .findFirst()
        .orElseThrow(() ->
            new KeymineException(ErrorCode.NOT_FOUND, "The job has no snapshot '" + name + "'"));
  }

  /** Returns the job's own snapshot, and then the others with their name before each shard's id. */
  public List<Snapshot> listSnapshots() {
    return Stream.concat(Stream.of(own), referenced.stream().map(JobSnapshots::qualifyShardIds))
        .toList();
  }

  private static Snapshot qualifyShardIds(Snapshot snapshot) {
    return snapshot.withShards(
        snapshot.shards().stream()
            .map(shard ->
                new Shard(
                    snapshot.name() + ":" + shard.id(),
                    shard.locations(),
                    shard.sizeBytes(),
                    shard.checksum(),
                    shard.rowCount(),
                    shard.file()))
            .toList());
  }

  /**
   * Returns the index of each of {@code names}, in their order, or throws {@code INVALID_ARGUMENT}.
   */
  public static List<Integer> findColumns(Snapshot snapshot, List<String> names) {
    List<String> allNames = snapshot.schema().listNames();
    if (names.isEmpty() || names.size() > TableSchema.MAX_COLUMN_COUNT) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A join or a key has 1 to %d columns, not %d"
              .formatted(TableSchema.MAX_COLUMN_COUNT, names.size()));
    }
    for (String name : names) {
      if (!allNames.contains(name)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Unknown column '%s' of %s; the columns are %s"
                .formatted(name, snapshot.name(), allNames));
      }
      String reason =
          snapshot.schema().columns().get(allNames.indexOf(name)).markScanned().unsupportedReason();
      if (reason != null) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Column '%s' of %s cannot be compared: %s".formatted(name, snapshot.name(), reason));
      }
    }
    return names.stream().map(allNames::indexOf).toList();
  }
}
