package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The series that an upgrade creates. Each fixture's README lists its checks. */
class SeriesMigrationTest {
  private static final ReleaseFixture HISTORIES = new ReleaseFixture("series-histories");

  @TempDir Path directory;
  private TestApi api;

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void setsOnlyClearBaselines(boolean restoresBackup) throws Exception {
    openFixture(HISTORIES, restoresBackup);
    assertThat(describeSeries())
        .containsExactly(
            "accepted nightly 50 []",
            "grown nightly disputed [100, 201]",
            "late nightly disputed [105]",
            "limits nightly disputed [50]",
            "lost nightly disputed [100, 50]",
            "queued nightly disputed " + (restoresBackup ? "[100]" : "[100, 105]"),
            "secret nightly 105 []",
            "shared ben 105 []",
            "shared nightly 105 []",
            "shipments admin disputed [100]",
            "unchecked nightly disputed [105]");
  }

  @ParameterizedTest
  @CsvSource({
    "format-3, false, shipments ana 103 []",
    "format-3, true, shipments ana 103 []",
    "format-4, false, shipments ana 103 []",
    "format-4, true, shipments ana 103 []",
    "unnoticed-loss, true, 'grown admin disputed [200, 100]'",
    "failed-row-count-change, true, 'shipments admin disputed [100, 70]'",
    "two-failed-row-count-changes, true, 'shipments admin disputed [70, 70]'"
  })
  void migratesSeriesOfEachRelease(String fixtureName, boolean restoresBackup, String expected)
      throws Exception {
    openFixture(new ReleaseFixture(fixtureName), restoresBackup);
    assertThat(describeSeries()).containsExactly(expected);
  }

  @Test
  void comparesWithMigratedBaselineAndRefusesDisputedOne() throws Exception {
    openFixture(HISTORIES, false);
    api.getCluster().startWorker("worker-0");
    String body =
        "{'snapshot': 'lost-v2', 'options': {'contract': {'row_count_change': {'series': '%s', 'max_decrease': '10%%'}}}}";
    String token = readToken("nightly");
    assertThat(api.sendJson("POST", "/jobs", body.formatted("lost"), token).body())
        .contains("disputed", "keymine series set lost --rows 100");
    JsonNode job = api.awaitCompletion(api.submitJob(body.formatted("secret"), token));
    assertThat(job.get("verdict").asText()).isEqualTo("failed");
  }

  @Test
  void failsQueuedCheckWithInferredBaseline() throws Exception {
    openFixture(HISTORIES, false);
    api.getCluster().startWorker("worker-0");
    JsonNode job = api.getJson(readJobPath("queued") + "?wait_millis=60000");
    assertThat(job.get("state").asText()).isEqualTo("failed");
    assertThat(job.get("message").asText()).contains("Submit it again with a series");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReadersOfDeletedBaselines(boolean restoresBackup) throws Exception {
    openFixture(HISTORIES, restoresBackup);
    // A deletion discards the readers that nothing refers to.
    TestApi.requireBody(
        api.sendJson("DELETE", "/snapshots/lost-v1", "", api.getCluster().getAdminToken()));
    String ben = readToken("ben");
    assertThat(api.getText(readJobPath("shared") + "/report", ben)).contains("shared-v1");
    assertThat(api.sendJson("GET", readJobPath("secret") + "/report", "", ben).statusCode())
        .isEqualTo(403);
  }

  @Test
  void keepsSeriesDeletedAfterRestart() throws Exception {
    openFixture(new ReleaseFixture("format-4"), false);
    TestApi.requireBody(
        api.sendJson(
            "DELETE", "/series/shipments?owner=ana", "", api.getCluster().getAdminToken()));
    api.getCluster().stopCoordinator("coordinator-0");
    api.getCluster().startCoordinator("coordinator-0");
    assertThat(api.getCluster().getLeader().getSeriesOperations().listSeries(User.ADMIN)).isEmpty();
  }

  private void openFixture(ReleaseFixture fixture, boolean restoresBackup) throws Exception {
    if (!restoresBackup) {
      api = fixture.startCoordinator(directory);
      return;
    }
    api = new TestApi(new TestCluster(directory, 1, 0));
    byte[] backup = Files.readAllBytes(fixture.directory().resolve("backup.zip"));
    api.restoreAndConfirm(backup);
  }

  private List<String> describeSeries() throws Exception {
    return api.getJson("/series")
        .get("series")
        .valueStream()
        .map(series ->
            String.join(
                " ",
                series.get("name").asText(),
                series.get("owner").asText(),
                series.at("/baseline/row_count").asText("disputed"),
                series.get("candidates").findValuesAsText("row_count").toString()))
        .toList();
  }

  private static String readToken(String userName) throws Exception {
    return HISTORIES.readResponse("tokens.json").get(userName).asText();
  }

  private static String readJobPath(String tableName) throws Exception {
    return "/jobs/" + HISTORIES.readResponse("job-ids.json").get(tableName).asText();
  }
}
