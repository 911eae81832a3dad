package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import dev.keymine.testsupport.ExpectedFailure;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which snapshot {@code row_count_change} compares with, and who may learn its row count. */
class RowCountChangeTest {
  private static final String CONTRACT = "{'row_count_change': '10%'}";

  private static final String KEY_CONTRACT = "{'keys': [{'columns': ['id']}]}";
  private static final String DECREASE_CONTRACT = "{'row_count_change': {'max_decrease': '10%'}}";

  /** Every snapshot of more than 150 rows fails its key. */
  private static final String COMBINED_CONTRACT =
      "{'row_count_change': {'max_decrease': '10%'}, 'keys': [{'columns': ['id'], 'max_violations': 149}]}";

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
  void separatesTablesWhoseNamesHaveANumber() throws Exception {
    checkNewSnapshot("depot-47-2027-01-06", 10);
    assertThat(checkNewSnapshot("depot-12-2027-01-06", 100)).isEqualTo("skipped null");
    assertThat(checkNewSnapshot("depot-47-2027-01-07", 10)).isEqualTo("passed depot-47-2027-01-06");
    assertThat(checkNewSnapshot("depot-12-2027-01-07", 10)).isEqualTo("failed depot-12-2027-01-06");
  }

  @ParameterizedTest
  @CsvSource({
    "a20270106, a20270107",
    "v9, v10",
    "b_v1.9, b_v1.10",
    "c-2027-W01, c-2027-W02",
    "d-2026-12, d-2027-01",
    "e-2026-Q4, e-2027-Q1",
    "f@2027-01-06T23Z, f@2027-01-07T00Z",
    "g_20270107_0300, g_20270107_1500",
    "2027-01-06-h, 2027-01-07-h",
    "i-2027-01-06.csv, i-2027-01-07.csv",
    "j-1799459621, j-1799546021",
    "k-2027-1-9, k-2027-1-10"
  })
  void recognizesASeries(String first, String second) throws Exception {
    checkNewSnapshot(first, 100);
    assertThat(checkNewSnapshot(second, 70)).isEqualTo("failed " + first);
  }

  @ParameterizedTest
  @CsvSource({
    "store-12, store-47",
    "site-2027-01-07-12, site-2027-01-07-13",
    "rerun-2027-01-01, rerun-2027-01-02-2",
    "retry-2027-01-01.csv, retry-2027-01-02_v2.csv",
    "again-2027-01-01-2, again-2027-01-02",
    "export-06-01-2027, export-07-01-2027",
    "range-2027-01-01-2027-01-02, range-2027-01-02-2027-01-03"
  })
  void refusesNamesThatMayBeTablesOrVersions(String first, String second) throws Exception {
    checkNewSnapshot(first, 100);
    createSnapshot(second, 70);
    HttpResponse<String> refusal = sendCheck(second, CONTRACT, nightly);
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("--previous-snapshot", "2027-01-31");
    assertThat(describeCheck(runCheck(second, createContract(first), nightly)))
        .isEqualTo("failed " + first);
  }

  @Test
  void leavesOutFailedVersionsAfterTheirChecksAreDeleted() throws Exception {
    int[] rowCounts = {100, 91, 83};
    for (int i = 0; i < rowCounts.length; i++) {
      createSnapshot("shrinking-v" + i, rowCounts[i]);
      String supersededCheck = runCheck("shrinking-v" + i, KEY_CONTRACT, nightly);
      deleteObject(runCheck("shrinking-v" + i, "{'min_rows': 95}", nightly));
      deleteObject(supersededCheck);
      deleteObject("/snapshots/shrinking-v" + i);
    }
    assertThat(checkNewSnapshot("shrinking-v3", 80)).isEqualTo("failed shrinking-v0");
  }

  @Test
  void comparesALateLoadWithTheDayBefore() throws Exception {
    checkNewSnapshot("late-2027-01-06", 100);
    checkNewSnapshot("late-2027-01-08", 110);
    assertThat(checkNewSnapshot("late-2027-01-07", 105)).isEqualTo("passed late-2027-01-06");
    assertThat(checkNewSnapshot("late-2027-01-09", 115)).isEqualTo("passed late-2027-01-08");
  }

