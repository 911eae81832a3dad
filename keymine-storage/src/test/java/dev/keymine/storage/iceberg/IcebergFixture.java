package dev.keymine.storage.iceberg;

import dev.keymine.storage.Storage;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.TableOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A table of one row in a JDBC catalog. */
abstract class IcebergFixture {
  static final TableIdentifier IDENTIFIER = TableIdentifier.of("db", "t");
  static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "id", Types.LongType.get()),
          Types.NestedField.optional(2, "v", Types.StringType.get()));

  @TempDir Path directory;
  final JdbcCatalog catalog = new JdbcCatalog(_ -> new LocalFileIo(), null, true);
  Table table;

  @BeforeEach
  void createTable() throws Exception {
    String uri = "jdbc:sqlite:" + directory.resolve("catalog.db");
    configureCatalog("jdbc", uri, "");
    catalog.initialize("lake", Map.of("uri", uri, "warehouse", directory.toString()));
    table = catalog.createTable(IDENTIFIER, SCHEMA);
    appendRows("1 id, 'a' v");
  }

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  void configureCatalog(String type, String uri, String otherLine) throws IOException {
    Files.write(
        directory.resolve("catalogs"), List.of("lake.type=" + type, "lake.uri=" + uri, otherLine));
  }

  String resolveTable() {
    return new IcebergCatalogs(directory.resolve("catalogs")).resolveTable("iceberg://lake/db/t");
  }

  /** The file has no field ids. */
  void appendRows(String selectList) throws Exception {
    Path file =
        Files.createDirectories(directory.resolve("db/t/data"))
            .resolve(UUID.randomUUID() + ".parquet");
    TestTables.writeParquet(file, "SELECT " + selectList, "");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
  }

  List<String> readLines(String path) {
    return readLines(path, null);
  }

  List<String> readLines(String path, Long snapshotId) {
    Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
    return TestTables.readLines(
        storage,
        Objects.requireNonNull(TableDirectories.findSource(storage, List.of(path)))
            .planTable(new TableOptions(null, false, snapshotId, null, null, null)));
  }

  record LocalFileIo() implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      FileUtils.deleteQuietly(new File(path));
    }
  }
}
