package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.LocalEngine;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot as release 0.3.0 stored it, without the paths of its fields. */
class StoredSchemaTest {
  private static final Path TABLES =
      Path.of("src/test/resources/tables/dotted-names").toAbsolutePath();

  @TempDir Path directory;

  @Test
  void refusesAStructNameThatWouldSelectAFlatColumn() {
    try (LocalEngine engine = LocalEngine.create(directory)) {
      Snapshot snapshot = createLegacySnapshot(engine, "sibling.parquet");
      assertThatThrownBy(() -> engine.explain(snapshot, List.of("a"), null, false))
          .hasMessageContainingAll("'a.c'", "create the snapshot again");
      assertThatThrownBy(() -> engine.explain(snapshot, List.of("x.y"), "a", false))
          .hasMessageContaining("'a.c'");
      assertThatThrownBy(() -> engine.runJob(snapshot, excludeColumn("a"), _ -> {}))
          .hasMessageContaining("'a.c'");
      assertThat(engine.explain(snapshot, List.of("a.b"), null, false).holds()).isFalse();
      assertThat(engine.runJob(snapshot, excludeColumn("a.c"), _ -> {}).partialReason()).isNull();
    }
  }

  @Test
  void acceptsAStructNameThatSelectsOnlyFields() {
    try (LocalEngine engine = LocalEngine.create(directory)) {
      Snapshot snapshot = createLegacySnapshot(engine, "field.parquet");
      assertThat(engine.explain(snapshot, List.of("a"), null, false).holds()).isTrue();
      assertThat(engine.runJob(snapshot, excludeColumn("a"), _ -> {}).partialReason()).isNull();
    }
  }

  private static JobOptions excludeColumn(String name) {
    return new JobOptions(
        -1, 0, List.of(), List.of(name), false, false, JobOptions.Priority.NORMAL, 0);
  }

  private static Snapshot createLegacySnapshot(LocalEngine engine, String fileName) {
    Snapshot snapshot =
        engine.createSnapshot(
            "t", List.of(TABLES.resolve(fileName).toString()), InputOptions.DEFAULT);
    return new Snapshot(
        snapshot.id(), "t", TableSchema.ofParquet(snapshot.schema().columns()), snapshot.shards());
  }
}
