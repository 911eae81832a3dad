package dev.keymine.cli.option;

import dev.keymine.api.snapshot.DatabaseOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.InputOptions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The input options of a table that may have several files. */
public final class FileSetOptions extends InputOptionsMixin {
  private final OptionValue<String> expectedShardCount =
      declareOption(
          "--expect-shards",
          "N|any",
          String.class,
          "Refuse any other number of shards. 'any' takes the files that exist, and is the default except in 'snapshot create'.");
  private final OptionValue<EqualFiles> equalFiles =
      declareOption(
          "--equal-files",
          "replicas|distinct",
          EqualFiles.class,
          "What files with equal content in one partition are. Default: refuse them.");

  private final OptionValue<String> sourceTable =
      declareOption(
          "--source-table",
          "[SCHEMA.]TABLE",
          String.class,
          "The table of each database URL that has no ?table=.");
  private final OptionValue<String> consistency =
      declareOption(
          "--consistency",
          "global|per-shard",
          String.class,
          "Whether database shards are read at one point in time, under a short table lock. Default: global.");

  /** Returns whether no option but {@link #COLUMN_TYPE_OPTION} differs from its default. */
  public boolean isDefault() {
    InputOptions given = toInputOptions();
    return expectedShardCount.find() == null
        && equalFiles.find() == null
        && findDatabaseOptions() == null
        && given.withTable(given.table().withColumnTypes(Map.of())).equals(InputOptions.DEFAULT);
  }

  /** Returns the definition of {@code snapshot create}, which has no default count. */
  public SnapshotDefinition defineSnapshot(
      String name, List<String> patterns, List<ManifestShard> shards) {
    return new SnapshotDefinition(
        name,
        patterns,
        shards,
        getShardCount(SnapshotDefinition.NO_SHARD_COUNT),
        equalFiles.getOrDefault(shards.isEmpty() ? EqualFiles.REFUSE : EqualFiles.DISTINCT),
        toInputOptions(),
        findDatabaseOptions());
  }

  /**
   * Returns the definition of a table of a local command.
   *
   * @param isFirstTable whether {@code --expect-shards} applies
   */
  public SnapshotDefinition defineLocalTable(
      String name, List<String> patterns, InputOptions options, boolean isFirstTable) {
    return new SnapshotDefinition(
        name,
        patterns,
        List.of(),
        isFirstTable
            ? getShardCount(SnapshotDefinition.ANY_SHARD_COUNT)
            : SnapshotDefinition.ANY_SHARD_COUNT,
        equalFiles.getOrDefault(EqualFiles.REFUSE),
        options,
        DatabaseUrl.isDatabaseUrl(patterns.getFirst()) || isFirstTable
            ? findDatabaseOptions()
            : null);
  }

  /** The same for the only table of a command. */
  public SnapshotDefinition defineLocalTable(List<String> patterns) {
    return defineLocalTable("profile", patterns, toInputOptions(), /* isFirstTable= */ true);
  }

  /** Returns the path from which the name of the table at {@code path} is derived. */
  public String resolveTablePath(String path) {
    return DatabaseUrl.isDatabaseUrl(path)
        ? DatabaseUrl.parse(path).withDefaults(sourceTable.find(), null).formatUrl()
        : path;
  }

  private @Nullable DatabaseOptions findDatabaseOptions() {
    String mode = consistency.find();
    OptionChecks.require(
        mode == null || mode.equals("global") || mode.equals("per-shard"),
        "--consistency must be global or per-shard: " + mode);
    return DatabaseOptions.of(
        sourceTable.find(),
        mode == null
            ? null
            : mode.equals("global")
                ? DatabaseSource.Consistency.GLOBAL
                : DatabaseSource.Consistency.PER_SHARD);
  }

  private int getShardCount(int defaultCount) {
    String text = expectedShardCount.find();
    return text == null ? defaultCount : SnapshotDefinition.parseShardCount(text);
  }
}
