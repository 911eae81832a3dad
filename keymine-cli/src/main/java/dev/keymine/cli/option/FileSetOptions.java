package dev.keymine.cli.option;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.storage.spi.InputOptions;
import java.util.List;
import java.util.Map;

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

  /** Returns whether no option but {@link #COLUMN_TYPE_OPTION} differs from its default. */
  public boolean isDefault() {
    InputOptions given = toInputOptions();
    return expectedShardCount.find() == null
        && equalFiles.find() == null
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
        toInputOptions());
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
        options);
  }

  /** The same for the only table of a command. */
  public SnapshotDefinition defineLocalTable(List<String> patterns) {
    return defineLocalTable("profile", patterns, toInputOptions(), /* isFirstTable= */ true);
  }

  private int getShardCount(int defaultCount) {
    String text = expectedShardCount.find();
    return text == null ? defaultCount : SnapshotDefinition.parseShardCount(text);
  }
}
