package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code row_count_change} compares with, and who may change or learn that row count. */
class RowCountChangeTest {
  @TempDir static Path directory;
  private static TestApi api;
  private static String nightly;
  private static String ben;

  @BeforeAll
  static void startCluster() throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 1));
    nightly = addUser("nightly");
    ben = addUser("ben");
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void refusesRuleWithoutSeries() throws Exception {
    createSnapshot("unnamed-2027-01-01", 100);
    createSnapshot("unnamed-2027-01-02", 100);
    assertRefused(
        sendCheck("unnamed-2027-01-02", "{'row_count_change': '10%'}", nightly),
        400,
        "series: NAME");
  }

  @Test
  void refusesMissingSeries() throws Exception {
    startSeries("deleted", 100);
    TestApi.requireBody(api.sendJson("DELETE", "/series/deleted", "", nightly));
    assertRefused(
        sendCheck("deleted-first", createSeriesContract("deleted"), nightly),
        404,
        "keymine series set deleted --snapshot");
  }

  @Test
  void advancesWhateverSnapshotsAreNamed() throws Exception {
    startSeries("renamed", 100);
    assertThat(checkNewSnapshot("renamed", "zebra", 150)).isEqualTo("passed renamed-first");
    assertThat(checkNewSnapshot("renamed", "apple-retry", 100)).isEqualTo("failed zebra");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fail", "warn"})
  void reportsLastingLossUntilItIsAccepted(String severity) throws Exception {
    startSeries(severity, 100);
    String contract =
        "{'row_count_change': {'series': '%1$s', 'max_decrease': '10%%', 'severity': '%1$s'}}"
            .formatted(severity);
    for (String name : List.of(severity + "-2", severity + "-3")) {
      createSnapshot(name, 70);
      assertThat(describeCheck(runCheck(name, contract, nightly)))
          .isEqualTo(severity + "ed " + severity + "-first");
    }
    setBaseline(severity, severity + "-3", nightly);
    assertThat(describeCheck(runCheck(severity + "-3", contract, nightly)))
        .isEqualTo("passed " + severity + "-3");
  }

  @Test
  void refusesLossAfterGrowthThatFailedAnotherRule() throws Exception {
    startSeries("disputed", 100);
    assertThat(checkNewSnapshot("disputed", "disputed-2", 200)).startsWith("passed");
    createSnapshot("disputed-3", 100);
    assertRefused(
        sendCheck("disputed-3", createSeriesContract("disputed"), nightly),
        409,
        "200 rows in 'disputed-2', run 'keymine series set disputed --rows 200'");

    TestApi.requireBody(api.sendJson("PUT", "/series/disputed", "{'row_count': 200}", nightly));
    assertThat(describeCheck(runCheck("disputed-3", createSeriesContract("disputed"), nightly)))
        .isEqualTo("failed null");
  }

  @Test
  void continuesIfCandidateGivesSameVerdict() throws Exception {
    startSeries("agreed", 148);
    checkNewSnapshot("agreed", "agreed-2", 152);
    assertThat(checkNewSnapshot("agreed", "agreed-3", 50)).isEqualTo("failed agreed-first");
    assertThat(checkNewSnapshot("agreed", "agreed-4", 149)).isEqualTo("passed agreed-first");
    assertThat(checkNewSnapshot("agreed", "agreed-5", 135)).isEqualTo("passed agreed-4");
  }

  @Test
  void refusesLossAfterGrowthWhoseCheckWasCancelled() throws Exception {
    startSeries("cancelled", 100);
    createSnapshot("cancelled-2", 150);
    createSnapshot("cancelled-3", 100);
    String contract = createSeriesContract("cancelled");
    api.getCluster().stopWorker("worker-0");
    try {
      String job = getJobPath(sendCheck("cancelled-2", contract, nightly));
      TestApi.requireBody(api.sendJson("POST", job + "/cancel", "", nightly));
    } finally {
      api.getCluster().startWorker("worker-0");
    }
    assertRefused(sendCheck("cancelled-3", contract, nightly), 409, "disputed");
    runCheck("cancelled-2", contract, nightly);
    assertThat(describeCheck(runCheck("cancelled-3", contract, nightly)))
        .isEqualTo("failed cancelled-2");
  }

  @Test
  void comparesReloadedSnapshotWithItsPredecessor() throws Exception {
    startSeries("reloaded", 100);
    checkNewSnapshot("reloaded", "reloaded-2", 150);
    deleteObject("/snapshots/reloaded-2");
    assertThat(checkNewSnapshot("reloaded", "reloaded-2", 100)).isEqualTo("failed reloaded-2");
  }

  @Test
  void leavesSeriesUnchangedWithPreviousSnapshot() throws Exception {
    startSeries("explicit", 100);
    createSnapshot("explicit-2", 70);
    String contract =
        "{'row_count_change': {'series': 'explicit', 'max_decrease': '10%', 'previous_snapshot': 'explicit-2'}}";
    assertThat(describeCheck(runCheck("explicit-2", contract, nightly))).startsWith("passed");
    assertThat(checkNewSnapshot("explicit", "explicit-3", 70)).isEqualTo("failed explicit-first");
  }

  @Test
  void separatesSeriesOfUsers() throws Exception {
    startSeries("shared", 100);
    createSnapshot("shared-2", 70);
    changeReaders("shared-2", "add");
    assertRefused(sendCheck("shared-2", createSeriesContract("shared"), ben), 404, "no series");
    assertThat(api.getText("/series", ben)).doesNotContain("shared");
    setBaseline("shared", "shared-2", ben);
    assertThat(checkNewSnapshot("shared", "shared-3", 70)).isEqualTo("failed shared-first");
  }

  @Test
  void letsOnlyOwnerAndAdminsChangeSeries() throws Exception {
    startSeries("guarded", 100);
    String path = "/series/guarded?owner=nightly";
    assertRefused(api.sendJson("PUT", path, "{'row_count': 70}", ben), 403, "does not belong");
    assertRefused(api.sendJson("DELETE", path, "", ben), 403, "does not belong");
    TestApi.requireBody(
        api.sendJson("PUT", path, "{'row_count': 70}", api.getCluster().getAdminToken()));
    assertThat(checkNewSnapshot("guarded", "guarded-2", 70)).isEqualTo("passed null");
  }

  @Test
  void hidesBaselineFromFormerReader() throws Exception {
    createSnapshot("private-1", 4321);
    createSnapshot("private-2", 10, ben);
    assertRefused(
        api.sendJson("PUT", "/series/private", "{'snapshot': 'private-1'}", ben), 403, "reader");
    changeReaders("private-1", "add");
    setBaseline("private", "private-1", ben);
    changeReaders("private-1", "remove");
    deleteObject("/snapshots/private-1");
    assertThat(api.getText("/series", ben)).contains("private").doesNotContain("4321");
    assertRefused(sendCheck("private-2", createSeriesContract("private"), ben), 403, "reader");
  }

  @Test
  void keepsSeriesAcrossDeletionsAndRestore(@TempDir Path restoreDirectory) throws Exception {
    String admin = api.getCluster().getAdminToken();
    createSnapshot("pruned-1", 100);
    setBaseline("pruned", "pruned-1", admin);
    for (int rowCount : List.of(150, 200)) {
      createSnapshot("pruned-" + rowCount, rowCount);
      deleteObject(runCheck("pruned-" + rowCount, createSeriesContract("pruned"), admin));
      deleteObject("/snapshots/pruned-" + rowCount);
    }
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    TestApi original = api;
    try (TestApi restored = new TestApi(new TestCluster(restoreDirectory, 1, 1))) {
      api = restored;
      admin = api.getCluster().getAdminToken();
      api.restoreAndConfirm(backup.toByteArray());
      createSnapshot("pruned-4", 100, admin);
      assertThat(describeCheck(runCheck("pruned-4", createSeriesContract("pruned"), admin)))
          .isEqualTo("failed pruned-150");
      createSnapshot("pruned-5", 150, admin);
      assertRefused(
          sendCheck("pruned-5", createSeriesContract("pruned"), admin), 409, "pruned-200");
    } finally {
      api = original;
    }
  }

  @Test
  void keepsThePreviousRowCountWhileTheCheckWaits() throws Exception {
    String token = addUser("revoked");
    createSnapshot("waiting-2027-01-01", 100, token);
    createSnapshot("waiting-2027-01-02", 70, token);
    api.getCluster().stopWorker("worker-0");
    String job;
    try {
      job =
          getJobPath(sendCheck("waiting-2027-01-02", createContract("waiting-2027-01-01"), token));
      deleteObject("/snapshots/waiting-2027-01-01");
      deleteObject("/users/revoked");
    } finally {
      api.getCluster().startWorker("worker-0");
    }
    api.awaitCompletion(job);
    assertThat(describeCheck(job)).isEqualTo("failed waiting-2027-01-01");
  }

  @Test
  void showsThePreviousRowCountOnlyToItsReaders() throws Exception {
    createSnapshot("staff-2027-01-06", 4321);
    createSnapshot("staff-2027-01-07", 10);
    changeReaders("staff-2027-01-07", "add");
    setBaseline("staff", "staff-2027-01-06", nightly);
    String job = runCheck("staff-2027-01-07", createSeriesContract("staff"), nightly);
    String explicitJob = runCheck("staff-2027-01-07", createContract("staff-2027-01-06"), nightly);
    for (HttpResponse<String> refusal :
        List.of(
            api.sendJson("GET", job + "/report", "", ben),
            api.sendJson("GET", explicitJob + "/report?format=junit", "", ben),
            sendCheck("staff-2027-01-07", createContract("staff-2027-01-06"), ben))) {
      assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(403);
      assertThat(refusal.body()).doesNotContain("staff-2027-01-06");
    }
    assertThat(api.getText(explicitJob, ben)).contains("failed").doesNotContain("staff-2027-01-06");

    changeReaders("staff-2027-01-06", "add");
    deleteObject("/snapshots/staff-2027-01-06");
    assertThat(api.getText(job + "/report", ben)).contains("4321");
  }

  @Test
  void usesTheCurrentReadersOfASnapshotThatWasDeletedAndRestored(@TempDir Path clusterDirectory)
      throws Exception {
    TestApi original = api;
    try (TestApi emptied = new TestApi(new TestCluster(clusterDirectory, 1, 1))) {
      api = emptied;
      String admin = api.getCluster().getAdminToken();
      String reader = addUser("ben");
      for (String name : List.of("payroll-v1", "payroll-v2")) {
        createSnapshot(name, 10, admin);
        changeReaders(name, "add", admin);
      }
      String job = runCheck("payroll-v2", createContract("payroll-v1"), admin);
      ByteArrayOutputStream backup = new ByteArrayOutputStream();
      api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
      for (String path :
          List.of(job, "/snapshots/payroll-v1", "/snapshots/payroll-v2", "/users/ben")) {
        deleteObject(path);
      }
      api.restoreAndConfirm(backup.toByteArray());
      assertThat(api.getText(job + "/report", reader)).contains("payroll-v1");

      changeReaders("payroll-v1", "remove", admin);

      assertThat(
              List.of(
                  api.sendJson("GET", job + "/report", "", reader),
                  sendCheck("payroll-v2", createContract("payroll-v1"), reader)))
          .extracting(HttpResponse::statusCode)
          .containsExactly(403, 403);
    } finally {
      api = original;
    }
  }

  @Test
  void omitsTheMetricsOfAFormerReader() throws Exception {
    createSnapshot("metered", 10);
    changeReaders("metered", "add");
    runCheck("metered", "{'min_rows': 20}", ben);
    assertThat(api.getText("/../../metrics", ben)).contains("table=\"metered\"");
    changeReaders("metered", "remove");
    assertThat(api.getText("/../../metrics", ben)).doesNotContain("table=\"metered\"");
    assertThat(api.getText("/../../metrics", api.getCluster().getAdminToken()))
        .contains("table=\"metered\"");
  }

  private static String createContract(String previousSnapshot) {
    return "{'row_count_change': {'max_decrease': '10%%', 'max_increase': '10%%', 'previous_snapshot': '%s'}}"
        .formatted(previousSnapshot);
  }

  /** Every snapshot of more than 150 rows fails the key of this contract. */
  private static String createSeriesContract(String seriesName) {
    return "{'row_count_change': {'series': '%s', 'max_decrease': '10%%'}, 'keys': [{'columns': ['id'], 'max_violations': 149}]}"
        .formatted(seriesName);
  }

  private static void startSeries(String seriesName, int rowCount) throws Exception {
    createSnapshot(seriesName + "-first", rowCount);
    setBaseline(seriesName, seriesName + "-first", nightly);
  }

  private static void setBaseline(String seriesName, String snapshotName, String token)
      throws Exception {
    String body = "{'snapshot': '%s'}".formatted(snapshotName);
    TestApi.requireBody(api.sendJson("PUT", "/series/" + seriesName, body, token));
  }

  private static String checkNewSnapshot(String seriesName, String name, int rowCount)
      throws Exception {
    createSnapshot(name, rowCount);
    return describeCheck(runCheck(name, createSeriesContract(seriesName), nightly));
  }

  private static void assertRefused(HttpResponse<String> response, int status, String message) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.body()).contains(message);
  }

  /** Returns the verdict of the first rule, and the snapshot that it compared with. */
  private static String describeCheck(String jobPath) throws Exception {
    JsonNode check = api.getJson(jobPath + "/report").at("/checks/0");
    return check.get("verdict").asText() + " " + check.get("previous_snapshot").asText();
  }

  private static String runCheck(String name, String contract, String token) throws Exception {
    String jobPath = getJobPath(sendCheck(name, contract, token));
    api.awaitCompletion(jobPath);
    return jobPath;
  }

  private static HttpResponse<String> sendCheck(String name, String contract, String token)
      throws Exception {
    return api.sendJson(
        "POST",
        "/jobs",
        "{'snapshot': '%s', 'options': {'contract': %s}}".formatted(name, contract),
        token);
  }

  private static String getJobPath(HttpResponse<String> response) throws Exception {
    return "/jobs/" + TestApi.MAPPER.readTree(TestApi.requireBody(response)).get("id").asText();
  }

  private static void createSnapshot(String name, int rowCount) throws Exception {
    createSnapshot(name, rowCount, nightly);
  }

  private static void createSnapshot(String name, int rowCount, String token) throws Exception {
    Path file = api.getCluster().getDataRoot("worker-0").resolve(name + ".csv");
    Files.createDirectories(file.getParent());
    Files.writeString(file, "id,weight\n" + "1,5\n".repeat(rowCount));
    TestApi.requireBody(
        api.sendJson(
            "POST",
            "/snapshots",
            "{'name': '%s', 'path': '%s.csv', 'expect_shards': 1}".formatted(name, name),
            token));
  }

  private static void changeReaders(String name, String operation) throws Exception {
    changeReaders(name, operation, nightly);
  }

  private static void changeReaders(String name, String operation, String token) throws Exception {
    TestApi.requireBody(
        api.sendJson(
            "POST", "/snapshots/" + name + "/readers", "{'" + operation + "': ['ben']}", token));
  }

  private static void deleteObject(String path) throws Exception {
    TestApi.requireBody(api.sendJson("DELETE", path, "", api.getCluster().getAdminToken()));
  }

  private static String addUser(String name) throws Exception {
    String body = "{'name': '%s', 'paths': ['.']}".formatted(name);
    return TestApi.MAPPER
        .readTree(
            TestApi.requireBody(
                api.sendJson("POST", "/users", body, api.getCluster().getAdminToken())))
        .get("token")
        .asText();
  }
}