  @Test
  void keepsAnAcceptanceWhenTheCheckIsRepeated() throws Exception {
    String name = "grown-2027-01-07";
    checkNewSnapshot("grown-2027-01-06", 100);
    assertThat(checkNewSnapshot(name, 160)).startsWith("failed");
    runCheck(name, createContract(name), nightly);
    assertThat(describeCheck(runCheck(name, CONTRACT, nightly))).isEqualTo("passed " + name);
    assertThat(checkNewSnapshot("grown-2027-01-08", 161)).isEqualTo("passed " + name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          unchecked |
          keys      | {'keys': [{'columns': ['id']}]}
          lenient   | {'row_count_change': '50%'}
          warning   | {'row_count_change': {'max_decrease': '10%', 'severity': 'warn'}}
          """)
  void reportsALastingLossWhateverElseWasChecked(String series, String otherContract)
      throws Exception {
    checkNewSnapshot(series + "-2027-01-01", 100);
    for (String day : new String[] {"-2027-01-02", "-2027-01-03"}) {
      createSnapshot(series + day, 70);
      if (otherContract != null) {
        runCheck(series + day, otherContract, nightly);
      }
    }
    assertThat(checkNewSnapshot(series + "-2027-01-04", 70))
        .isEqualTo("failed " + series + "-2027-01-01");
  }

  @Test
  void ignoresALoadThatFailedAnotherRule() throws Exception {
    createSnapshot("doubled-2027-01-01", 100);
    checkNewSnapshot("doubled-2027-01-02", 200, COMBINED_CONTRACT);
    assertThat(checkNewSnapshot("doubled-2027-01-03", 100, COMBINED_CONTRACT))
        .isEqualTo("passed doubled-2027-01-01");
  }

  @Test
  void ignoresALoadThatFailedBeforeTheRuleWasAdded() throws Exception {
    createSnapshot("added-2027-01-01", 100);
    createSnapshot("added-2027-01-02", 200);
    runCheck("added-2027-01-02", KEY_CONTRACT, nightly);
    createSnapshot("added-2027-01-03", 101);
    assertThat(checkNewSnapshot("added-2027-01-04", 100, DECREASE_CONTRACT))
        .isEqualTo("passed added-2027-01-03");
  }

  @Test
  void comparesWithAFailedLoadIfNoOtherExists() throws Exception {
    checkNewSnapshot("broken-2027-01-01", 200, COMBINED_CONTRACT);
    assertThat(checkNewSnapshot("broken-2027-01-02", 140, COMBINED_CONTRACT))
        .isEqualTo("failed broken-2027-01-01");
  }

  @Test
  void ignoresALoadWhoseCheckDidNotFinish() throws Exception {
    checkNewSnapshot("cancelled-2027-01-01", 100, COMBINED_CONTRACT);
    createSnapshot("cancelled-2027-01-02", 200);
    api.getCluster().stopWorker("worker-0");
    try {
      String job = getJobPath(sendCheck("cancelled-2027-01-02", COMBINED_CONTRACT, nightly));
      TestApi.requireBody(api.sendJson("POST", job + "/cancel", "", nightly));
    } finally {
      api.getCluster().startWorker("worker-0");
    }
    // The snapshot's files are listed only by a live worker, and a check waits for one.
    runCheck("cancelled-2027-01-01", KEY_CONTRACT, nightly);
    assertThat(checkNewSnapshot("cancelled-2027-01-03", 100, COMBINED_CONTRACT))
        .isEqualTo("passed cancelled-2027-01-01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAReplacedLoad(boolean isChecked) throws Exception {
    String series = "replaced-" + isChecked;
    createSnapshot(series + "-2027-01-01", 150);
    if (isChecked) {
      runCheck(series + "-2027-01-01", CONTRACT, nightly);
    }
    deleteObject("/snapshots/" + series + "-2027-01-01");
    createSnapshot(series + "-2027-01-01", 100);
    assertThat(checkNewSnapshot(series + "-2027-01-02", 100))
        .isEqualTo("passed " + series + "-2027-01-01");
  }

  @ParameterizedTest
  @CsvSource({"stricter, 5%", "looser, 50%"})
  void followsGrowthThatPassedOtherLimits(String series, String limit) throws Exception {
    checkNewSnapshot(series + "-2027-01-01", 100, DECREASE_CONTRACT);
    String otherContract = DECREASE_CONTRACT.replace("10%", limit);
    checkNewSnapshot(series + "-2027-02-01", 150, otherContract);
    createSnapshot(series + "-2027-03-01", 200);
    deleteObject(runCheck(series + "-2027-03-01", otherContract, nightly));
    assertThat(checkNewSnapshot(series + "-2027-03-02", 100, DECREASE_CONTRACT))
        .isEqualTo("failed " + series + "-2027-03-01");
  }

  @Test
  void keepsThePassOfALoadThatIsCreatedAgainWithTheSameRowCount() throws Exception {
    checkNewSnapshot("same-2027-01-01", 100, DECREASE_CONTRACT);
    checkNewSnapshot("same-2027-01-02", 200, DECREASE_CONTRACT);
    deleteObject("/snapshots/same-2027-01-02");
    createSnapshot("same-2027-01-02", 200);
    assertThat(checkNewSnapshot("same-2027-01-03", 100, DECREASE_CONTRACT))
        .isEqualTo("failed same-2027-01-02");
  }

  /** The second load is either within the limits of the first, or has failed its check. */
  @ParameterizedTest
  @CsvSource({"201, false", "5, true"})
  void keepsThePassOfALoadThatIsCreatedAgain(int rowCount, boolean isChecked) throws Exception {
    String series = "again-" + isChecked;
    checkNewSnapshot(series + "-2027-01-01", 100, DECREASE_CONTRACT);
    checkNewSnapshot(series + "-2027-01-02", 200, DECREASE_CONTRACT);
    deleteObject("/snapshots/" + series + "-2027-01-02");
    createSnapshot(series + "-2027-01-02", rowCount);
    if (isChecked) {
      runCheck(series + "-2027-01-02", DECREASE_CONTRACT, nightly);
    }
    assertThat(checkNewSnapshot(series + "-2027-01-03", 100, DECREASE_CONTRACT))
        .isEqualTo("failed " + series + "-2027-01-02");
  }

  /** The second night has passed with 200 rows, after 100 in the first. */
  @ParameterizedTest
  @CsvSource({
    "5, 100, failed, 200",
    "89, 100, failed, 200",
    "100, 100, passed, 100",
    "150, 100, failed, 150",
    "150, 150, passed, 150",
    "400, 200, passed, 200"
  })
  void comparesAnUncheckedReplacementWithTheVersionBeforeIt(
      int reloadedRowCount, int nextRowCount, String verdict, int baselineRowCount)
      throws Exception {
    String series = "reloaded-%d-to-%d-rows".formatted(reloadedRowCount, nextRowCount);
    checkNewSnapshot(series + "-2027-01-01", 100, DECREASE_CONTRACT);
    checkNewSnapshot(series + "-2027-01-02", 200, DECREASE_CONTRACT);
    deleteObject("/snapshots/" + series + "-2027-01-02");
    createSnapshot(series + "-2027-01-02", reloadedRowCount);
    createSnapshot(series + "-2027-01-03", nextRowCount);

    // The first check records its baseline as a pass, which must not change the second.
    for (int i = 0; i < 2; i++) {
      String job = runCheck(series + "-2027-01-03", DECREASE_CONTRACT, nightly);
      assertThat(describeCheck(job)).isEqualTo(verdict + " " + series + "-2027-01-02");
      assertThat(api.getJson(job + "/report").at("/checks/0/previous_row_count").asInt())
          .isEqualTo(baselineRowCount);
    }
  }

  @Test
  @ExpectedFailure(bug = "W39", message = "the verdict on the loss")
  void reportsALossAfterGrowthWhileAnotherRuleFails() throws Exception {
    checkNewSnapshot("failing-2027-01-01", 160, DECREASE_CONTRACT);
    checkNewSnapshot("failing-2027-01-02", 200, COMBINED_CONTRACT);
    assertThat(checkNewSnapshot("failing-2027-01-03", 160, COMBINED_CONTRACT))
        .as("the verdict on the loss")
        .isEqualTo("failed failing-2027-01-02");
  }

  @ParameterizedTest
  @ValueSource(strings = {"warn", "fail"})
  void keepsThePassOfALoadWhoseReplacementOnceBrokeTheRule(String severity) throws Exception {
    String series = "broken-" + severity;
    String contract =
        "{'row_count_change': {'max_decrease': '10%', 'severity': '" + severity + "'}}";
    checkNewSnapshot(series + "-2027-01-01", 100, contract);
    checkNewSnapshot(series + "-2027-01-02", 200, contract);
    deleteObject("/snapshots/" + series + "-2027-01-02");
    checkNewSnapshot(series + "-2027-01-02", 5, contract);
    runCheck(series + "-2027-01-02", "{'min_rows': 1}", nightly);
    assertThat(checkNewSnapshot(series + "-2027-01-03", 100, contract))
        .isEqualTo(severity + "ed " + series + "-2027-01-02");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "deleted-failure | {'row_count_change': {'max_decrease': '10%'}}",
        "deleted-warning | {'row_count_change': {'max_decrease': '10%', 'severity': 'warn'}}",
        "deleted-minimum | {'min_rows': 50}"
      })
  void keepsThePassOfALoadAfterTheCheckOfItsReplacementIsDeleted(
      String series, String brokenContract) throws Exception {
    String contract = "{'row_count_change': {'max_decrease': '10%'}}";
    checkNewSnapshot(series + "-2027-01-01", 100, contract);
    checkNewSnapshot(series + "-2027-01-02", 200, contract);
    deleteObject("/snapshots/" + series + "-2027-01-02");
    createSnapshot(series + "-2027-01-02", 5);
    deleteObject(runCheck(series + "-2027-01-02", brokenContract, nightly));
    deleteObject("/snapshots/" + series + "-2027-01-02");
    assertThat(checkNewSnapshot(series + "-2027-01-03", 100, contract))
        .isEqualTo("failed " + series + "-2027-01-02");
  }

  @Test
  void refusesATemporarySnapshotWithoutAPreviousOne() throws Exception {
    String name = "python-0123456789ab";
    createSnapshot(name, 70);
    HttpResponse<String> refusal = sendCheck(name, CONTRACT, nightly);
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("previous_rows");
    createSnapshot("named", 100);
    assertThat(describeCheck(runCheck(name, createContract("named"), nightly)))
        .isEqualTo("failed named");
  }

  @Test
  void ignoresAnotherReadersAcceptance() throws Exception {
    checkNewSnapshot("shared-2027-01-01", 100);
    createSnapshot("shared-2027-01-02", 70);
    changeReaders("shared-2027-01-02", "add");
    runCheck("shared-2027-01-02", createContract("shared-2027-01-02"), ben);
    assertThat(checkNewSnapshot("shared-2027-01-03", 70)).isEqualTo("failed shared-2027-01-01");
  }

  @Test
  void startsFromTheLastUncheckedSnapshotWithinTheLimits() throws Exception {
    createSnapshot("new-2027-01-01", 100);
    createSnapshot("new-2027-01-02", 108);
    createSnapshot("new-2027-01-03", 116);
    createSnapshot("new-2027-01-04", 70);
    assertThat(checkNewSnapshot("new-2027-01-05", 70)).isEqualTo("failed new-2027-01-03");
  }

  @Test
  void keepsTheBaselineAcrossDeletionsAndARestore(@TempDir Path restoreDirectory) throws Exception {
    checkNewSnapshot("pruned-2027-01-01", 100);
    createSnapshot("pruned-2027-01-02", 160);
    runCheck("pruned-2027-01-02", createContract("pruned-2027-01-02"), nightly);
    checkNewSnapshot("pruned-2027-01-03", 100);
    for (JsonNode job : api.getJson("/jobs?limit=1000").get("jobs")) {
      if (job.get("snapshot").asText().startsWith("pruned-")) {
        deleteObject("/jobs/" + job.get("id").asText());
      }
    }
    deleteObject("/snapshots/pruned-2027-01-01");
    deleteObject("/snapshots/pruned-2027-01-02");
    assertThat(checkNewSnapshot("pruned-2027-01-04", 100)).isEqualTo("failed pruned-2027-01-02");

    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    TestApi original = api;
    try (TestApi restored = new TestApi(new TestCluster(restoreDirectory, 1, 1))) {
      api = restored;
      TestApi.requireBody(
          api.sendBytes(
              "POST", "/restore", backup.toByteArray(), api.getCluster().getAdminToken()));
      assertThat(checkNewSnapshot("pruned-2027-01-05", 100)).isEqualTo("failed pruned-2027-01-02");
    } finally {
      api = original;
    }
  }

  @Test
  void comparesARecreatedSnapshotWithItsPredecessor() throws Exception {
    checkNewSnapshot("recreated", 100);
    deleteObject("/snapshots/recreated");
    assertThat(checkNewSnapshot("recreated", 70)).isEqualTo("failed recreated");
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
    String job = runCheck("staff-2027-01-07", CONTRACT, nightly);
    String explicitJob = runCheck("staff-2027-01-07", createContract("staff-2027-01-06"), nightly);
    for (HttpResponse<String> refusal :
        List.of(
            api.sendJson("GET", job + "/report", "", ben),
            api.sendJson("GET", explicitJob + "/report?format=junit", "", ben),
            sendCheck("staff-2027-01-07", CONTRACT, ben))) {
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
      String job = runCheck("payroll-v2", CONTRACT, admin);
      ByteArrayOutputStream backup = new ByteArrayOutputStream();
      api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
      for (String path :
          List.of(job, "/snapshots/payroll-v1", "/snapshots/payroll-v2", "/users/ben")) {
        deleteObject(path);
      }
      TestApi.requireBody(api.sendBytes("POST", "/restore", backup.toByteArray(), admin));
      assertThat(api.getText(job + "/report", reader)).contains("payroll-v1");

      changeReaders("payroll-v1", "remove", admin);

      assertThat(
              List.of(
                  api.sendJson("GET", job + "/report", "", reader),
                  sendCheck("payroll-v2", CONTRACT, reader)))
          .extracting(HttpResponse::statusCode)
          .containsExactly(403, 403);
    } finally {
      api = original;
    }
  }

  @Test
  void ignoresALoadThatARestoreHasUndone(@TempDir Path clusterDirectory) throws Exception {
    TestApi original = api;
    try (TestApi emptied = new TestApi(new TestCluster(clusterDirectory, 1, 1))) {
      api = emptied;
      String admin = api.getCluster().getAdminToken();
      createSnapshot("undone-v1", 1000, admin);
      String job = runCheck("undone-v1", CONTRACT, admin);
      ByteArrayOutputStream backup = new ByteArrayOutputStream();
      api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
      deleteObject(job);
      deleteObject("/snapshots/undone-v1");
      createSnapshot("undone-v1", 5, admin);
      deleteObject("/snapshots/undone-v1");
      TestApi.requireBody(api.sendBytes("POST", "/restore", backup.toByteArray(), admin));
      deleteObject("/snapshots/undone-v1");
      createSnapshot("undone-v2", 5, admin);

      assertThat(describeCheck(runCheck("undone-v2", CONTRACT, admin)))
          .isEqualTo("failed undone-v1");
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

  private static String checkNewSnapshot(String name, int rowCount) throws Exception {
    return checkNewSnapshot(name, rowCount, CONTRACT);
  }

  private static String checkNewSnapshot(String name, int rowCount, String contract)
      throws Exception {
    createSnapshot(name, rowCount);
    return describeCheck(runCheck(name, contract, nightly));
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
