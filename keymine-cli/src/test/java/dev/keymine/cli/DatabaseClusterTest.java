package dev.keymine.cli;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Futures;
import dev.keymine.testsupport.Conditions;
import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import dev.keymine.testsupport.DatabaseShards;
import dev.keymine.testsupport.Ports;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Database shards on three coordinator and four worker processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DatabaseClusterTest {
  private static final String PASSWORD = "Tr0ub4dor-and-3";
  private static final int ROW_COUNT = 40_000;
  private static final int TRIGGER_BYTES = 200_000;

  private final Map<Product, DatabaseShards> shardsByProduct = new EnumMap<>(Product.class);
  private final Map<Product, Integer> proxyPorts = new EnumMap<>(Product.class);
  private Path directory;
  private LocalCluster cluster;
  private ClusterFixture fixture;
  private int snapshotCount;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    List<String> addresses = new ArrayList<>();
    for (Product product : Product.values()) {
      DatabaseShards shards = DatabaseShards.start(product, 2);
      shardsByProduct.put(product, shards);
      shards.createTable("shipments", ROW_COUNT / 2, 1_000);
      shards.execute(
          String.format(
              product == Product.POSTGRESQL
                  ? "CREATE USER guarded SUPERUSER PASSWORD '%s'"
                  : "CREATE USER guarded@localhost IDENTIFIED BY '%s'; GRANT ALL ON *.* TO guarded@localhost",
              PASSWORD));
      shards.servers().forEach(server -> addresses.add(server.getAddress()));
      proxyPorts.put(product, Ports.reservePort());
      addresses.add("127.0.0.1:" + proxyPorts.get(product));
    }
    String hosts = String.join(", ", addresses);
    Path secrets =
        Files.writeString(
            directory.resolve("databases.properties"),
            "all.hosts=%s\nall.user=guarded\nall.password=%s\n".formatted(hosts, PASSWORD));
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(4, 3, directory.resolve("data"), false, 400 << 20, 0, 2, false));
    cluster.setWorkerVariable("KEYMINE_DATABASE_HOSTS", hosts);
    cluster.setWorkerVariable("KEYMINE_DATABASES", secrets.toString());
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    fixture = new ClusterFixture(cluster, ClientConfig.load(cluster.getClientConfigFile(), null));
  }

  @AfterEach
  void restartNodes() throws IOException {
    cluster.startNodes();
  }

  @AfterAll
  void stopCluster() {
    if (fixture != null) {
      fixture.close();
    }
    shardsByProduct.values().forEach(DatabaseShards::close);
  }

  @Test
  void storesTheEqualityOfEachColumnWithTheSnapshot() {
    DatabaseServer server = shardsByProduct.get(Product.POSTGRESQL).getServer(0);
    server.execute(
        "CREATE TABLE loads (id int, code char(6), weight numeric); INSERT INTO loads VALUES (1, 'OSL', 1.125), (2, 'OSL', 1.125)");
    createSnapshot(List.of(server.getUrl("guarded") + "?table=loads")).assertSuccess();
    String name = "s" + snapshotCount;
    assertThat(
            fixture
                .runCommand(
                    "violations",
                    "--snapshot",
                    name,
                    "--lhs",
                    "code",
                    "--rule-where",
                    "code = 'OSL   ' AND weight < 2",
                    "--column-type",
                    "weight=decimal:1.234,5")
                .assertSuccess())
        .hasLineCount(3);
    fixture.runCommand("snapshot", "delete", name).assertSuccess();
  }

  @ParameterizedTest
  @EnumSource
  void profilesFromSpoolsAndShowsTheLogPositions(Product product) throws IOException {
    DatabaseShards shards = shardsByProduct.get(product);
    for (int i = 0; i < 2; i++) {
      shards
          .getServer(i)
          .execute(
              "CREATE TABLE part_%1$d AS SELECT * FROM shipments; ALTER TABLE part_%1$d ADD PRIMARY KEY (id)"
                  .formatted(i));
    }
    Path file =
        Files.writeString(
            directory.resolve("shards.yml"),
            """
            shards:
              - url: %s
              - url: %s
                table: part_1
                worker: worker-3
            """
                .formatted(
                    shards.getServer(0).getUrl("guarded"), shards.getServer(1).getUrl("guarded")));
    String name = "listed-" + product;
    Object[] create = {
      "snapshot",
      "create",
      name,
      "--database-shards",
      file,
      "--source-table",
      "part_0",
      "--request-id",
      name,
      "--json"
    };
    JsonObject snapshot = fixture.runCommand(create).parseOutput();
    assertThat(listHolders(name).getLast()).hasSize(3).startsWith("worker-3");
    shards.waitUntilUnused();
    shards.execute("DROP TABLE IF EXISTS part_0, part_1");

    assertThat(fixture.runCommand(create).parseOutput().getString("id"))
        .isEqualTo(snapshot.getString("id"));
    String jobId = assertWhole(name);
    assertThat(
            fixture
                .runCommand(
                    "violations",
                    "--snapshot",
                    name,
                    "--lhs",
                    "zone",
                    "--columns",
                    "zone",
                    "--limit",
                    1)
                .assertSuccess())
        .contains(shards.getServer(0).getAddress() + "/freight?table=part_0");
    Path script = directory.resolve("duplicates.sql");
    fixture
        .runCommand(
            "violations",
            "--snapshot",
            name,
            "--lhs",
            "zone",
            "--keep-by",
            "id",
            "--limit",
            3,
            "--output",
            script)
        .assertSuccess();
    assertThat(Files.readAllLines(script)).hasSize(2).allMatch(line -> line.startsWith("DELETE"));
    String listingId =
        fixture
            .runCommand("job", "list", "--json")
            .parseOutput()
            .getObjects("jobs")
            .getFirst()
            .getString("id");
    ByteArrayOutputStream download = new ByteArrayOutputStream();
    new ApiClient(fixture.config(), Conditions.TIMEOUT, _ -> {})
        .downloadResponse(
            ApiRequest.create("GET", "jobs", listingId, "violations")
                .withParameter("format", "sql"),
            download);
    assertThat(script).hasBinaryContent(download.toByteArray());
    Files.delete(script);
    fixture.runCommand("job", "result", listingId, "--output", script).assertSuccess();
    assertThat(script).hasBinaryContent(download.toByteArray());
    fixture.runCommand("snapshot", "delete", name).assertSuccess();
    String position =
        snapshot.getObject("database").getObjects("shards").getLast().getString("log_position");
    assertThat(fixture.runCommand("job", "result", jobId).error())
        .contains("Read at one point in time", "part_1 at " + position);
  }

  @ParameterizedTest
  @EnumSource
  void createsNoSnapshotIfAShardIsKilledDuringTheRead(Product product) throws IOException {
    DatabaseShards shards = shardsByProduct.get(product);
    CommandResult result =
        createDuringFault(product, shards.getServer(0)::killProcess, "--retry-timeout", "1s");
    shards.getServer(0).startProcess();
    result.assertFailure(1, "127.0.0.1:" + proxyPorts.get(product));
    assertThat(fixture.runCommand("snapshot", "show", "s" + snapshotCount).error())
        .contains("does not exist");
    shards.waitUntilUnused();
    waitUntilNoOrphanedSpool();
  }

  @ParameterizedTest
  @EnumSource
  void readsAgainIfAWorkerIsKilledDuringTheRead(Product product) throws IOException {
    // The first shard goes to the first worker.
    assertWholeOrAbsent(product, () -> fixture.killNode("worker-0"));
  }

  @ParameterizedTest
  @EnumSource
  void readsAgainIfTheLeaderIsKilledDuringTheRead(Product product) throws IOException {
    String leaderId = fixture.listCoordinators(true).getFirst().getString("id");
    assertWholeOrAbsent(product, () -> fixture.killNode(leaderId));
  }

  @ParameterizedTest
  @EnumSource
  void readsAgainIfAConnectionIsLostDuringTheRead(Product product) throws IOException {
    createDuringFault(product, () -> {}).assertSuccess();
    assertWhole("s" + snapshotCount);
  }

  private void assertWholeOrAbsent(Product product, Runnable fault) throws IOException {
    DatabaseShards shards = shardsByProduct.get(product);
    CommandResult result =
        createDuringFault(
            product,
            () -> {
              fault.run();
              // The proxy stalls the read meanwhile, so only Keymine can end its session.
              shards.waitUntilUnused();
            });
    result.assertSuccess();
    assertWhole("s" + snapshotCount);
    shards.waitUntilUnused();
    cluster.startNodes();
    waitUntilNoOrphanedSpool();
  }

  private CommandResult createDuringFault(Product product, Runnable fault, String... options)
      throws IOException {
    DatabaseShards shards = shardsByProduct.get(product);
    String address = shards.getServer(0).getAddress();
    CompletableFuture<Boolean> hasRun = new CompletableFuture<>();
    Runnable recordedFault =
        () ->
            Futures.completeWith(
                hasRun,
                () -> {
                  fault.run();
                  return true;
                });
    try (TriggerProxy proxy =
        new TriggerProxy(
            proxyPorts.get(product),
            Integer.parseInt(address.split(":", -1)[1]),
            TRIGGER_BYTES,
            recordedFault)) {
      CommandResult result =
          createSnapshot(
              List.of(
                  shards
                      .getServer(0)
                      .getUrl("guarded")
                      .replace(address, "127.0.0.1:" + proxyPorts.get(product)),
                  shards.getServer(1).getUrl("guarded")),
              options);
      assertThat(proxy.wasTriggered()).as(result.error()).isTrue();
      assertThat(hasRun.join()).isTrue();
      return result;
    }
  }

  @Test
  void replacesLostAndDamagedCopiesOfASpool() throws IOException {
    String name = createPostgresSnapshot();
    List<String> holderIds = listHolders(name).getLast();
    Path spool = getSpoolPath(name, listHolders(name).size() - 1);
    byte[] content = Files.readAllBytes(getSpoolDirectory(holderIds.getLast()).resolve(spool));
    Files.delete(getSpoolDirectory(holderIds.get(0)).resolve(spool));
    Files.write(getSpoolDirectory(holderIds.get(1)).resolve(spool), new byte[content.length]);
    waitUntil(() ->
        cluster.getWorkerIds().stream()
                .filter(id -> hasContent(getSpoolDirectory(id).resolve(spool), content))
                .count()
            >= 3);
    fixture.killNode(holderIds.getLast());
    assertWhole(name);
  }

  @Test
  void handsOverTheOnlyCopyOfASpoolBeforeItsWorkerExits() {
    String name = createPostgresSnapshot();
    List<String> holderIds = listHolders(name).getFirst();
    Path spool = getSpoolPath(name, 0);
    holderIds.subList(1, 3).forEach(fixture::killNode);
    ProcessHandle holder = cluster.findProcess(holderIds.getFirst()).orElseThrow();
    holder.destroy();
    holder.onExit().join();
    assertThat(cluster.getWorkerIds())
        .filteredOn(id -> !holderIds.contains(id))
        .singleElement()
        .satisfies(id -> assertThat(getSpoolDirectory(id).resolve(spool)).exists());
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void findsTheSpoolsOfARestoredSnapshot() throws IOException {
    String name = createPostgresSnapshot();
    Path backup = directory.resolve("restored.zip");
    String omission = "Not included: .*the rows of the database snapshots .*" + name;
    assertThat(fixture.runCommand("backup", "create", backup).assertSuccess())
        .containsPattern(omission);
    cluster.stopNodes();
    for (LocalCluster.Node node : cluster.listNodes()) {
      if (!cluster.getWorkerIds().contains(node.id())) {
        Files.move(node.stateDirectory(), directory.resolve(node.id() + "-lost"));
        cluster.startNode(node.id());
      }
    }
    assertThat(fixture.runCommand("backup", "restore", backup).assertSuccess())
        .containsPattern(omission);
    cluster.startNodes();
    assertWhole(name);
  }

  @Test
  void deletesTheSpoolsWithTheirSnapshot() {
    String name = createPostgresSnapshot();
    Path spool =
        getSpoolDirectory(listHolders(name).getFirst().getFirst()).resolve(getSpoolPath(name, 0));
    assertThat(spool).exists();
    fixture.runCommand("snapshot", "delete", name).assertSuccess();
    waitUntil(() -> !Files.exists(spool));
  }

  @Test
  void confirmsNoSnapshotWithOneCopy() {
    List.of("worker-1", "worker-2", "worker-3").forEach(fixture::killNode);
    CommandResult result =
        createSnapshot(
            shardsByProduct.get(Product.POSTGRESQL).listUrls().subList(0, 1),
            "--retry-timeout",
            "3s");
    assertThat(result.exitStatus()).isNotZero();
    assertThat(fixture.runCommand("snapshot", "show", "s" + snapshotCount).error())
        .contains("does not exist");
  }

  @Test
  void connectsOnlyToListedHosts() {
    String url =
        shardsByProduct
            .get(Product.POSTGRESQL)
            .getServer(0)
            .getUrl()
            .replace("127.0.0.1", "localhost");
    createSnapshot(List.of(url)).assertFailure(1, "KEYMINE_DATABASE_HOSTS");
  }

  @Test
  void needsAGrantForEachShard() {
    List<String> urls = shardsByProduct.get(Product.POSTGRESQL).listUrls();
    Map<String, Boolean> allowedByGrants =
        Map.of(
            ".",
            false,
            urls.getFirst(),
            false,
            urls.getFirst() + "," + urls.getLast() + "?table=other",
            false,
            urls.getFirst() + "," + urls.getLast().replace("postgres@", "guarded@"),
            false,
            urls.getFirst() + "," + urls.getLast() + "?table=shipments",
            true);
    allowedByGrants.forEach((grants, isAllowed) -> {
      String token =
          fixture
              .runCommand("user", "add", "user" + ++snapshotCount, "--paths", grants)
              .assertSuccess()
              .strip();
      CommandResult result =
          CommandResult.runCommand(
              Map.of(
                  "KEYMINE_CONFIG",
                  cluster.getClientConfigFile().toString(),
                  "KEYMINE_TOKEN",
                  token),
              "snapshot",
              "create",
              "s" + snapshotCount,
              "--path",
              urls.getFirst(),
              "--path",
              urls.getLast(),
              "--source-table",
              "shipments");
      assertThat(result.error()).as(grants).contains(isAllowed ? "Created" : "may read only");
    });
  }

  @Test
  void keepsThePasswordOutOfLogsStateAndBackups() throws IOException {
    String name = createPostgresSnapshot();
    String url = shardsByProduct.get(Product.POSTGRESQL).getServer(0).getUrl("guarded");
    for (String unsafeUrl :
        List.of(
            url.replace("guarded", "guarded:" + PASSWORD),
            url + "?password=" + PASSWORD,
            "jdbc:" + url + "?password=" + PASSWORD)) {
      assertThat(createSnapshot(List.of(unsafeUrl)).error())
          .contains("KEYMINE_DATABASES")
          .doesNotContain(PASSWORD);
    }
    Path backup = directory.resolve("backup.zip");
    fixture.runCommand("backup", "create", backup).assertSuccess();
    try (ZipFile archive = new ZipFile(backup.toFile())) {
      assertThat(
              new String(
                  archive.getInputStream(archive.getEntry("state")).readAllBytes(),
                  StandardCharsets.ISO_8859_1))
          .contains('"' + name + '"')
          .doesNotContain(PASSWORD);
    }
    cluster.stopNodes();
    try (Stream<Path> files = Files.walk(directory.resolve("cluster"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(PASSWORD))
            .as("%s", file)
            .isFalse();
      }
    }
    cluster.startNodes();
    assertWhole(name);
  }

  @Test
  void profilesOnTemporaryWorkers() {
    List<String> urls = shardsByProduct.get(Product.POSTGRESQL).listUrls();
    assertThat(
            CommandResult.runCommand(
                    Map.of(),
                    "profile",
                    urls.getFirst(),
                    urls.getLast(),
                    "--source-table",
                    "shipments",
                    "--workers",
                    2,
                    "--worker-heap",
                    "400m",
                    "--format",
                    "csv")
                .assertSuccess())
        .contains("key,\"id\",");
  }

  /** Returns the id of the job that has found all rows, each once. */
  private String assertWhole(String name) {
    String jobId = fixture.runCommand("job", "submit", name, "--wait").assertSuccess().strip();
    assertThat(
            fixture
                .runCommand("job", "status", jobId, "--json")
                .parseOutput()
                .getObject("stats")
                .getLong("row_count"))
        .isEqualTo(ROW_COUNT);
    assertThat(fixture.runCommand("job", "result", jobId, "--format", "csv").assertSuccess())
        .contains("key,\"id\",");
    return jobId;
  }

  private String createPostgresSnapshot() {
    createSnapshot(
            shardsByProduct.get(Product.POSTGRESQL).servers().stream()
                .map(server -> server.getUrl("guarded"))
                .toList())
        .assertSuccess();
    return "s" + snapshotCount;
  }

  private CommandResult createSnapshot(List<String> urls, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of("snapshot", "create", "s" + ++snapshotCount, "--source-table", "shipments"));
    urls.forEach(url -> arguments.addAll(List.of("--path", url)));
    arguments.addAll(List.of(options));
    return fixture.runCommand(arguments.toArray());
  }

  private List<JsonObject> listShards(String name) {
    return fixture
        .runCommand("snapshot", "show", name, "--json")
        .parseOutput()
        .getObjects("shards");
  }

  private List<List<String>> listHolders(String name) {
    return listShards(name).stream()
        .map(shard ->
            shard.getObjects("locations").stream()
                .map(location -> location.getString("worker"))
                .toList())
        .toList();
  }

  private Path getSpoolPath(String name, int shardIndex) {
    return Path.of(
            listShards(name).get(shardIndex).getObjects("locations").getFirst().getString("path"))
        .subpath(1, 3);
  }

  private Path getSpoolDirectory(String workerId) {
    return cluster.getStateDirectory(workerId).resolve("cache-uploads");
  }

  /** A worker asks once a minute which of its files no snapshot has. */
  private void waitUntilNoOrphanedSpool() {
    Set<String> groupIds = new HashSet<>();
    for (JsonObject snapshot :
        fixture.runCommand("snapshot", "list", "--json").parseOutput().getObjects("snapshots")) {
      groupIds.add(Upload.getGroupId(getSpoolPath(snapshot.getString("name"), 0).toString()));
    }
    assertThat(
            Conditions.pollCondition(
                () ->
                    cluster.getWorkerIds().stream()
                        .flatMap(id ->
                            Stream.ofNullable(getSpoolDirectory(id).toFile().list())
                                .flatMap(Stream::of))
                        .allMatch(id -> groupIds.contains(Upload.getGroupId(id))),
                Duration.ofSeconds(90)))
        .isTrue();
  }

  private static boolean hasContent(Path file, byte[] expected) {
    try {
      return Arrays.equals(Files.readAllBytes(file), expected);
    } catch (IOException missing) {
      return false;
    }
  }
}
