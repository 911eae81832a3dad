package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that would make the replicated state outgrow the coordinators' heap are refused. */
class StateLimitsTest {
  private static final long HEAP_BYTES = 20 << 20;
  private static final String LONG_NAME = "x".repeat(16_000);

  @TempDir Path directory;
  private TestApi api;
  private String token;

  @BeforeEach
  void startCluster() throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 1, HEAP_BYTES));
    token = addUser("ana");
    TestApi.requireBody(uploadFile("own", "id," + LONG_NAME, token));
  }

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @Test
  void refusesOversizedFields() throws Exception {
    assertRefused(
        submitContract(
            "foreign_keys: [{columns: id, references: {snapshot: own, table: %s}}]"
                .formatted("t".repeat(100_001))),
        "100,000 characters");
    assertRefused(uploadFile("wide", "id," + "x".repeat(16_385), token), "16,384 characters");
    // Each rule repeats the long name.
    assertRefused(
        submitContract(
            "dependencies: [{lhs: %s, rhs: [%s]}]".formatted(LONG_NAME, repeatName("id", 4_000))),
        "16 MiB");
    assertThat(api.listJobPaths()).isEmpty();
  }

  @Test
  void refusesAContractBeforeItIsExpanded() throws Exception {
    String names = repeatName("id", 100_000);
    assertRefused(
        submitContract("dependencies: [{lhs: [%s], rhs: [%s]}]".formatted(names, names)),
        "10000 column names");
    assertRefused(submitContract("min_rows: &a [[*a]]"), "aliases");
    String levels =
        IntStream.range(0, 12)
            .mapToObj(level -> "&a%d [%s]".formatted(level + 1, repeatName("*a" + level, 4)))
            .collect(Collectors.joining(", "));
    assertRefused(submitContract("min_rows: [&a0 " + LONG_NAME + ", " + levels + "]"), "aliases");
  }

  @Test
  void limitsTheSnapshotsOfOneUserAndOfAllUsers() throws Exception {
    List<String> names = fillQuota("ana", token, "user 'ana'");
    assertThat(names).hasSizeBetween(5, 10);
    String otherToken = addUser("ben");
    assertThat(fillQuota("ben", otherToken, "the cluster")).isNotEmpty();

    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    try (TestCluster target = new TestCluster(directory.resolve("target"), 1, 0, HEAP_BYTES)) {
      target.getLeader().restoreBackup(User.ADMIN, new ByteArrayInputStream(backup.toByteArray()));
      assertThat(target.getLeader().listSnapshots(User.ADMIN))
          .hasSameSizeAs(api.getJson("/snapshots").get("snapshots"));
    }

    TestApi.requireBody(api.sendJson("DELETE", "/snapshots/" + names.getFirst(), "", token));
    TestApi.requireBody(uploadFile("again", createWideHeader(), token));
  }

  /** All but the first job are answered from a stored result, and never wait in the queue. */
  @Test
  void limitsTheFinishedJobsOfOneUser() throws Exception {
    String contract =
        "dependencies: [{lhs: %s, rhs: [%s]}]".formatted(LONG_NAME, repeatName("id", 10));
    List<String> paths = new ArrayList<>();
    HttpResponse<String> response = submitContract(contract);
    while (response.statusCode() == 200 && paths.size() < 30) {
      paths.add(getJobPath(response));
      api.awaitCompletion(paths.getLast());
      response = submitContract(contract);
    }
    assertRefused(response, "user 'ana'");
    assertThat(paths).hasSizeBetween(5, 10);

    TestApi.requireBody(api.sendJson("DELETE", paths.getFirst(), "", token));
    TestApi.requireBody(submitContract(contract));
  }

  /** The queued jobs are small, and each would get a copy of the large verdicts. */
  @Test
  void failsJobsWhoseResultsExceedTheLimit() throws Exception {
    TestApi.requireBody(api.sendJson("PUT", "/workers/worker-0/drain", "", getAdminToken()));
    String contract = "not_null: [%s]".formatted(repeatName("id", 1_000));
    List<String> paths = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      paths.add(getJobPath(submitContract(contract)));
    }
    TestApi.requireBody(api.sendJson("DELETE", "/workers/worker-0/drain", "", getAdminToken()));

    JsonNode job = api.getJson(paths.getFirst() + "?wait_millis=30000");
    assertThat(job.get("reason").asText()).isEqualTo("limit_exceeded");
    assertThat(job.get("message").asText()).contains("user 'ana'");
  }

  /** Returns the names of the accepted snapshots. */
  private List<String> fillQuota(String prefix, String userToken, String expectedMessage)
      throws Exception {
    List<String> names = new ArrayList<>();
    HttpResponse<String> response;
    do {
      names.add(prefix + names.size());
      response = uploadFile(names.getLast(), createWideHeader(), userToken);
    } while (response.statusCode() == 200 && names.size() < 30);
    assertRefused(response, expectedMessage);
    names.removeLast();
    return names;
  }

  private static String createWideHeader() {
    return IntStream.range(0, 20).mapToObj(i -> LONG_NAME + i).collect(Collectors.joining(","));
  }

  private static String repeatName(String name, int count) {
    return String.join(", ", Collections.nCopies(count, name));
  }

  private static String getJobPath(HttpResponse<String> response) throws Exception {
    return "/jobs/" + TestApi.MAPPER.readTree(TestApi.requireBody(response)).get("id").asText();
  }

  private static void assertRefused(HttpResponse<String> response, String expectedMessage) {
    assertThat(response.statusCode()).isEqualTo(422);
    assertThat(response.body()).contains("limit_exceeded", expectedMessage);
  }

  private String getAdminToken() {
    return api.getCluster().getAdminToken();
  }

  private String addUser(String name) throws Exception {
    return TestApi.MAPPER
        .readTree(
            TestApi.requireBody(
                api.sendJson("POST", "/users", "{'name': '" + name + "'}", getAdminToken())))
        .get("token")
        .asText();
  }

  private HttpResponse<String> submitContract(String contract) throws Exception {
    return api.sendBytes(
        "POST",
        "/jobs",
        TestApi.MAPPER.writeValueAsBytes(
            Map.of("snapshot", "own", "options", Map.of("contract", contract))),
        token);
  }

  private HttpResponse<String> uploadFile(String name, String header, String userToken)
      throws Exception {
    byte[] content =
        (header + "\n" + header.replaceAll("[^,]+", "1") + "\n").getBytes(StandardCharsets.UTF_8);
    return api.sendBytes(
        "POST",
        "/uploads?snapshot=%s&file_name=table.csv&size_bytes=%d".formatted(name, content.length),
        content,
        userToken);
  }
}
