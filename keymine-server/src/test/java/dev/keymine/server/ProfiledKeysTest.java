package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which profiles give their composite keys to a search for foreign keys. */
class ProfiledKeysTest {
  @TempDir Path directory;

  @Test
  void keepsTheKeysOfADeepProfileAfterAShallowOneOfMoreColumns() throws Exception {
    StringBuilder rates = new StringBuilder("zone,band,remark\n");
    StringBuilder orders = new StringBuilder("zone,band\n");
    Random random = new Random(1);
    for (int i = 0; i < 6000; i++) {
      if (random.nextInt(10) < 7) {
        String pair = "Z%03d,B%02d".formatted(i / 30, i % 30);
        rates.append(pair + ",note " + random.nextInt(3) + "\n");
        orders.repeat(pair + "\n", 3);
      }
    }
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      createSnapshot(api, "rates", rates);
      createSnapshot(api, "orders", orders);
      runJob(api, "rates", "{'exclude_columns': ['remark']}");
      runJob(api, "rates", "{'max_lhs': 1}");

      String search = runJob(api, "orders", "{'foreign_keys': {'tables': ['rates']}}");

      assertThat(api.getText(search + "/report?format=sql", api.getCluster().getAdminToken()))
          .contains("(\"zone\", \"band\")");
    }
  }

  @Test
  void refusesAProfileOfAFaultyReleaseUntilItIsRepeated() throws Exception {
    try (TestApi api = new ReleaseFixture("format-3").startCoordinator(directory)) {
      api.getCluster().startWorker("worker-0");
      api.getCluster().startWorker("worker-1");
      String token = api.getCluster().getAdminToken();
      String body =
          "{'snapshot': 'shipments-2027-01-01', 'options': {'foreign_keys': {'tables': ['orders'], 'profile_keys': %s}}}";
      api.submitJob(body.formatted(false), token);
      runJob(api, "orders", "{'max_lhs': 1}");

      HttpResponse<String> refusal = api.sendJson("POST", "/jobs", body.formatted(true), token);

      assertThat(refusal.statusCode()).isEqualTo(409);
      assertThat(refusal.body()).contains("snapshot 'orders'", "--no-profile-keys");
      // The same columns as the old profile's, by other options.
      List<JsonNode> names = api.getJson("/snapshots/orders").get("columns").findValues("name");
      runJob(api, "orders", "{'columns': %s}".formatted(names));
      api.awaitCompletion(api.submitJob(body.formatted(true), token));
    }
  }

  @Test
  void failsAQueuedSearchThatTookItsKeysFromAFaultyRelease() throws Exception {
    try (TestApi api = new ReleaseFixture("queued-foreign-keys").startCoordinator(directory)) {
      List<String> searches = api.listJobPaths().subList(3, 6);
      api.getCluster().startWorker("worker-0");

      JsonNode job = api.getJson(searches.getFirst() + "?wait_millis=30000");

      assertThat(job.get("state").asText()).isEqualTo("failed");
      assertThat(job.get("message").asText()).contains("Repeat the profiles", "submit");
      api.awaitCompletion(searches.get(1));
      assertThat(api.getJson(searches.get(2) + "?wait_millis=30000").get("state").asText())
          .isEqualTo("failed");
      runJob(api, "rates", "{}");
      String search = runJob(api, "orders", "{'foreign_keys': {'tables': ['rates']}}");
      assertThat(api.getText(search + "/report?format=sql", api.getCluster().getAdminToken()))
          .contains("(\"zone\", \"band\")");
    }
  }

  @Test
  void failsSuchASearchAfterItsProfilesAreDeleted() throws Exception {
    try (TestApi api = new ReleaseFixture("queued-foreign-keys").startCoordinator(directory)) {
      List<String> jobPaths = api.listJobPaths();
      for (String profile : jobPaths.subList(0, 3)) {
        TestApi.requireBody(api.sendJson("DELETE", profile, "", api.getCluster().getAdminToken()));
      }
      api.getCluster().startWorker("worker-0");

      JsonNode job = api.getJson(jobPaths.get(3) + "?wait_millis=30000");

      assertThat(job.get("state").asText()).isEqualTo("failed");
      assertThat(job.get("message").asText()).contains("Repeat the profiles");
    }
  }

  private static void createSnapshot(TestApi api, String name, CharSequence rows) throws Exception {
    Path dataRoot = Files.createDirectories(api.getCluster().getDataRoot("worker-0"));
    Files.writeString(dataRoot.resolve(name + ".csv"), rows);
    String body = "{'name': '%s', 'path': '%s.csv', 'expect_shards': 1}".formatted(name, name);
    TestApi.requireBody(api.sendJson("POST", "/snapshots", body, api.getCluster().getAdminToken()));
  }

  private static String runJob(TestApi api, String snapshotName, String options) throws Exception {
    String body = "{'snapshot': '%s', 'options': %s}".formatted(snapshotName, options);
    String jobPath = api.submitJob(body, api.getCluster().getAdminToken());
    assertThat(api.getJson(jobPath + "?wait_millis=30000").get("state").asText())
        .isIn("complete", "partial");
    return jobPath;
  }
}
