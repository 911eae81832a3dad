package dev.keymine.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.LocalStore;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to a table in a JDBC catalog, and reads it by each kind of path. */
class IcebergTableTest extends IcebergFixture {
  @Test
  void ignoresTheFileOfAFailedCommit() throws Exception {
    String committed = resolveTable();
    appendRows("2 id, 'b' v");
    catalog.dropTable(IDENTIFIER, false);
    catalog.registerTable(IDENTIFIER, committed);
    assertThat(readLines(resolveTable())).containsExactly("1,a");
    assertThatThrownBy(() -> readLines("db/t")).hasMessageContaining("only the catalog");
  }

  @Test
  void readsARecreatedTableAndItsCopy() throws Exception {
    appendRows("2 id, 'b' v");
    catalog.dropTable(IDENTIFIER, false);
    table = catalog.createTable(IDENTIFIER, SCHEMA);
    appendRows("7 id, 'new' v");
    assertThat(readLines(resolveTable())).containsExactly("7,new");
    assertThat(readLines("db/t", table.currentSnapshot().snapshotId())).containsExactly("7,new");

    String moved = "moved/metadata/" + Path.of(resolveTable()).getFileName();
    Files.move(directory.resolve("db/t"), directory.resolve("moved"));
    Files.setLastModifiedTime(directory.resolve(moved), FileTime.fromMillis(0));
    assertThatThrownBy(() -> readLines("moved")).hasMessageContaining("likely " + moved);
    assertThat(readLines(moved)).containsExactly("7,new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"db/t/meta2", "elsewhere/metadata"})
  void readsRelocatedMetadata(String metadataDirectory) throws Exception {
    table
        .updateProperties()
        .set("write.metadata.path", directory.resolve(metadataDirectory).toString())
        .commit();
    assertThat(readLines(resolveTable())).containsExactly("1,a");
    appendRows("2 id, 'b' v");
    assertThat(readLines(resolveTable())).containsExactlyInAnyOrder("1,a", "2,b");
    assertThatThrownBy(() -> readLines("db/t")).hasMessageContaining("write.metadata.path");
  }

  @Test
  void followsAVersionHintUntilACatalogCommits() throws Exception {
    Path metadata = directory.resolve("db/t/metadata");
    Files.copy(Path.of(resolveTable()), metadata.resolve("v1.metadata.json"));
    appendRows("2 id, 'b' v");
    Path second = Files.copy(Path.of(resolveTable()), metadata.resolve("v2.metadata.json"));
    catalog.dropTable(IDENTIFIER, false);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(metadata, "0*.metadata.json")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    assertThatThrownBy(() -> readLines("db/t")).hasMessageContaining("v2.metadata.json");
    Files.writeString(metadata.resolve("version-hint.text"), "1\n");
    assertThat(readLines("db/t/metadata/version-hint.text")).hasSize(2);

    table = catalog.registerTable(IDENTIFIER, second.toString());
    appendRows("2 id, 'c' v");
    assertThatThrownBy(() -> readLines("db/t"))
        .hasMessageContaining(Path.of(resolveTable()).getFileName().toString());
    assertThat(readLines(resolveTable())).hasSize(3);
  }

  @Test
  void asksARestCatalogWithItsToken() throws IOException {
    String location = resolveTable();
    Map<String, String> bodies =
        Map.of(
            "/v1/config",
            "{\"defaults\":{},\"overrides\":{\"prefix\":\"p\"}}",
            "/v1/p/namespaces/db/tables/t",
            "{\"metadata-location\":\"file:%s\",\"metadata\":%s}"
                .formatted(location, Files.readString(Path.of(location))));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = bodies.get(exchange.getRequestURI().getPath());
            if (!"Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
              exchange.sendResponseHeaders(401, -1);
            } else if (body == null) {
              exchange.sendResponseHeaders(404, -1);
            } else {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
          }
        });
    server.start();
    try {
      String uri = "http://127.0.0.1:" + server.getAddress().getPort();
      configureCatalog("rest", uri, "lake.token=secret");
      assertThat(resolveTable()).isEqualTo(location);
      configureCatalog("rest", uri, "lake.token=expired");
      assertThatThrownBy(this::resolveTable).hasMessageContaining("Not authorized");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void reportsCatalogErrorsWithoutTheUri() throws IOException {
    catalog.dropTable(IDENTIFIER, false);
    assertThatThrownBy(this::resolveTable).hasMessageContaining("does not exist");
    configureCatalog("jdbc", "jdbc:unknown:db?password=secret", "");
    assertThatThrownBy(this::resolveTable)
        .hasMessageContaining("No suitable driver")
        .hasMessageNotContaining("secret")
        .hasNoCause();
    configureCatalog("hive", "unused", "");
    assertThatThrownBy(this::resolveTable).hasMessageContaining("lake.type=rest or jdbc");
  }

  @Test
  void refusesADirectoryWithBothFormats() throws IOException {
    FileUtils.copyDirectory(
        new File("src/test/resources/lake/delta_widened"), directory.resolve("db/t").toFile());
    assertThatThrownBy(() -> readLines("db/t"))
        .hasMessageContaining("both a Delta log and Iceberg");
    assertThat(readLines("db/t/_delta_log")).hasSizeGreaterThan(1);
    assertThat(readLines(resolveTable())).containsExactly("1,a");
  }

  @Test
  void refusesItsDataFilesAsPlainFiles() throws Exception {
    FileStore store = new LocalStore(DirectoryDataRoot.createUnconfined());
    assertThatThrownBy(() ->
            TableDirectories.checkPlainFiles(
                store, List.of(directory + "/db/t/region=north/0.parquet"), TableOptions.DEFAULT))
        .hasMessageContaining("an Iceberg table");
    Path file = Files.createDirectories(directory.resolve("u/data/day=1")).resolve("0.parquet");
    TestTables.writeParquet(file, "SELECT 1", "");
    TableDirectories.checkNotIcebergData(store, file.toString());
    TestTables.writeParquet(file, "SELECT 1", ", KV_METADATA {'iceberg.schema': '{}'}");
    assertThatThrownBy(() -> TableDirectories.checkNotIcebergData(store, file.toString()))
        .hasMessageContainingAll("an Iceberg table", "outside a directory named data");
  }

  @Test
  void matchesFilesWithoutFieldIdsUnlessNamesContradictPositions() throws Exception {
    table.updateSchema().renameColumn("v", "w").commit();
    assertThat(readLines(resolveTable())).containsExactly("1,a");
    appendRows("'b' w, 2 id");
    assertThatThrownBy(() -> readLines(resolveTable()))
        .hasMessageContaining("schema.name-mapping.default");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'dropped' v, 'kept' w", "'kept' w, 'dropped' v"})
  void refusesAFileWithTwoMappedNamesOfOneField(String selectList) throws Exception {
    table.updateSchema().addColumn("w", Types.StringType.get()).commit();
    createNameMapping();
    appendRows("2 id, " + selectList);
    table.updateSchema().deleteColumn("v").commit();
    assertThat(readLines(resolveTable())).containsExactlyInAnyOrder("1,", "2,kept");
    table.updateSchema().renameColumn("w", "v").commit();
    assertThatThrownBy(() -> readLines(resolveTable()))
        .hasMessageContainingAll("'v'", "'w'", "schema.name-mapping.default");

    Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
    TableSource.Plan plan =
        Objects.requireNonNull(TableDirectories.findSource(storage, List.of(resolveTable())))
            .planTable(TableOptions.DEFAULT);
    TableSchema unscanned =
        TableSchema.ofFields(
            plan.schema().columns().stream().map(TableColumn::markUnscanned).toList());
    assertThatThrownBy(() ->
            plan.files()
                .forEach(file ->
                    ShardReaders.openShard(storage, file, unscanned, SplitSizing.DEFAULT).close()))
        .hasMessageContaining("schema.name-mapping.default");
  }

  @Test
  void refusesAFileWithTwoMappedNamesOfOneStruct() throws Exception {
    Types.StructType struct =
        Types.StructType.of(Types.NestedField.optional(1, "x", Types.StringType.get()));
    table.updateSchema().addColumn("s", struct).addColumn("t", struct).commit();
    createNameMapping();
    appendRows("2 id, {x: 'dropped'} s, {y: 'unmapped'} t");
    table.updateSchema().deleteColumn("s").commit();
    table.updateSchema().renameColumn("t", "s").commit();
    assertThatThrownBy(() -> readLines(resolveTable())).hasMessageContainingAll("'s'", "'t'");
  }

  @Test
  void readsFilesWithDifferentMappedNamesOfOneField() throws Exception {
    createNameMapping();
    table.updateSchema().renameColumn("v", "w").commit();
    appendRows("'b' w, 2 id");
    assertThat(readLines(resolveTable())).containsExactlyInAnyOrder("1,a", "2,b");
  }

  private void createNameMapping() {
    String mapping = NameMappingParser.toJson(MappingUtil.create(table.schema()));
    table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
  }

  /** A block starts with a record count of one byte, and a length of two bytes. */
  @ParameterizedTest
  @CsvSource({"0,2", "2,64"})
  void refusesAManifestWithAFlippedBitInItsBlockHeader(int headerOffset, byte mask)
      throws Exception {
    appendRows("2 id, 'b' v");
    Path manifest = Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
    byte[] content = Files.readAllBytes(manifest);
    String text = new String(content, StandardCharsets.ISO_8859_1);
    String syncMarker = text.substring(text.length() - 16);
    content[text.indexOf(syncMarker) + syncMarker.length() + headerOffset] ^= mask;
    Files.write(manifest, content);
    assertThatThrownBy(() -> readLines(resolveTable()))
        .hasMessageContainingAll(manifest.getFileName().toString(), "corrupt");
  }

  /** PyIceberg writes one such block into a manifest list without manifests. */
  @Test
  void readsAManifestListThatEndsWithAnEmptyBlock() throws Exception {
    Path list = Path.of(table.currentSnapshot().manifestListLocation());
    String text = Files.readString(list, StandardCharsets.ISO_8859_1);
    String syncMarker = text.substring(text.length() - 16);
    // No records, and the two bytes of an empty deflate stream.
    String emptyBlock = "\0\4\3\0" + syncMarker;
    Files.writeString(list, text + emptyBlock, StandardCharsets.ISO_8859_1);
    assertThat(readLines(resolveTable())).containsExactly("1,a");

    // Iceberg's reader would stop at that block, and miss the manifests after it.
    String block = text.substring(text.indexOf(syncMarker) + syncMarker.length());
    Files.writeString(list, text + emptyBlock + block, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> readLines(resolveTable())).hasMessageContaining("corrupt");
  }

  /** Iceberg's Java library writes a length before a fixed value, and PyIceberg does not. */
  @ParameterizedTest
  @CsvSource({"6162,true", "0241,true", "6162,false", "0241,false", "0441,false", "00ff,false"})
  void readsAFixedPartition(String hexValue, boolean hasLengthPrefix) throws Exception {
    writeFixedPartition(hexValue, hasLengthPrefix, false, 1);
    assertThat(readPartition("f = '" + hexValue + "'"))
        .singleElement()
        .asString()
        .startsWith("2,b,");
  }

  /** Each manifest is valid Avro in both encodings. */
  @ParameterizedTest
  @CsvSource({"0441,false,true,1", "0441,false,false,64", "61ff,true,false,1"})
  void selectsTheFixedEncodingThatMatchesTheManifestList(
      String hexValue, boolean hasLengthPrefix, boolean hasSecondField, int rowCount)
      throws Exception {
    writeFixedPartition(hexValue, hasLengthPrefix, hasSecondField, rowCount);
    assertThat(readPartition("f = '" + hexValue + "'" + (hasSecondField ? " AND n = 0" : "")))
        .hasSize(rowCount);
  }

  @Test
  void readsANullFixedPartition() throws Exception {
    writeFixedPartition("", true, false, 1);
    assertThat(readPartition("f IS NULL")).hasSize(1);
  }

  @Test
  void refusesAnAmbiguousFixedEncoding() throws Exception {
    writeFixedPartition("0441", false, true, 1);
    byte[] content =
        Files.readAllBytes(
            Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path()));
    assertThatThrownBy(() -> FixedValues.detectEncoding(content, null))
        .hasMessageContaining("both with and without a length prefix");
  }

  @Test
  void ignoresTheFixedEncodingOfDeletedEntries() throws Exception {
    writeFixedPartition("61ff", true, false, 1);
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    byte[] content =
        Files.readAllBytes(
            Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path()));
    assertThat(FixedValues.detectEncoding(content, null))
        .isEqualTo(FixedValues.Encoding.LENGTH_PREFIXED);
  }

  /**
   * An empty {@code hexValue} is NULL. If {@code hasSecondField}, the partition value {@code n} = 0
   * follows {@code f}.
   */
  private void writeFixedPartition(
      String hexValue, boolean hasLengthPrefix, boolean hasSecondField, int rowCount)
      throws Exception {
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    table.updateSchema().addColumn("f", Types.FixedType.ofLength(2)).commit();
    table.updateSpec().addField("f").commit();
    if (hasSecondField) {
      table.updateSchema().addColumn("n", Types.IntegerType.get()).commit();
      table.updateSpec().addField("n").commit();
    }
    Path file = directory.resolve("db/t/data/fixed.parquet");
    TestTables.writeParquet(file, "SELECT 2 id, 'b' v FROM range(" + rowCount + ")", "");
    PartitionData partition = new PartitionData(table.spec().partitionType());
    if (hasSecondField) {
      partition.set(1, 0);
    }
    partition.set(
        0, hexValue.isEmpty() ? null : ByteBuffer.wrap(HexFormat.of().parseHex(hexValue)));
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withPartition(partition)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(rowCount)
                .build())
        .commit();
    if (!hasLengthPrefix) {
      removeLengthPrefixes(
          Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path()));
    }
  }

  private List<String> readPartition(String where) {
    TableOptions options = new TableOptions(null, false, null, where, null, null);
    Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
    TableSource source = TableDirectories.findSource(storage, List.of(resolveTable()));
    return TestTables.readLines(storage, source.planTable(options));
  }

  private static void removeLengthPrefixes(Path manifest) throws IOException {
    try (var reader =
            FixedValues.openReader(
                Files.readAllBytes(manifest), FixedValues.Encoding.LENGTH_PREFIXED);
        var writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      reader.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> writer.setMeta(key, reader.getMeta(key)));
      writer.create(reader.getSchema(), manifest.toFile()).append(reader.next());
    }
  }

  @Test
  void refusesTheNameOfAMetadataTable() {
    IcebergCatalogs catalogs = new IcebergCatalogs(directory.resolve("catalogs"));
    assertThatThrownBy(() -> catalogs.resolveTable("iceberg://lake/db/t/files"))
        .hasMessageContaining("metadata table");
    catalog.createTable(TableIdentifier.of("db", "files"), SCHEMA);
    assertThat(catalogs.resolveTable("iceberg://lake/db/files")).contains("db/files/metadata");
  }

  @Test
  void refusesAVersionHintAfterACatalogCommitsToAnotherSubdirectory() throws Exception {
    registerHadoopTable("db/t/relocated");
    appendRows("2 id, 'b' v");
    assertThatThrownBy(() -> readLines("db/t/metadata/version-hint.text"))
        .hasMessageContaining("db/t/relocated/");
  }

  /** The commit changes no byte under the table's directory. */
  @Test
  void refusesAVersionHintAfterACatalogCommitsOutsideTheTable() throws Exception {
    registerHadoopTable("elsewhere");
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    assertThatThrownBy(() -> readLines("db/t")).hasMessageContaining("catalog");
  }

  @Test
  void readsASnapshotWhoseDatePartitionColumnWasDroppedSince() throws Exception {
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    table.updateSchema().addColumn("shipped", Types.DateType.get()).commit();
    table.updateSpec().addField("shipped").commit();
    Path file = directory.resolve("db/t/data/partitioned.parquet");
    TestTables.writeParquet(file, "SELECT 2 id, 'b' v", "");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withPartitionPath("shipped=2020-01-02")
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
    long snapshotId = table.currentSnapshot().snapshotId();
    assertThat(readLines(resolveTable(), snapshotId)).containsExactly("2,b,2020-01-02");

    table.updateSpec().removeField("shipped").commit();
    table.updateSchema().deleteColumn("shipped").commit();

    assertThat(readLines(resolveTable(), snapshotId)).containsExactly("2,b,2020-01-02");
  }

  /**
   * Gives the table a Hadoop table's layout, and registers that with {@code write.metadata.path}.
   */
  private void registerHadoopTable(String metadataDirectory) throws IOException {
    Path metadata = directory.resolve("db/t/metadata");
    Path first = Files.copy(Path.of(resolveTable()), metadata.resolve("v1.metadata.json"));
    catalog.dropTable(IDENTIFIER, false);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(metadata, "0*.metadata.json")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    Files.writeString(metadata.resolve("version-hint.text"), "1\n");
    assertThat(readLines("db/t/metadata/version-hint.text")).containsExactly("1,a");
    table = catalog.registerTable(IDENTIFIER, first.toString());
    table
        .updateProperties()
        .set("write.metadata.path", directory.resolve(metadataDirectory).toString())
        .commit();
  }
}
