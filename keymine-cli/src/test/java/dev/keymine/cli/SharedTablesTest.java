package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Futures;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delta, Iceberg and S3 tables, on a cluster of processes and a MinIO server. */
class SharedTablesTest {
  private static final Path LAKE =
      Path.of(System.getProperty("keymine.root"), "keymine-storage/src/test/resources/lake");
  private static final int LARGE_ROW_COUNT = 300_000;

  /** More than schema inference reads of an object, and less than one of the large ones. */
  private static final long TRIGGER_BYTES = 3 << 20;

  private static final String LARGE_RESULT = "FD 0->1\nFD 0->2\nFD 2->0\nFD 2->1\nUCC 0\nUCC 2\n";

  @TempDir static Path directory;
  private static MinioServer minio;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startServers() throws IOException {
    minio = new MinioServer(directory.resolve("minio"));
    minio.putDirectory("tables", LAKE);
    for (int index = 0; index < 4; index++) {
      minio.putObject("large/" + index + ".csv", createLargeObject(index));
    }
    fixture = ClusterFixture.start(directory);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = minio;
        var _ = fixture) {
      // Closes whichever have started.
    }
  }

  @ParameterizedTest
  @CsvSource({
    "delta_history,3",
    "delta_history,14",
    "iceberg_history,5585196637457163612",
    "iceberg_vectors,6833387355028002370"
  })
  void findsTheResultOfTheRowsThatSparkReads(String table, String version) {
    String expected =
        run(
                "profile",
                LAKE.resolve("expected/" + table + "." + version + ".csv"),
                "--format",
                "csv")
            .assertSuccess();
    assertThat(
            run(
                    "profile",
                    LAKE.resolve(table),
                    "--table-version",
                    version,
                    "--exclude-columns",
                    "tags",
                    "--format",
                    "csv")
                .assertSuccess()
                .lines())
        .containsExactlyInAnyOrderElementsOf(expected.lines().toList());

    JsonObject snapshot =
        createSnapshot(table + version, "tables/" + table, "--table-version", version)
            .parseOutput();
    assertThat(snapshot.getObject("source"))
        .containsEntry("table_version", version)
        .containsEntry("kind", table.split("_", 2)[0]);
    assertThat(runJob(table + version, "csv", "--exclude-columns", "tags").lines())
        .containsExactlyInAnyOrderElementsOf(expected.lines().toList());
    assertThat(run("explain", "--snapshot", table + version, "--lhs", "weight").assertSuccess())
        .contains("address.geo.zone");
  }

  @Test
  void reusesOnlyTheObjectsWhoseEntityTagIsUnchanged() {
    minio.putObject("growing/0.csv", "id,parity\n0,0\n1,1\n");
    minio.putObject("growing/1.csv", "id,parity\n2,0\n3,1\n");
    createSnapshot("first", "growing").assertSuccess();
    assertThat(runJob("first", "canonical")).isEqualTo("FD 0->1\nUCC 0\n");
    minio.putObject("growing/1.csv", "id,parity\n2,0\n0,1\n");
    minio.putObject("growing/2.csv", "id,parity\n4,0\n");

    createSnapshot("second", "growing").assertSuccess();

    assertThat(countReusedShards("second")).isEqualTo(1);
    assertThat(runJob("second", "canonical")).isEqualTo("UCC 0,1\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void encodesOnlyTheFileThatATableVersionAppends(boolean inS3) throws IOException {
    String name = inS3 ? "appended-s3" : "appended-local";
    if (!inS3) {
      copyTable("delta_history", "worker-0/" + name);
    }
    int shardCount = 0;
    for (int version = 13; version <= 14; version++) {
      CommandResult created =
          inS3
              ? createSnapshot(name + version, "tables/delta_history", "--table-version", version)
              : run(
                  "snapshot",
                  "create",
                  name + version,
                  "--path",
                  name,
                  "--table-version",
                  version,
                  "--json");
      int earlierCount = shardCount;
      shardCount =
          countShardsByWorker(created.parseOutput()).values().stream()
              .mapToInt(Number::intValue)
              .sum();

      assertThat(countReusedShards(name + version)).isGreaterThanOrEqualTo(earlierCount);
    }
    assertThat(runJob(name + 14, "csv", "--exclude-columns", "tags").lines())
        .containsExactlyInAnyOrderElementsOf(
            run("profile", LAKE.resolve("expected/delta_history.14.csv"), "--format", "csv")
                .assertSuccess()
                .lines()
                .toList());
  }

  private static long countReusedShards(String snapshot) {
    String id = run("job", "submit", snapshot, "--wait", "--columns", "id").assertSuccess().strip();
    return run("job", "status", id, "--json")
        .parseOutput()
        .getObject("stats")
        .getObject("counters")
        .getLong("reused_encoded_shards");
  }

  @Test
  void listsAndFiltersMoreObjectsThanOnePage() {
    var _ =
        Futures.mapConcurrently(
            IntStream.range(0, 1100).boxed().toList(),
            8,
            index -> {
              minio.putObject(
                  "many/day=%d/part %d+.csv".formatted(index / 100, index),
                  "id,parity\n%d,%d\n".formatted(index, index % 2));
              return index;
            });
    minio.putObject("many/_SUCCESS", "");
    minio.putObject("many/_logs/0.txt", "other\nrows\n");
    minio.putObject("many-more/0.csv", "other\nrows\n");
    JsonObject snapshot = createSnapshot("many", "many").parseOutput();
    assertThat(snapshot.getLong("row_count")).isEqualTo(1100);
    assertThat(countShardsByWorker(snapshot).values()).hasSize(2).allMatch(count -> count == 550);
    assertThat(runJob("many", "canonical")).isEqualTo("FD 0->1\nFD 0->2\nUCC 0\n");

    JsonObject filtered =
        createSnapshot("some", "many/**/part *0+.csv", "--where", "day >= 9").parseOutput();
    assertThat(filtered.getLong("row_count")).isEqualTo(20);
    assertThat(run("snapshot", "show", "some").assertSuccess()).containsPattern("where +day >= 9");
  }

  @Test
  void takesANameWithWildcardCharactersLiterallyIfItExists() {
    minio.putObject("brackets/a/orders[1].csv", "id\n1\n");
    minio.putObject("brackets/a/orders1.csv", "id\n2\n3\n");
    minio.putObject("brackets/b/orders1.csv", "id\n4\n5\n6\n7\n");
    assertThat(
            createSnapshot("brackets-one", "brackets/a/orders[1].csv")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(1);
    assertThat(
            createSnapshot("brackets-all", "brackets/*/orders[1].csv")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(5);
  }

  @Test
  void dividesALargeCsvObjectUnlessARangeWouldEndInAQuotedField() {
    String padding = "x".repeat(5000);
    for (String text : List.of(padding, '"' + ("a," + "x".repeat(97) + "\n").repeat(50) + '"')) {
      String name = text.equals(padding) ? "divided" : "undivided";
      minio.putObject(
          name + ".csv",
          IntStream.range(0, 36_000)
              .mapToObj(id -> id + "," + text + "\n")
              .collect(Collectors.joining("", "id,text\n", "last,row\n")));
      JsonObject snapshot = createSnapshot(name, name + ".csv", "--quote", "double").parseOutput();
      assertThat(snapshot.getLong("row_count")).isEqualTo(36_001);
      assertThat(countShardsByWorker(snapshot)).hasSize(text.equals(padding) ? 2 : 1);
      assertThat(runJob(name, "canonical")).isEqualTo("FD 0->1\nUCC 0\n");
      minio.deleteObject(name + ".csv");
    }
  }

  @Test
  void readsAWholeObjectIfARangeWouldStartBeforeAClosingQuote() {
    // The second range would start at the last line of the address, and find no other quote.
    String row = "0," + "x".repeat(4093) + "\n";
    int rowCount = (112 << 20) / row.length();
    minio.putObject(
        "address.csv",
        "id,text\n"
            + row.repeat(rowCount)
            + "1,\"Gate 4\nOulu,FI\n\"\n"
            + row.repeat(rowCount * 6 / 10));
    assertThat(
            createSnapshot("address", "address.csv", "--quote", "double")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(rowCount + 1 + rowCount * 6 / 10);
    minio.deleteObject("address.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "skip"})
  void listsRowsByTheirPositionInADividedObject(String layoutRows) {
    String name = "numbered-" + layoutRows;
    String padding = "x".repeat(5000);
    minio.putObject(
        name + ".csv",
        IntStream.rangeClosed(1, 36_000)
            .mapToObj(id ->
                layoutRows.equals("skip") && id % 1000 == 500
                    ? ",,\n"
                    : id + "," + id % 35_998 + "," + padding + "\n")
            .collect(Collectors.joining("", "id,code,text\n", "")));
    assertThat(
            createSnapshot(name, name + ".csv", "--layout-rows", layoutRows)
                .parseOutput()
                .getObjects("shards"))
        .hasSize(2);
    assertThat(
            run(
                    "violations",
                    "--snapshot",
                    name,
                    "--lhs",
                    "code",
                    "--minority-only",
                    "--columns",
                    "id")
                .assertSuccess()
                .lines()
                .skip(1))
        .containsExactly(
            "1,\"s3://lake/" + name + ".csv\",35999,false,\"35999\"",
            "2,\"s3://lake/" + name + ".csv\",36000,false,\"36000\"");
    assertThat(
            run("explain", "--snapshot", name, "--lhs", "code", "--json")
                .parseOutput()
                .getObjects("witness"))
        .hasSize(2)
        .allSatisfy(row ->
            assertThat(row.getObject("values"))
                .containsEntry("id", String.valueOf(row.getLong("row"))));
    minio.deleteObject(name + ".csv");
  }

  @Test
  void repeatsARequestForEqualObjectsUntilOneChanges() {
    minio.putObject("repeated/a.csv", "id\n1\n");
    minio.putObject("repeated/b.csv", "id\n1\n");
    Supplier<CommandResult> create =
        () ->
            createSnapshot(
                "repeated", "repeated", "--equal-files", "replicas", "--request-id", "r");
    assertThat(create.get().parseOutput().getString("id"))
        .isEqualTo(create.get().parseOutput().getString("id"));
    minio.putObject("repeated/b.csv", "id\n2\n");
    create.get().assertFailure(2, "s3://lake/repeated/b.csv");
  }

  @Test
  void refusesObjectsWhoseNamesOrTableShowThatTheyAreNotTheWholeTable() throws IOException {
    minio.putObject("set/part-0-of-2.csv", "id\n1\n");
    createSnapshot("set", "set").assertFailure(2, "part-1-of-2.csv");
    try (Stream<Path> files = Files.list(LAKE.resolve("iceberg_vectors/data/region=north"))) {
      assertThat(
              files.map(file ->
                  createSnapshot(
                          "plain" + file.getFileName().hashCode(),
                          "tables/" + LAKE.relativize(file))
                      .error()))
          .anyMatch(error -> error.contains("deleted rows"));
    }
  }

  @Test
  void countsEqualObjectsOnlyAsTheUserSays() {
    minio.putObject("copies/a.csv", "id\n1\n");
    minio.putObject("copies/b.csv", "id\n1\n");
    createSnapshot("copies", "copies").assertFailure(2, "have equal content");
    assertThat(
            createSnapshot("once", "copies", "--equal-files", "replicas")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(1);
    assertThat(
            createSnapshot("twice", "copies", "--equal-files", "distinct")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(2);
  }

  @Test
  void refusesAPartOfATableAndAnAbsentPrefix() {
    createSnapshot("part", "tables/delta_history/region=north").assertFailure(2, "a Delta table");
    createSnapshot("part", "tables/iceberg_history/data/*").assertFailure(2, "an Iceberg table");
    createSnapshot("part", "tables").assertFailure(2, "a Delta table");
    createSnapshot("part", "absent").assertFailure(2, "No data file matches");
    createSnapshot("part", "large", "--table-version", 1).assertFailure(2, "--table-version");
  }

  @Test
  void refusesAnObjectThatIsOverwrittenDuringTheScan() throws IOException {
    minio.putObject("overwritten/0.csv", createLargeObject(0));
    try (TriggerProxy proxy =
        new TriggerProxy(
            minio.getPort(),
            TRIGGER_BYTES,
            () ->
                minio.putObject("overwritten/0.csv", createLargeObject(0).replace("\n9", "\n8")))) {
      run(
              "snapshot",
              "create",
              "overwritten",
              "--path",
              "s3://lake/overwritten",
              "--expect-shards=any",
              "--s3-endpoint",
              proxy.getEndpoint())
          .assertFailure(2, "has changed since it was listed");
    }
  }

  @Test
  void finishesTheScanAcrossARestartOfTheServer() throws IOException {
    assertExactDespite("restarted", minio::restartProcess);
  }

  @Test
  void finishesTheScanAndTheJobWithoutAKilledWorker() throws IOException {
    try {
      assertExactDespite("killed", () -> fixture.killNode("worker-1"));
    } finally {
      fixture.cluster().startNodes();
    }
  }

  @Test
  void movesTheShardsOfADeadWorkerAndHoldsAJobOnlyForChangedObjects() throws IOException {
    for (String name : List.of("stable", "changed")) {
      for (int index = 0; index < 6; index++) {
        minio.putObject(
            name + "/" + index + ".csv", "id,parity\n%d,%d\n".formatted(index, index % 2));
      }
    }
    assertThat(countShardsByWorker(createSnapshot("stable", "stable").parseOutput()))
        .containsEntry("worker-1", 3L);
    assertThat(runJob("stable", "canonical")).isEqualTo("FD 0->1\nUCC 0\n");
    List<String> lostIds =
        createSnapshot("changed", "changed", "--request-id", "night")
            .parseOutput()
            .getObjects("shards")
            .stream()
            .filter(shard -> getWorkerId(shard).equals("worker-1"))
            .map(shard -> shard.getString("id"))
            .toList();
    createSnapshot("changed", "changed", "--request-id", "night").assertSuccess();
    minio.putObject(lostIds.get(0).substring("s3://lake/".length()), "id,parity\n9,9\n");
    minio.deleteObject(lostIds.get(1).substring("s3://lake/".length()));
    createSnapshot("changed", "changed", "--request-id", "night")
        .assertFailure(2, "has changed since it was created");
    fixture.killNode("worker-1");
    try {
      assertThat(runJob("stable", "canonical", "--keys-only")).isEqualTo("UCC 0\n");
      assertThat(run("explain", "--snapshot", "stable", "--lhs", "parity").assertSuccess())
          .contains("s3://lake/stable/");
      CommandResult held = run("job", "submit", "changed", "--timeout", "5s", "--wait");
      assertThat(held.exitStatus()).isEqualTo(3);
      assertThat(held.error())
          .contains(lostIds.get(0), lostIds.get(1))
          .doesNotContain(lostIds.get(2));
    } finally {
      fixture.cluster().startNodes();
    }
  }

  @Test
  void readsATableInADirectoryOnlyIfTheWorkersAgreeOnIt() throws IOException {
    copyTable("delta_history", "worker-0/local");
    assertThat(
            run("snapshot", "create", "one", "--path", "local", "--json")
                .parseOutput()
                .getLong("row_count"))
        .isEqualTo(37);
    copyTable("delta_history", "worker-1/local");
    JsonObject shared =
        run("snapshot", "create", "both", "--path", "local", "--json").parseOutput();
    assertThat(shared.getLong("row_count")).isEqualTo(37);
    assertThat(countShardsByWorker(shared)).hasSize(2);
    assertThat(runJob("both", "canonical", "--columns", "id,address"))
        .isEqualTo(runJob("one", "canonical", "--columns", "id,address"))
        .contains("UCC 0");

    Files.writeString(
        directory.resolve("data/worker-1/local/_delta_log/00000000000000000014.json"),
        "{\"commitInfo\":{}}\n");
    run("snapshot", "create", "diverged", "--path", "local").assertFailure(2, "different tables");
  }

  @Test
  void limitsUsersToTheirGrantsAndStoresNoSecret() throws IOException {
    Path config = directory.resolve("ana.properties");
    run("user", "add", "ana", "--output", config, "--paths", "s3://lake/large").assertSuccess();
    createSnapshot("ana", "large", "--config", config).assertFailure(1, "Only an admin");

    // The log of a user's own table names a file that the user may not read.
    copyTable("delta_history", "worker-0/users/ana/t");
    run("snapshot", "create", "own", "--path", "users/ana/t", "--config", config).assertSuccess();
    Files.writeString(
        directory.resolve("data/worker-0/users/ana/t/_delta_log/00000000000000000015.json"),
        "{'add':{'path':'file:%s','partitionValues':{},'size':1,'modificationTime':1,'dataChange':true}}\n"
            .formatted(directory.resolve("data/worker-0/before/0.csv"))
            .replace('\'', '"'));
    run("snapshot", "create", "other", "--path", "users/ana/t", "--config", config)
        .assertFailure(1, "not 'before/0.csv'");

    String secret = System.getenv("AWS_SECRET_ACCESS_KEY");
    CommandResult refused =
        run(
            "snapshot",
            "create",
            "url",
            "--path",
            "s3://lake/large",
            "--s3-endpoint",
            "http://key:" + secret + "@127.0.0.1:" + minio.getPort());
    refused.assertFailure(2, "without credentials");
    assertThat(refused.error()).doesNotContain(secret);
    createSnapshot("secretless", "tables/delta_types").assertSuccess();
    assertThat(runJob("secretless", "canonical")).contains("UCC 0");
    for (File file : FileUtils.listFiles(directory.resolve("cluster").toFile(), null, true)) {
      if (!file.getPath().contains("cache") && file.exists()) {
        assertThat(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains(secret))
            .as(file.getPath())
            .isFalse();
      }
    }
  }

  @Test
  void readsTheVersionsThatACatalogNames() throws Exception {
    copyTable("iceberg_vectors", "worker-1/catalog/t");
    String uri = "jdbc:sqlite:" + directory.resolve("catalog.db");
    Files.writeString(Path.of(System.getenv("KEYMINE_CATALOGS")), "c.type=jdbc\nc.uri=" + uri);
    try (Connection connection = DriverManager.getConnection(uri);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE iceberg_tables (catalog_name, table_namespace, table_name, metadata_location, previous_metadata_location)");
      statement.execute(
          "INSERT INTO iceberg_tables VALUES ('c', 'db', 'disk', 'file:%1$s/data/worker-1/catalog/t/%2$s', NULL), ('c', 'db', 's3', 's3a://lake/tables/iceberg_vectors/%2$s', NULL)"
              .formatted(directory, "metadata/v11.metadata.json"));
    }
    String expected =
        run(
                "profile",
                LAKE.resolve("expected/iceberg_vectors.6833387355028002370.csv"),
                "--format",
                "csv")
            .assertSuccess();
    for (String name : List.of("disk", "s3")) {
      run(
              "snapshot",
              "create",
              name,
              "--path",
              "iceberg://c/db/" + name,
              "--s3-endpoint",
              "http://127.0.0.1:" + minio.getPort())
          .assertSuccess();
      assertThat(runJob(name, "csv", "--exclude-columns", "tags").lines())
          .containsExactlyInAnyOrderElementsOf(expected.lines().toList());
    }
    createAsUser("files", ".").assertFailure(1, "not 'iceberg://c/db/disk'");
    createAsUser("names", "iceberg://c/db").assertFailure(1, "not 'catalog/t/");
    createAsUser("granted", "iceberg://c/db,catalog").assertSuccess();
  }

  private static CommandResult createAsUser(String name, String grants) {
    Path config = directory.resolve(name + ".properties");
    run("user", "add", name, "--output", config, "--paths", grants).assertSuccess();
    return run("snapshot", "create", name, "--path", "iceberg://c/db/disk", "--config", config);
  }

  private static void assertExactDespite(String name, Runnable fault) throws IOException {
    try (TriggerProxy proxy = new TriggerProxy(minio.getPort(), TRIGGER_BYTES, fault)) {
      JsonObject snapshot =
          run(
                  "snapshot",
                  "create",
                  name,
                  "--path",
                  "s3://lake/large",
                  "--expect-shards=any",
                  "--s3-endpoint",
                  proxy.getEndpoint(),
                  "--json")
              .parseOutput();
      assertThat(proxy.wasTriggered()).isTrue();
      assertThat(snapshot.getLong("row_count")).isEqualTo(4L * LARGE_ROW_COUNT);
      assertThat(runJob(name, "canonical")).isEqualTo(LARGE_RESULT);
    }
  }

  private static String createLargeObject(int index) {
    return IntStream.range(index * LARGE_ROW_COUNT, (index + 1) * LARGE_ROW_COUNT)
        .mapToObj(id -> id + "," + id % 7 + ",label-" + id + "\n")
        .collect(Collectors.joining("", "id,residue,label\n", ""));
  }

  private static void copyTable(String name, String target) throws IOException {
    FileUtils.copyDirectory(
        LAKE.resolve(name).toFile(), directory.resolve("data").resolve(target).toFile());
  }

  private static Map<String, Long> countShardsByWorker(JsonObject snapshot) {
    return snapshot.getObjects("shards").stream()
        .collect(Collectors.groupingBy(SharedTablesTest::getWorkerId, Collectors.counting()));
  }

  private static String getWorkerId(JsonObject shard) {
    return shard.getObjects("locations").getFirst().getString("worker");
  }

  private static CommandResult createSnapshot(String name, String key, Object... options) {
    Stream<Object> command =
        Stream.of(
            "snapshot",
            "create",
            name,
            "--path",
            "s3://lake/" + key,
            "--s3-endpoint",
            minio.getEndpoint(),
            "--json",
            "--expect-shards=any");
    return run(Stream.concat(command, Stream.of(options)).toArray());
  }

  private static String runJob(String snapshot, String format, Object... options) {
    Stream<Object> command = Stream.of("job", "submit", snapshot, "--wait", "--timeout", "60s");
    String id = run(Stream.concat(command, Stream.of(options)).toArray()).assertSuccess().strip();
    return run("job", "result", id, "--format", format).assertSuccess();
  }

  private static CommandResult run(Object... arguments) {
    return fixture.runCommand(arguments);
  }
}
