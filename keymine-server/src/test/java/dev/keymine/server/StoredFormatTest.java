package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ResultReader;
import dev.keymine.server.http.ApiServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files that the first release wrote. The fixture's README lists its content. */
class StoredFormatTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/format-1");
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String ORDERS_RESULT =
      "FD 0->1\nFD 0->2\nFD 0->3\nFD 2,3->0\nFD 2->1\nUCC 0\nUCC 2,3\n";

  @TempDir Path directory;
  private final HttpClient client = HttpClient.newHttpClient();
  private TestCluster cluster;
  private ApiServer server;

  @BeforeEach
  void startCoordinator() throws IOException {
    copyTree(FIXTURE.resolve("state"), directory.resolve("state"));
    copyTree(FIXTURE.resolve("data"), directory.resolve("data"));
    cluster = new TestCluster(directory, 1, 0);
    server =
        ApiServer.start(
            cluster.getLeader(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopCoordinator() {
    client.close();
    server.close();
    cluster.close();
  }

  @Test
  void keepsUsersWorkersSnapshotsJobsAndResults() throws Exception {
    assertContains(getJson("/users"), readFixture("users.json"), "users");
    for (Map.Entry<String, JsonNode> token : readFixture("tokens.json").properties()) {
      assertThat(cluster.getLeader().authenticate(token.getValue().asText()).name())
          .isEqualTo(token.getKey());
    }
    JsonNode workers = getJson("/workers");
    assertThat(workers.findValuesAsText("id")).containsExactly("worker-0", "worker-1");
    assertThat(workers.findValuesAsText("draining")).containsExactly("false", "true");

    assertThat(getJson("/snapshots").get("snapshots")).hasSize(4);
    for (JsonNode expected : readFixture("snapshots.json")) {
      String path = "/snapshots/" + expected.get("name").asText();
      assertContains(getJson(path), expected, path);
    }
    for (JsonNode expected : readFixture("final-jobs.json")) {
      String path = "/jobs/" + expected.get("id").asText();
      assertContains(getJson(path), expected, path);
    }
    List<String> paths = listJobPaths();
    assertThat(paths).hasSize(10);
    assertThat(readResult(paths.get(0))).isEqualTo(ORDERS_RESULT);
    assertThat(readResult(paths.get(1))).isEqualTo("UCC 0\nUCC 1\nUCC 2\n");
    assertThat(readResult(paths.get(2))).isEmpty();
    assertThat(readResult(paths.get(5))).isEqualTo(ORDERS_RESULT);
    assertThat(readResult(paths.get(6))).isEqualTo("FD 0->1\nFD 0->2\nFD 2->1\nUCC 0\n");
    assertThat(readResult(paths.get(7))).isEqualTo("FD 0->1\nUCC 0\n");

    String retry =
        """
        {"snapshot": "orders", "options": {"priority": "high"}, "request_id": "nightly-1"}\
        """;
    assertThat(submitJob(retry, readFixture("tokens.json").get("ana").asText()))
        .isEqualTo(paths.get(0));
  }

  @Test
  void finishesStoredJobsAndRunsNewOnesOnEveryStoredSnapshot() throws Exception {
    cluster.startWorker("worker-0");
    cluster.startWorker("worker-1");
    waitUntil(() -> cluster.getLeader().getMetrics().liveWorkerCount() == 2);
    List<String> paths = listJobPaths();
    assertThat(awaitResult(paths.get(4))).isEqualTo("FD ->0\nFD ->1\nUCC \n");
    assertThat(awaitResult(paths.get(9))).isEqualTo("UCC 0\nUCC 2,3\n");

    String token = cluster.getAdminToken();
    assertThat(awaitResult(submitJob("{\"snapshot\": \"numbers\"}", token)))
        .isEqualTo("FD 0->1\nFD 0->2\nFD 1->0\nFD 1->2\nFD 2->0\nFD 2->1\nUCC 0\nUCC 1\nUCC 2\n");
    String plainPath =
        submitJob("{\"snapshot\": \"plain\", \"options\": {\"keys_only\": true}}", token);
    assertThat(awaitResult(plainPath)).isEqualTo("UCC 0\n");
  }

  @Test
  void opensAResultFile() throws IOException {
    try (ResultReader reader = ResultFile.open(FIXTURE.resolve("orders.kmr"))) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      ResultFormat.CANONICAL.write(reader, FormatOptions.DEFAULT, output);
      assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo(ORDERS_RESULT);
      assertThat(reader.getColumnNames()).containsExactly("id", "city", "zip", "note");
      assertThat(reader.getChecksum()).isEqualTo("1c263a6e12d0c42317b036cd8ee618d6");
      assertThat(reader.isComplete()).isTrue();
    }
  }

  /** Objects in {@code actual} may have additional fields. */
  private static void assertContains(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        assertContains(actual.path(field.getKey()), field.getValue(), path + "." + field.getKey());
      }
    } else if (expected.isArray()) {
      assertThat(actual).as(path).hasSameSizeAs(expected);
      for (int i = 0; i < expected.size(); i++) {
        assertContains(actual.get(i), expected.get(i), path + "[" + i + "]");
      }
    } else if (expected.isNumber() && actual.isNumber()) {
      assertThat(actual.decimalValue()).as(path).isEqualByComparingTo(expected.decimalValue());
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  /** Returns the jobs in the order of their submission. */
  private List<String> listJobPaths() throws Exception {
    return getJson("/jobs")
        .get("jobs")
        .valueStream()
        .map(job -> "/jobs/" + job.get("id").asText())
        .toList()
        .reversed();
  }

  private String submitJob(String body, String token) throws Exception {
    HttpRequest.Builder request =
        createRequest("/jobs", token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return "/jobs/" + MAPPER.readTree(sendRequest(request)).get("id").asText();
  }

  private String awaitResult(String jobPath) throws Exception {
    JsonNode job = getJson(jobPath + "?wait_millis=30000");
    assertThat(job.get("state").asText()).as("%s", job).isEqualTo("complete");
    return readResult(jobPath);
  }

  private String readResult(String jobPath) throws Exception {
    return sendRequest(
        createRequest(jobPath + "/result?format=canonical", cluster.getAdminToken()));
  }

  private JsonNode getJson(String path) throws Exception {
    return MAPPER.readTree(sendRequest(createRequest(path, cluster.getAdminToken())));
  }

  private HttpRequest.Builder createRequest(String path, String token) {
    return HttpRequest.newBuilder(
            URI.create("http://127.0.0.1:" + server.getPort() + "/api/v1" + path))
        .header("Authorization", "Bearer " + token);
  }

  private String sendRequest(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 201);
    return response.body();
  }

  private static JsonNode readFixture(String name) throws IOException {
    return MAPPER.readTree(FIXTURE.resolve("responses").resolve(name).toFile());
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
