package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.LocalEngine;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot as release 0.3.0 stored it, without the paths of its fields. */
class StoredSchemaTest {
  private static final Path TABLES =
      Path.of("src/test/resources/tables/dotted-names").toAbsolutePath();
  private static final Path ICEBERG_TABLE =
      Path.of(
          System.getProperty("keymine.root"),
          "keymine-storage/src/test/resources/lake/iceberg_history");

  @TempDir Path directory;

  @Test
  void refusesAStructNameThatWouldSelectAFlatColumn() {
    try (LocalEngine engine = LocalEngine.create(directory)) {
      Snapshot snapshot = createLegacySnapshot(engine, TABLES.resolve("sibling.parquet"));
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
      Snapshot snapshot = createLegacySnapshot(engine, TABLES.resolve("field.parquet"));
      assertThat(engine.explain(snapshot, List.of("a"), null, false).holds()).isTrue();
      assertThat(engine.runJob(snapshot, excludeColumn("a"), _ -> {}).partialReason()).isNull();
    }
  }

  @Test
  void refusesAStructNameThatWouldSelectAFlatIcebergColumn() throws IOException {
    assertRefusesIcebergStruct("region");
  }

  /** The column {@code label} was added after the largest file was written. */
  @Test
  @ExpectedFailure(bug = "W86", message = "Expecting code to raise a throwable")
  void refusesAStructNameThatWouldSelectAFlatIcebergColumnThatTheLargestFileLacks()
      throws IOException {
    assertRefusesIcebergStruct("label");
  }

  /** Gives the flat column {@code columnName} the prefix of the struct {@code address}. */
  private void assertRefusesIcebergStruct(String columnName) throws IOException {
    Path table = directory.resolve("table");
    FileUtils.copyDirectory(ICEBERG_TABLE.toFile(), table.toFile());
    Path metadata = table.resolve("metadata/v15.metadata.json");
    String dottedName = "address." + columnName;
    Files.writeString(
        metadata,
        Files.readString(metadata).replace('"' + columnName + '"', '"' + dottedName + '"'));
    try (LocalEngine engine = LocalEngine.create(directory.resolve("scratch"))) {
      Snapshot snapshot = createLegacySnapshot(engine, metadata);
      assertThat(snapshot.schema().listNames()).contains(dottedName);
      assertThatThrownBy(() -> engine.explain(snapshot, List.of("address"), "id", false))
          .hasMessageContainingAll("'" + dottedName + "'", "create the snapshot again");
    }
  }

  private static JobOptions excludeColumn(String name) {
    return new JobOptions(
        -1, 0, List.of(), List.of(name), false, false, JobOptions.Priority.NORMAL, 0);
  }

  private static Snapshot createLegacySnapshot(LocalEngine engine, Path table) {
    Snapshot snapshot = engine.createSnapshot("t", List.of(table.toString()), InputOptions.DEFAULT);
    return new Snapshot(
        snapshot.id(),
        "t",
        TableSchema.ofParquet(snapshot.schema().columns()),
        snapshot.shards(),
        snapshot.source(),
        List.of());
  }
}
