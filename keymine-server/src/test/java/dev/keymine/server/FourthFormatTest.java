package dev.keymine.server;

import static dev.keymine.server.ReleaseFixture.assertContains;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files that release 0.4.0 wrote. The fixture's README lists its content. */
class FourthFormatTest {
  private static final ReleaseFixture FIXTURE = new ReleaseFixture("format-4");

  @TempDir Path directory;
  private TestApi api;

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @Test
  void keepsTheWholeState() throws Exception {
    api = FIXTURE.startCoordinator(directory);
    assertContains(api.getJson("/audit"), FIXTURE.readResponse("audit.json"), "audit");
    assertStoredObjects();
  }

  @Test
  void restoresTheBackup() throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 0));
    byte[] backup = Files.readAllBytes(FIXTURE.directory().resolve("backup.zip"));
    api.restoreAndConfirm(backup);
    assertStoredObjects();
  }

  @Test
  void runsJobsOnStoredShardsAndUploads() throws Exception {
    api = FIXTURE.startCoordinator(directory);
    api.getCluster().startWorker("worker-0");
    api.getCluster().startWorker("worker-1");
    String token = api.getCluster().getAdminToken();
    assertThat(api.awaitResult(api.submitJob("{\"snapshot\": \"remote\"}", token)))
        .isEqualTo("FD ->0\nFD ->1\nUCC \n");
    String body = "{\"snapshot\": \"sizes\", \"options\": {\"keys_only\": true}}";
    assertThat(api.awaitResult(api.submitJob(body, token))).isEqualTo("UCC 0\n");
  }

  private void assertStoredObjects() throws Exception {
    assertContains(api.getJson("/users"), FIXTURE.readResponse("users.json"), "users");
    for (Map.Entry<String, JsonNode> token : FIXTURE.readResponse("tokens.json").properties()) {
      assertThat(api.getJson("/user", token.getValue().asText()).get("name").asText())
          .isEqualTo(token.getKey());
    }
    for (JsonNode token : FIXTURE.readResponse("revoked-tokens.json")) {
      assertThat(api.sendJson("GET", "/user", "", token.asText()).statusCode()).isEqualTo(401);
    }
    JsonNode snapshots = FIXTURE.readResponse("snapshots.json");
    assertThat(api.getJson("/snapshots").get("snapshots")).hasSameSizeAs(snapshots);
    for (JsonNode expected : snapshots) {
      String path = "/snapshots/" + expected.get("name").asText();
      ((ArrayNode) expected.get("readers"))
          .removeIf(reader -> List.of("anna", "dora").contains(reader.asText()));
      assertContains(api.getJson(path), expected, path);
    }
    JsonNode jobs = FIXTURE.readResponse("final-jobs.json");
    assertThat(api.listJobPaths()).hasSameSizeAs(jobs);
    for (JsonNode expected : jobs) {
      String path = "/jobs/" + expected.get("id").asText();
      if (expected.hasNonNull("result_version")) {
        ((ObjectNode) expected).remove("result_warning");
        assertThat(api.getJson(path).get("result_warning").asText()).contains("0.4.0");
      }
      assertContains(api.getJson(path), expected, path);
      FIXTURE.assertStoredResult(api, path, expected);
    }
    assertAccessFollowsUsers();
  }

  private void assertAccessFollowsUsers() throws Exception {
    // In that release, a revocation and an addition replaced a token.
    String carl = FIXTURE.readResponse("tokens.json").get("carl").asText();
    assertThat(api.getJson("/snapshots", carl).get("snapshots").findValuesAsText("owner"))
        .containsExactly("carl", "ana", "admin", "admin");
    String repeated = api.submitJob("{'snapshot': 'salaries', 'request_id': 'first'}", carl);
    assertThat(api.listJobPaths().get(2)).isEqualTo(repeated);
    for (String name : List.of("anna", "dora")) {
      String token = api.addUser("{'name': '%s'}".formatted(name));
      assertThat(
              api.getJson("/snapshots", token)
                  .get("snapshots")
                  .valueStream()
                  .map(snapshot -> snapshot.get("name").asText()))
          .containsExactly("zips");
      assertThat(api.getJson("/jobs", token).get("jobs")).isEmpty();
      assertThat(api.getJson("/user", token).get("reused_name").asBoolean()).isTrue();
    }
    String token = api.addUser("{'name': 'erik'}");
    assertThat(api.getJson("/user", token).get("reused_name").asBoolean()).isFalse();
  }
}
