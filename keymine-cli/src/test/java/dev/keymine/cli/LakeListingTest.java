package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.TableColumn;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LakeListingTest {
  private static final Path LAKE =
      Path.of(System.getProperty("keymine.root"), "keymine-storage/src/test/resources/lake");

  @Test
  void listsAPartitionColumnWithItsDeclaredIntegerWidth(@TempDir Path directory) throws Exception {
    Path table = directory.resolve("table");
    Path logDirectory = Files.createDirectories(table.resolve("_delta_log"));
    Path dataFile = table.resolve("a.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT 1::BIGINT AS id FROM range(2)) TO '" + dataFile + "'");
    }
    Files.writeString(
        logDirectory.resolve("00000000000000000000.json"),
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"configuration":{},\
        "partitionColumns":["i"],"schemaString":"{'type':'struct','fields':[\
        {'name':'id','type':'long','nullable':true,'metadata':{}},\
        {'name':'i','type':'integer','nullable':true,'metadata':{}}]}"}}
        {"add":{"path":"a.parquet","partitionValues":{"i":"7"},"size":%d,"modificationTime":0,\
        "dataChange":true}}
        """
            .formatted(Files.size(dataFile))
            .replace("'", "\\\""));
    Path listing = directory.resolve("listing.parquet");
    CommandResult.runCommand(Map.of(), "violations", table, "--lhs=id", "--output", listing)
        .assertSuccess();
    assertThat(
            ParquetSchemas.readIntegerWidths(
                new LocalFile(listing),
                List.of(
                    new TableColumn("id", DataType.INT64, null),
                    new TableColumn("i", DataType.INT64, null))))
        .containsExactly(Long.SIZE, Integer.SIZE);
  }

  /** Version 3 only adds deletion vectors to the files of version 2. */
  @Test
  void listsRowsByTheirPositionInAFileWithDeletedRows() {
    IntFunction<List<String>> listPositions =
        version ->
            CommandResult.runCommand(
                    Map.of(),
                    "violations",
                    LAKE.resolve("delta_history"),
                    "--table-version",
                    version,
                    "--lhs",
                    "region",
                    "--nulls",
                    "equal",
                    "--columns",
                    "id")
                .assertSuccess()
                .lines()
                .map(line -> line.replaceAll("^\\d+,|(true|false),", ""))
                .toList();
    assertThat(listPositions.apply(3)).hasSizeGreaterThan(10).isSubsetOf(listPositions.apply(2));
  }
}
