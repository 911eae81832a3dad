package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The values, types and memory of listings and joins in one process. */
class LocalListingTest {
  private static final Path TABLES = Path.of("src/test/resources/rule-tables").toAbsolutePath();

  @TempDir Path directory;

  @Test
  void selectsPartitionsOnlyOfTheFirstTableOfASelfJoin() throws IOException {
    Path table = directory.resolve("shipments");
    Shipments.writeShard(table.resolve("day=2027-01-06/0.csv"), "id,parent_id\n1,\n2,\n");
    Shipments.writeShard(table.resolve("day=2027-01-07/0.csv"), "id,parent_id\n3,1\n4,2\n");
    String where = "--where=day = '2027-01-07'";
    JsonObject report =
        runCommand("join", table, table, "--on=parent_id=id", "--json", where).parseOutput();
    assertThat(report.getObject("left").getLong("row_count")).isEqualTo(2);
    assertThat(report.getObject("right").getLong("row_count")).isEqualTo(4);
    assertThat(report.getLong("result_row_count")).isEqualTo(2);
    assertThat(
            runCommand(
                    "violations",
                    table,
                    "--lhs=parent_id",
                    "--references=" + table,
                    "--referenced-columns=id",
                    where)
                .assertSuccess())
        .hasLineCount(1);
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"),
            "foreign_keys: [{columns: [parent_id], references: {table: all, columns: [id]}}]");
    runCommand("check", table, "--contract", contract, "--table=all=" + table, where)
        .assertSuccess();
  }

  @Test
  void readsBothSidesOfASelfJoinInThePartitionTimeZone() throws IOException {
    Path table = directory.resolve("hourly");
    Path file = Files.createDirectories(table.resolve("_delta_log")).resolveSibling("0.parquet");
    Files.copy(TABLES.resolve("edge-values.parquet"), file);
    Files.writeString(
        table.resolve("_delta_log/00000000000000000000.json"),
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"hourly","format":{"provider":"parquet"},"partitionColumns":["hour"],\
        "configuration":{},"schemaString":"{'type':'struct','fields':[\
        {'name':'ratio','type':'double','nullable':true,'metadata':{}},\
        {'name':'hour','type':'timestamp','nullable':true,'metadata':{}}]}"}}
        {"add":{"path":"0.parquet","partitionValues":{"hour":"2027-01-01 10:00:00"},"size":%d,\
        "modificationTime":1,"dataChange":true}}
        """
            .formatted(Files.size(file))
            .replace("'", "\\\""));
    for (String secondPath : List.of(table.toString(), table + "/", table + "/../hourly")) {
      JsonObject report =
          runCommand(
                  "join",
                  table,
                  secondPath,
                  "--on=hour",
                  "--json",
                  "--partition-time-zone=Europe/Oslo")
              .parseOutput();
      long rowCount = report.getObject("left").getLong("row_count");
      assertThat(report.getLong("result_row_count"))
          .as(secondPath)
          .isPositive()
          .isEqualTo(rowCount * rowCount);
    }
  }

  /** DuckDB wrote the table, whose first row has -0.0 and whose second has 0.0. */
  @Test
  void keepsNegativeZeroAndTheEndOfTheDay() {
    Path table = TABLES.resolve("edge-values.parquet");
    Path listing = directory.resolve("listing.parquet");
    runCommand("violations", table, "--lhs=balance", "--output", listing).assertSuccess();
    for (Path file : List.of(table, listing)) {
      assertThat(
              runCommand(
                      "violations",
                      file,
                      "--lhs=ratio",
                      "--keep-by=balance desc",
                      "--columns=balance,ratio,closes,large")
                  .assertSuccess()
                  .lines()
                  .skip(1)
                  .map(line -> line.replace("\"", "").replaceFirst(".*parquet,", "")))
          .containsExactly(
              "1,true,-0.0,-0.0,24:00:00,4000000000", "2,false,0.0,0.0,24:00:00,4000000000");
    }
  }

  @Test
  void keepsUnsignedAndJsonTypes() throws IOException {
    assertThat(listParquetTypes("edge-values.parquet"))
        .contains(
            "small INT32 UINT_8",
            "medium INT32 UINT_16",
            "large INT32 UINT_32",
            "details BYTE_ARRAY JSON");
  }

  /** One file has 9999-12-31 in milliseconds, and the other a time in microseconds. */
  @Test
  void writesTimestampsOfTwoUnitsInOneThatHoldsBoth() throws IOException {
    assertThat(listParquetTypes("time-units")).contains("valid_to INT64 TIMESTAMP_MICROS");
    assertThat(
            runCommand("violations", directory.resolve("listing.parquet"), "--lhs=id")
                .assertSuccess())
        .contains("9999-12-31T00:00:00Z", "2027-01-07T00:00:00.000001Z");
  }

  /** 2,000 rows with a NULL precede 12,000 with 28 KB, in files of 6 KB. */
  @Test
  void listsWideRowsThatExceedTheHeap() throws Exception {
    Path listing = directory.resolve("listing.parquet");
    CommandResult result =
        runWithHeap(
            "256m", "violations", TABLES.resolve("wide-rows"), "--lhs=id", "--output", listing);
    assertThat(result.exitStatus()).as(result.error()).isZero();
    assertThat(readFooter(listing).getNum_rows()).isEqualTo(14_000);
  }

  @Test
  void refusesMoreInclusionsThanTheHeapHolds() throws Exception {
    String table =
        IntStream.range(0, 400)
                .mapToObj(i -> "flag_" + i)
                .collect(Collectors.joining(",", "", "\n"))
            + Stream.of("0", "1", "1")
                .map(value -> String.join(",", Collections.nCopies(400, value)) + "\n")
                .collect(Collectors.joining());
    runWithHeap(
            "256m",
            "foreign-keys",
            Files.writeString(directory.resolve("first.csv"), table),
            Files.writeString(directory.resolve("second.csv"), table))
        .assertFailure(2, "inclusions");
  }

  private List<String> listParquetTypes(String table) throws IOException {
    Path listing = directory.resolve("listing.parquet");
    runCommand("violations", TABLES.resolve(table), "--lhs=id", "--output", listing)
        .assertSuccess();
    return readFooter(listing).getSchema().stream()
        .map(column -> column.getName() + " " + column.getType() + " " + column.getConverted_type())
        .toList();
  }

  private static FileMetaData readFooter(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int end = content.length - 2 * Integer.BYTES;
    int length = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    return Util.readFileMetaData(new ByteArrayInputStream(content, end - length, length));
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }

  /** Any {@code OutOfMemoryError} ends the process, even one that the job would retry. */
  private CommandResult runWithHeap(String heapSize, Object... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx" + heapSize,
                "-XX:ActiveProcessorCount=4",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    return new CommandResult(process.waitFor(), "", output);
  }
}
