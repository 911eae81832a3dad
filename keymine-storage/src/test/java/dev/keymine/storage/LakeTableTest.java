package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import io.delta.kernel.internal.deletionvectors.Base85Codec;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables that Spark wrote, and compares them with the rows that Spark read. */
class LakeTableTest {
  private static final Path LAKE = Path.of("src/test/resources/lake").toAbsolutePath();

  @TempDir Path directory;

  static Stream<String> listExpectedFiles() throws IOException {
    try (Stream<Path> files = Files.list(LAKE.resolve("expected"))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList().stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listExpectedFiles")
  void readsTheRowsThatSparkReads(String expectedName) throws IOException {
    String[] parts = expectedName.split("\\.", -1);
    List<String> expected = Files.readAllLines(LAKE.resolve("expected").resolve(expectedName));
    List<String> actual = readLines(LAKE, parts[0], Long.valueOf(parts[1]), null);
    assertThat(actual.getFirst()).isEqualTo(expected.getFirst());
    assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
  }

  /**
   * Values that print alike must also be stored alike, whether a file, a partition or a default has
   * them.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "delta_history",
        "delta_types",
        "delta_widened",
        "iceberg_types",
        "iceberg_history",
        "iceberg_vectors",
        "iceberg_migrated"
      })
  void representsEqualValuesEquallyInTheCurrentVersion(String table) {
    Storage storage = createStorage(LAKE);
    TableSource.Plan plan = planTable(LAKE, table, null, null);
    assertThat(LAKE.resolve("expected/" + table + "." + plan.version() + ".csv")).exists();
    TableSchema schema = Objects.requireNonNull(plan.schema());
    Set<List<Object>> texts = new HashSet<>();
    Set<List<Object>> representations = new HashSet<>();
    Set<List<Object>> pairs = new HashSet<>();
    for (ShardFile file : plan.files()) {
      Supplier<ShardReader> opener =
          () -> ShardReaders.openShard(storage, file, schema, SplitSizing.DEFAULT);
      Iterator<List<Object>> stored =
          TestTables.readRepresentations(opener.get(), schema).iterator();
      for (List<String> row : TestTables.readRows(opener.get(), schema)) {
        List<Object> values = stored.next();
        for (int i = 0; i < row.size(); i++) {
          texts.add(Arrays.asList(i, row.get(i)));
          representations.add(Arrays.asList(i, values.get(i)));
          pairs.add(Arrays.asList(i, row.get(i), values.get(i)));
        }
      }
    }
    assertThat(pairs).isNotEmpty().hasSameSizeAs(texts).hasSameSizeAs(representations);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "delta_types|i < 0 AND day = '2026-03-01'|0 2 6",
        "delta_types|instant IS NULL|0 3 6",
        "delta_types|instant > '2026-03-01 10:00:00Z' AND (flag = false OR large < -1)|5 7",
        "delta_history|area IN ('south', 'west')|41",
        "iceberg_types|created_month >= '2026-09' AND day = '2026-03-02'|7",
        "iceberg_types|created_month >= '2026-09-01' AND day = '2026-03-02'|7",
        "iceberg_migrated|day IS NULL OR i BETWEEN 0 AND 4|1 20 3 5 7"
      })
  void selectsPartitionsByValue(String table, String where, String expectedIds) {
    assertThat(
            readLines(LAKE, table, null, where).stream().skip(1).map(line -> line.split(",", 2)[0]))
        .containsExactlyInAnyOrder(expectedIds.split(" "));
  }

  @Test
  void refusesAFilterOnFilesThatAreNotPartitionedByItsColumn() {
    assertThatThrownBy(() -> planTable(LAKE, "delta_history", null, "id = 1"))
        .hasMessageContaining("'id' is not a partition column");
    // This table's later files are unpartitioned.
    assertThatThrownBy(() -> planTable(LAKE, "iceberg_history", null, "region = 'north'"))
        .hasMessageContaining("'region' is not a partition column");
  }

  @Test
  void keepsTheContentIdsOfFilesThatAVersionLeavesUnchanged() {
    assertThat(listContentIds(14))
        .containsAll(listContentIds(13))
        .hasSize(listContentIds(13).size() + 1);
    // Version 3 only adds deletion vectors, to every file.
    assertThat(listContentIds(3))
        .hasSameSizeAs(listContentIds(2))
        .doesNotContainAnyElementsOf(listContentIds(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeTravelV9", "catalogManaged"})
  void refusesAnUnsupportedDeltaFeatureByName(String feature) throws IOException {
    appendCommit(
        "{'protocol':{'minReaderVersion':3,'minWriterVersion':7,'readerFeatures':['%1$s'],'writerFeatures':['%1$s']}}"
            .formatted(feature));
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContainingAll("Delta table", feature);
  }

  @Test
  void appliesAnInlineDeletionVector() throws IOException {
    ShardFile file = planTable(LAKE, "delta_history", 14L, "area = 'south'").files().getFirst();
    // The portable format of the one row index 0.
    byte[] vector =
        HexFormat.of()
            .parseHex(
                "d1d33964"
                    + "0100000000000000"
                    + "00000000"
                    + "3a3000000100000000000000100000000000");
    String path = file.getPath().substring("delta_history/".length());
    appendCommit(
        ("{'remove':{'path':'%1$s','dataChange':true}}\n{'add':{'path':'%1$s','partitionValues':{'region':'south'},'size':%3$d,'modificationTime':1,'dataChange':true,"
                + "'deletionVector':{'storageType':'i','pathOrInlineDv':'@','sizeInBytes':%2$d,'cardinality':1}}}")
            .formatted(path, vector.length, file.file().sizeBytes())
            .replace("@", Base85Codec.encodeBytes(vector)));
    assertThat(readLines(directory, "t", null, null))
        .containsExactlyInAnyOrderElementsOf(readLines(LAKE, "delta_history", 13L, null));
  }

  @Test
  void refusesADataFileOutsideTheDataRoot() throws IOException {
    appendCommit(
        "{'add':{'path':'file:"
            + LAKE
            + "/x.parquet','partitionValues':{},'size':1,'modificationTime':1,'dataChange':true}}");
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContaining("outside the data root");
  }

  @Test
  void refusesAVersionWhoseFilesAreMissingOrCorrupt() throws IOException {
    copyTable("delta_history");
    assertThatThrownBy(() -> planTable(directory, "t", 99L, null))
        .hasMessageContaining("version 99");
    ShardFile file = planTable(directory, "t", 3L, null).files().getFirst();
    DeleteFile delete = file.deletes().getFirst();
    Path vectorFile = directory.resolve(Objects.requireNonNull(delete.file()).path());
    byte[] bytes = Files.readAllBytes(vectorFile);
    bytes[(int) delete.offset() + 36] ^= 1;
    Files.write(vectorFile, bytes);
    assertThatThrownBy(() -> readLines(directory, "t", 3L, null)).hasMessageContaining("CRC");
    Files.delete(directory.resolve(file.getPath()));
    assertThatThrownBy(() -> planTable(directory, "t", 3L, null)).hasMessageContaining("vacuumed");
  }

  @Test
  void needsTheMetadataFileOfAnIcebergTableWithTwoCandidates() throws IOException {
    copyTable("iceberg_vectors");
    String current = Objects.requireNonNull(planTable(directory, "t", null, null).metadataPath());
    Files.copy(
        directory.resolve(current),
        directory.resolve(current.replace("/v", "/0").replace(".metadata", "-failed.metadata")));
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContaining("the path of the metadata file");
    assertThat(readLines(directory, current, null, null))
        .isEqualTo(readLines(LAKE, "iceberg_vectors", null, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"format-version\":3|\"format-version\":9|version 9",
        "\"properties\":{|\"properties\":{\"encryption.key-id\":\"k\",|'encryption' is not supported"
      },
      quoteCharacter = '`')
  void refusesAnUnsupportedIcebergFeatureByName(String original, String replacement, String message)
      throws IOException {
    copyTable("iceberg_vectors");
    Path metadata =
        directory.resolve(
            Objects.requireNonNull(planTable(directory, "t", null, null).metadataPath()));
    Files.writeString(metadata, Files.readString(metadata).replace(original, replacement));
    assertThatThrownBy(() -> planTable(directory, "t", null, null)).hasMessageContaining(message);
  }

  @Test
  void refusesADeltaCommitThatIsCutAtALineEnd() throws IOException {
    copyTable("delta_history");
    Path commit = directory.resolve("t/_delta_log/00000000000000000014.json");
    Files.write(commit, Files.readAllLines(commit).subList(0, 1));
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContainingAll("14.json", "numOutputRows");
    Files.writeString(commit, Files.readString(commit).replace("operationMetrics", "unknown"));
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContainingAll("14.crc", "numFiles");
  }

  /** Includes the manifests of delete files. A cut after a sync marker leaves valid Avro. */
  @ParameterizedTest
  @ValueSource(strings = {"iceberg_history", "iceberg_vectors", "iceberg_migrated"})
  void neverOmitsTheFilesOfATruncatedManifestOrManifestList(String table) throws IOException {
    copyTable(table);
    List<ShardFile> expected = planTable(directory, "t", null, null).files();
    int refusalCount = 0;
    for (File file :
        FileUtils.listFiles(directory.resolve("t").toFile(), new String[] {"avro"}, true)) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      String text = new String(bytes, StandardCharsets.ISO_8859_1);
      int headerLength = text.indexOf(text.substring(bytes.length - 16)) + 16;
      for (int length : new int[] {bytes.length - 1, bytes.length - 40, headerLength}) {
        Files.write(file.toPath(), Arrays.copyOf(bytes, length));
        try {
          assertThat(planTable(directory, "t", null, null).files())
              .as("%s, length=%d", file, length)
              .isEqualTo(expected);
        } catch (KeymineException e) {
          assertThat(e).hasMessageContaining(file.getName());
          refusalCount++;
        }
      }
      Files.write(file.toPath(), bytes);
    }
    assertThat(refusalCount).isGreaterThanOrEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta_types", "iceberg_types"})
  void refusesADataFileThatDiffersFromTheMetadata(String table) throws Exception {
    copyTable(table);
    String path = planTable(directory, "t", null, null).files().getFirst().getPath();
    TestTables.writeParquet(directory.resolve(path), "SELECT 1 id", "");
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContainingAll(path, "bytes");
  }

  @ParameterizedTest
  @EnumSource(names = {"POSITIONS", "EQUALITY"})
  void refusesADeleteFileThatDiffersFromTheMetadata(DeleteFile.Kind kind) throws Exception {
    copyTable("iceberg_history");
    String path =
        planTable(directory, "t", null, null).files().stream()
            .flatMap(file -> file.deletes().stream())
            .filter(delete -> delete.kind() == kind)
            .findFirst()
            .orElseThrow()
            .file()
            .path();
    Path file = directory.resolve(path);
    Path original = Files.move(file, directory.resolve("original"));
    TestTables.writeParquet(file, "FROM read_parquet('" + original + "') LIMIT 0", "");
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContainingAll(path, "bytes");
  }

  @Test
  void refusesAVersionHintIfALaterMetadataFileFollowsAGap() throws IOException {
    copyTable("iceberg_vectors");
    Files.writeString(directory.resolve("t/metadata/version-hint.text"), "1");
    Files.copy(
        LAKE.resolve(planTable(LAKE, "iceberg_vectors", null, null).metadataPath()),
        directory.resolve("t/metadata/v1.metadata.json"));
    assertThatThrownBy(() -> planTable(directory, "t", null, null))
        .hasMessageContaining("the path of the metadata file");
  }

  private List<String> listContentIds(long version) {
    return planTable(LAKE, "delta_history", version, null).files().stream()
        .map(ShardFile::computeContentId)
        .toList();
  }

  private void copyTable(String name) throws IOException {
    FileUtils.copyDirectory(LAKE.resolve(name).toFile(), directory.resolve("t").toFile());
  }

  /** Adds version 15 to a copy of {@code delta_history}. */
  private void appendCommit(String actions) throws IOException {
    copyTable("delta_history");
    Files.writeString(
        directory.resolve("t/_delta_log/00000000000000000015.json"),
        actions.replace('\'', '"') + "\n");
  }

  private Storage createStorage(Path root) {
    return new Storage(DirectoryDataRoot.createConfined(root), directory, null);
  }

  private TableSource.Plan planTable(Path root, String table, Long version, String where) {
    String hint = table + TablePaths.ICEBERG_VERSION_HINT;
    List<String> paths = List.of(Files.exists(root.resolve(hint)) ? hint : table);
    return Objects.requireNonNull(TableDirectories.findSource(createStorage(root), paths))
        .planTable(new TableOptions(null, false, version, where, null, null));
  }

  /** Returns the supported columns as CSV with a header. */
  private List<String> readLines(Path root, String table, Long version, String where) {
    TableSource.Plan plan = planTable(root, table, version, where);
    TableSchema schema = Objects.requireNonNull(plan.schema());
    List<String> lines = new ArrayList<>();
    lines.add(
        schema.columns().stream()
            .filter(column -> column.unsupportedReason() == null)
            .map(TableColumn::name)
            .collect(Collectors.joining(",")));
    lines.addAll(TestTables.readLines(createStorage(root), plan));
    return lines;
  }
}
