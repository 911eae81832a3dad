package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks that earlier releases stored. */
class StoredChecksTest {
  private static final String FAILED_CHECK_ID = "ff3e292367ba5fbc";
  private static final String PASSED_CHECK_ID = "cc105f282dff11aa";
  private static final String PASSED_CHANGE_ID = "9ca5314173a9f371";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsTheVerdictsOfTheSecondRelease(boolean restoresBackup) throws Exception {
    ReleaseFixture fixture = new ReleaseFixture("format-2");
    try (TestApi api =
        restoresBackup
            ? new TestApi(new TestCluster(directory, 1, 0))
            : fixture.startCoordinator(directory)) {
      String token = api.getCluster().getAdminToken();
      if (restoresBackup) {
        byte[] backup = Files.readAllBytes(fixture.directory().resolve("backup.zip"));
        TestApi.requireBody(api.sendBytes("POST", "/restore", backup, token));
      }
      waitUntil(() ->
          api.getCluster().getLeader().getJob(User.ADMIN, FAILED_CHECK_ID).verdict()
              == RuleVerdict.Status.FAILED);
      assertThat(api.getJson("/jobs/" + PASSED_CHECK_ID).get("verdict").asText())
          .isEqualTo("passed");
      assertThat(api.getText("/../../metrics", token))
          .containsPattern("keymine_rule_passed\\{.*table=\"dirty\"} 0.0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesOutAFailureOfTheSecondReleaseWhoseVerdictIsNotStoredYet(
      boolean deletesCheck, @TempDir Path fixtureDirectory) throws Exception {
    ReleaseFixture fixture = new ReleaseFixture(fixtureDirectory.resolve("fixture"));
    ReleaseFixture.copyTree(new ReleaseFixture("format-2").directory(), fixture.directory());
    // Without the reports, the leader's first attempt fails. Its next one is a minute later.
    String filesPath = "state/coordinator-0/files";
    Path files =
        Files.move(fixture.directory().resolve(filesPath), fixtureDirectory.resolve("files"));
    try (TestApi api = fixture.startCoordinator(directory)) {
      api.getCluster().startWorker("worker-0");
      api.getCluster().startWorker("worker-1");
      String token = api.getCluster().getAdminToken();
      Files.writeString(
          api.getCluster().getDataRoot("worker-0").resolve("next.csv"), "id,note\n1,x\n");
      for (int i = 0; i < 2; i++) {
        TestApi.requireBody(api.sendJson("DELETE", "/snapshots/dirty", "", token));
        String body = "{'name': 'dirty', 'path': 'next.csv', 'expect_shards': 1}";
        TestApi.requireBody(api.sendJson("POST", "/snapshots", body, token));
      }
      String check = "{'snapshot': 'dirty', 'options': {'contract': {'row_count_change': '10%'}}}";
      assertThat(api.sendJson("POST", "/jobs", check, token).body())
          .containsAnyOf("delete job " + FAILED_CHECK_ID, "delete job " + PASSED_CHECK_ID);
      try (Stream<Path> reports = Files.list(files)) {
        for (Path report : reports.toList()) {
          Files.move(
              report,
              directory.resolve(filesPath).resolve(report.getFileName()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
      if (deletesCheck) {
        TestApi.requireBody(api.sendJson("DELETE", "/jobs/" + FAILED_CHECK_ID, "", token));
      }

      assertThat(api.awaitCompletion(api.submitJob(check, token)).get("verdict").asText())
          .isEqualTo("passed");
    }
  }

  @Test
  void continuesASeriesOfTheThirdRelease() throws Exception {
    ReleaseFixture fixture = new ReleaseFixture("format-3");
    try (TestApi api = fixture.startCoordinator(directory)) {
      api.getCluster().startWorker("worker-0");
      api.getCluster().startWorker("worker-1");
      String token = fixture.readResponse("tokens.json").get("ana").asText();
      assertThat(findPreviousSnapshot(api, "shipments-2027-01-04", "10%", token))
          .isEqualTo("shipments-2027-01-02");
      TestApi.requireBody(api.sendJson("DELETE", "/jobs/" + PASSED_CHANGE_ID, "", token));
      TestApi.requireBody(api.sendJson("DELETE", "/snapshots/shipments-2027-01-02", "", token));
      for (String limit : List.of("10%", "5%")) {
        assertThat(findPreviousSnapshot(api, "shipments-2027-01-05", limit, token))
            .isEqualTo("shipments-2027-01-02");
      }
    }
  }

  @Test
  void keepsAPassOfTheThirdReleaseThatIsDeletedBeforeTheNextCheck() throws Exception {
    ReleaseFixture fixture = new ReleaseFixture("format-3");
    try (TestApi api = fixture.startCoordinator(directory)) {
      api.getCluster().startWorker("worker-0");
      api.getCluster().startWorker("worker-1");
      String token = fixture.readResponse("tokens.json").get("ana").asText();
      TestApi.requireBody(api.sendJson("DELETE", "/jobs/" + PASSED_CHANGE_ID, "", token));
      assertThat(findPreviousSnapshot(api, "shipments-2027-01-04", "0%", token))
          .isEqualTo("shipments-2027-01-02");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALossThatTheThirdReleaseReportedAgainstADeletedSnapshot(boolean deletesReportFirst)
      throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      String token = api.getCluster().getAdminToken();
      byte[] backup =
          Files.readAllBytes(Path.of("src/test/fixtures/failed-row-count-change/backup.zip"));
      TestApi.requireBody(api.sendBytes("POST", "/restore", backup, token));
      if (deletesReportFirst) {
        deleteFailedChecks(api, token);
      }
      Path dataRoot = Files.createDirectories(api.getCluster().getDataRoot("worker-0"));
      Files.writeString(dataRoot.resolve("table.csv"), "id,note\n" + "1,x\n".repeat(70));
      String body = "{'name': '%s', 'path': 'table.csv', 'expect_shards': 1}";
      // Without an approval of the deleted snapshot, the series would start from this one.
      TestApi.requireBody(
          api.sendJson("POST", "/snapshots", body.formatted("shipments-2026-12-31"), token));
      String otherUser =
          TestApi.requireBody(
              api.sendJson("POST", "/users", "{'name': 'ben', 'admin': true}", token));
      String otherToken = TestApi.MAPPER.readTree(otherUser).get("token").asText();
      for (String name : List.of("shipments-2027-01-03", "shipments-2027-01-04")) {
        TestApi.requireBody(api.sendJson("POST", "/snapshots", body.formatted(name), token));
        assertThat(findPreviousSnapshot(api, name, "10%", otherToken))
            .isEqualTo("shipments-2027-01-01");
        assertThat(findPreviousSnapshot(api, name, "10%", token)).isEqualTo("shipments-2027-01-01");
        deleteFailedChecks(api, token);
      }
    }
  }

  @Test
  void ignoresTheBaselineOfAnEarlierFailureOfTheThirdRelease() throws Exception {
    assertBaselineOfLatestFailure(/* deletesFailures= */ false);
  }

  @Test
  void ignoresTheBaselineOfAnEarlierFailureAfterBothAreDeleted() throws Exception {
    assertBaselineOfLatestFailure(/* deletesFailures= */ true);
  }

  private void assertBaselineOfLatestFailure(boolean deletesFailures) throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      String token = api.getCluster().getAdminToken();
      byte[] backup =
          Files.readAllBytes(Path.of("src/test/fixtures/two-failed-row-count-changes/backup.zip"));
      TestApi.requireBody(api.sendBytes("POST", "/restore", backup, token));
      Path dataRoot = Files.createDirectories(api.getCluster().getDataRoot("worker-0"));
      Files.writeString(dataRoot.resolve("t4.csv"), "id,note\n" + "1,x\n".repeat(70));
      // The newest first, as prune does.
      for (JsonNode job : api.getJson("/jobs").get("jobs")) {
        if (deletesFailures && job.get("verdict").asText().equals("failed")) {
          TestApi.requireBody(api.sendJson("DELETE", "/jobs/" + job.get("id").asText(), "", token));
        }
      }

      assertThat(findPreviousSnapshot(api, "shipments-2027-01-04", "10%", token))
          .isEqualTo("shipments-2027-01-03");
    }
  }

  @Test
  void showsAReportOfTheThirdReleaseOnlyToReadersOfThePreviousSnapshot() throws Exception {
    ReleaseFixture fixture = new ReleaseFixture("format-3");
    try (TestApi api = fixture.startCoordinator(directory)) {
      String token = fixture.readResponse("tokens.json").get("bob").asText();
      List<Integer> statuses = new ArrayList<>();
      for (String name : List.of("shipments-2027-01-02", "shipments-2027-01-01")) {
        TestApi.requireBody(
            api.sendJson(
                "POST",
                "/snapshots/" + name + "/readers",
                "{'add': ['bob']}",
                api.getCluster().getAdminToken()));
        statuses.add(
            api.sendJson("GET", "/jobs/" + PASSED_CHANGE_ID + "/report", "", token).statusCode());
      }
      assertThat(statuses).containsExactly(403, 200);
    }
  }

  private static void deleteFailedChecks(TestApi api, String token) throws Exception {
    for (JsonNode job : api.getJson("/jobs").get("jobs")) {
      assertThat(job.get("verdict").asText()).isNotEqualTo("passed");
      TestApi.requireBody(api.sendJson("DELETE", "/jobs/" + job.get("id").asText(), "", token));
    }
  }

  private static String findPreviousSnapshot(TestApi api, String name, String limit, String token)
      throws Exception {
    String body = "{'snapshot': '%s', 'options': {'contract': {'row_count_change': '%s'}}}";
    String jobPath = api.submitJob(body.formatted(name, limit), token);
    api.awaitCompletion(jobPath);
    return api.getJson(jobPath + "/report").at("/checks/0/previous_snapshot").asText();
  }
}
