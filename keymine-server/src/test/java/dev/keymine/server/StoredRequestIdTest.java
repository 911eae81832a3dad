package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that an earlier release has answered can be repeated after an upgrade. */
class StoredRequestIdTest {
  @TempDir Path directory;
  private TestApi api;
  private String token;

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void repeatsTheCreationOfASnapshot(String release) throws Exception {
    restoreBackup(release);
    String body =
        "{'name': 'orders', 'path': 'orders.csv', 'expect_shards': 1, 'request_id': 'snapshot'%s}";

    String response =
        TestApi.requireBody(api.sendJson("POST", "/snapshots", body.formatted(""), token));

    assertThat(TestApi.MAPPER.readTree(response)).isEqualTo(api.getJson("/snapshots/orders"));
    for (String option : new String[] {", 'partition_time_zone': 'UTC'", ", 'delimiter': ';'"}) {
      assertThat(api.sendJson("POST", "/snapshots", body.formatted(option), token).statusCode())
          .isEqualTo(409);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void repeatsAListing(String release) throws Exception {
    restoreBackup(release);
    String body =
        "{'snapshot': 'orders', 'options': {'violations': {'lhs': ['%s']}}, 'request_id': 'listing'}";

    String path = api.submitJob(body.formatted("zip"), token);

    assertThat(api.listJobPaths()).containsExactly(path);
    assertThat(api.sendJson("POST", "/jobs", body.formatted("id"), token).statusCode())
        .isEqualTo(409);
  }

  @Test
  @ExpectedFailure(bug = "X5", message = "Snapshot 'orders' already exists")
  void repeatsTheCreationOfASnapshotOfTheFirstRelease() throws Exception {
    api = new ReleaseFixture("request-id-of-first-release").startCoordinator(directory);
    api.getCluster().startWorker("worker-0");
    api.getCluster().waitForLiveWorkers(1);
    String body =
        "{'name': 'orders', 'path': 'orders.csv', 'expect_shards': 1, 'request_id': 'snapshot'}";

    String response =
        TestApi.requireBody(
            api.sendJson("POST", "/snapshots", body, api.getCluster().getAdminToken()));

    assertThat(TestApi.MAPPER.readTree(response)).isEqualTo(api.getJson("/snapshots/orders"));
  }

  private void restoreBackup(String release) throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 1));
    token = api.getCluster().getAdminToken();
    Files.writeString(
        api.getCluster().getDataRoot("worker-0").resolve("orders.csv"), "id,zip\n1,10\n2,10\n");
    byte[] backup = Files.readAllBytes(Path.of("src/test/fixtures/request-ids", release + ".zip"));
    TestApi.requireBody(api.sendBytes("POST", "/restore", backup, token));
  }
}
