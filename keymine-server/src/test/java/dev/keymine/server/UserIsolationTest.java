package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No response to {@code ben} describes the files, snapshots or jobs that only {@code nightly} may
 * read.
 */
class UserIsolationTest {
  @TempDir static Path directory;
  private static TestApi api;
  private static String nightly;
  private static String ben;

  @BeforeAll
  static void startCluster() throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 1));
    nightly = api.addUser("{'name': 'nightly', 'paths': ['.']}");
    ben = api.addUser("{'name': 'ben'}");
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void metricsNameOtherUsersOnlyToMonitorsAndAdmins() throws Exception {
    writeFile("metered/0.csv", "metered\n1\n");
    profileDirectory("metered", 1, nightly);
    writeFile("users/ben/own/0.csv", "own\n1\n");
    profileDirectory("users/ben/own", 1, ben);
    assertThat(api.getText("/../../metrics", ben))
        .contains("{owner=\"ben\"}", "jvm_")
        .doesNotContain("nightly");
    for (String token :
        List.of(
            api.addUser("{'name': 'prometheus', 'monitor': true}"),
            api.getCluster().getAdminToken())) {
      assertThat(api.getText("/../../metrics", token))
          .contains("{owner=\"ben\"}", "{owner=\"nightly\"}");
    }
  }

  @Test
  void refusalsNameNeitherSnapshotNorOwner() throws Exception {
    writeFile("salaries/0.csv", "salary\n1\n");
    String job = profileDirectory("salaries", 1, nightly);
    List<HttpResponse<String>> refusals = new ArrayList<>();
    for (String suffix :
        List.of(
            "",
            "?wait_millis=1",
            "/result",
            "/items",
            "/summary",
            "/file",
            "/report",
            "/violations")) {
      refusals.add(api.sendJson("GET", job + suffix, "", ben));
    }
    refusals.add(api.sendJson("POST", job + "/cancel", "", ben));
    refusals.add(api.sendJson("DELETE", job, "", ben));
    refusals.add(
        api.sendJson(
            "POST",
            "/jobs",
            "{'snapshot': 'own', 'options': {'previous': '%s'}}".formatted(getId(job)),
            ben));
    assertThat(refusals).noneMatch(refusal -> refusal.body().contains("salaries"));
    refusals.add(api.sendJson("GET", "/snapshots/salaries", "", ben));
    refusals.add(api.sendJson("DELETE", "/snapshots/salaries", "", ben));
    refusals.add(api.sendJson("POST", "/snapshots/salaries/readers", "{'add': ['ben']}", ben));
    assertThat(refusals)
        .allSatisfy(refusal -> {
          assertThat(refusal.statusCode()).isEqualTo(403);
          assertThat(refusal.body()).doesNotContain("nightly");
        });
  }

  @Test
  void statusShowsThePreviousJobOnlyToItsReaders() throws Exception {
    writeFile("monday/0.csv", "id,city\n1,a\n2,a\n3,b\n");
    writeFile("tuesday/0.csv", "id,city\n1,a\n2,a\n3,b\n");
    writeFile("tuesday/1.csv", "id,city\n4,c\n");
    String previousId = getId(profileDirectory("monday", 1, nightly));
    TestApi.requireBody(createSnapshot("tuesday", 2, nightly));
    String job =
        api.submitJob(
            "{'snapshot': 'tuesday', 'options': {'previous': '%s'}}".formatted(previousId),
            nightly);
    api.awaitCompletion(job);
    assertThat(api.getJson(job, nightly).at("/previous/job").asText()).isEqualTo(previousId);

    addReader("tuesday");
    String equalJob = api.submitJob("{'snapshot': 'tuesday'}", ben);
    assertThat(api.getJson(equalJob, ben).get("reused_job").asText()).isEqualTo(getId(job));
    for (String path : List.of(job, equalJob, "/jobs?snapshot=tuesday")) {
      assertThat(api.getText(path, ben))
          .doesNotContain(previousId, "old_row_count", "new_row_", "reused_encoded_shards");
    }
    addReader("monday");
    assertThat(api.getJson(equalJob, ben).at("/previous/job").asText()).isEqualTo(previousId);
  }

  @Test
  void refusesAReaderThatIsNoUserUnlessTheRequestIsRepeated() throws Exception {
    writeFile("wages/0.csv", "wage\n1\n");
    String body =
        "{'name': 'wages', 'path': 'wages', 'expect_shards': 1, 'readers': ['fay'], 'request_id': 'first'}";
    HttpResponse<String> refusal = api.sendJson("POST", "/snapshots", body, nightly);
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("Reader 'fay' is not a user");
    String fay = api.addUser("{'name': 'fay'}");
    assertThat(api.sendJson("GET", "/snapshots/wages", "", fay).statusCode()).isEqualTo(404);

    TestApi.requireBody(api.sendJson("POST", "/snapshots", body, nightly));
    String snapshotId = api.getJson("/snapshots/wages", fay).get("id").asText();
    TestApi.requireBody(api.sendJson("DELETE", "/users/fay", "", api.getCluster().getAdminToken()));
    assertThat(TestApi.requireBody(api.sendJson("POST", "/snapshots", body, nightly)))
        .contains(snapshotId);
  }

  @Test
  void grantsNothingToANewUserWithTheNameOfARevokedReader() throws Exception {
    writeFile("reviews/0.csv", "grade\n1\n");
    api.addUser("{'name': 'gil'}");
    String body = "{'name': 'reviews', 'path': 'reviews', 'expect_shards': 1, 'readers': ['gil']}";
    TestApi.requireBody(api.sendJson("POST", "/snapshots", body, nightly));
    TestApi.requireBody(api.sendJson("DELETE", "/users/gil", "", api.getCluster().getAdminToken()));

    String token = api.addUser("{'name': 'gil'}");

    assertThat(api.sendJson("GET", "/snapshots/reviews", "", token).statusCode())
        .as("the status for the new user")
        .isEqualTo(403);
  }

  @Test
  void adoptsEncodedShardsOnlyFromReadableSnapshots() throws Exception {
    String content = "name,bonus\nada,1\nbo,2\ncy,2\n";
    writeFile("bonuses/0.csv", content);
    writeFile("bonuses/1.csv", "name,bonus\ndi,3\n");
    profileDirectory("bonuses", 2, nightly);
    assertThat(countReusedShardsOfUpload("before-grant", content)).isZero();
    addReader("bonuses");
    assertThat(countReusedShardsOfUpload("after-grant", content)).isOne();
  }

  @Test
  void refusesFilesOutsideTheGrantsWhetherOrNotTheyExist() throws Exception {
    String schema =
        "{'type':'struct','fields':[{'name':'id','type':'long','nullable':true,'metadata':{}}]}";
    writeFile(
        "users/ben/table/_delta_log/00000000000000000000.json",
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"1","format":{"provider":"parquet","options":{}},"schemaString":"%s","partitionColumns":[],"configuration":{}}}
        {"add":{"path":"%s","partitionValues":{},"size":1,"modificationTime":1,"dataChange":true}}
        """
            .formatted(
                schema.replace("'", "\\\""),
                api.getCluster().getDataRoot("worker-0").resolve("hr/0.parquet").toUri()));
    HttpResponse<String> withoutFile = createSnapshot("users/ben/table", 1, ben);
    writeFile("hr/0.parquet", "x");
    assertThat(withoutFile.statusCode()).as(withoutFile.body()).isEqualTo(403);
    assertThat(createSnapshot("users/ben/table", 1, ben).body()).isEqualTo(withoutFile.body());
  }

  @Test
  void followsALinkOnlyToAGrantedTarget() throws Exception {
    writeFile("payroll/private-name.csv", "salary\n1\n");
    writeFile("users/ben/target/0.csv", "own\n1\n");
    Path root = api.getCluster().getDataRoot("worker-0");
    Files.createSymbolicLink(root.resolve("users/ben/directory-link"), root.resolve("payroll"));
    Files.createSymbolicLink(
        root.resolve("users/ben/file-link"), root.resolve("payroll/private-name.csv"));
    Files.createSymbolicLink(root.resolve("users/ben/root-link"), root);
    for (String path :
        List.of("users/ben/directory-link", "users/ben/file-link", "users/ben/root-link")) {
      HttpResponse<String> response = createSnapshot(path, 1, ben);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(403);
      assertThat(response.body()).doesNotContain("payroll", "private-name");
    }
    String manifest =
        "{'name': 'linked', 'shards': [{'id': '0', 'locations': [{'worker': 'worker-0', 'path': 'users/ben/file-link'}]}]}";
    assertThat(api.sendJson("POST", "/snapshots", manifest, ben).statusCode()).isEqualTo(403);

    Files.createSymbolicLink(root.resolve("users/ben/own-link"), Path.of("target"));
    TestApi.requireBody(createSnapshot("users/ben/own-link", 1, ben));
    // The granted path may itself be a link.
    Files.createSymbolicLink(root.resolve("granted-link"), Path.of("payroll"));
    TestApi.requireBody(
        createSnapshot(
            "granted-link", 1, api.addUser("{'name': 'cara', 'paths': ['granted-link']}")));
  }

  @Test
  void junitReportHasNoPartitionValues() throws Exception {
    writeFile("patients/diagnosis=asthma/0.csv", "patient\n1\n");
    writeFile("patients/diagnosis=gout/1.csv", "patient\n1\n2\n");
    TestApi.requireBody(createSnapshot("patients", 2, nightly));
    String job =
        api.submitJob(
            "{'snapshot': 'patients', 'options': {'contract': {'keys': [{'columns': ['patient']}]}}}",
            nightly);
    api.awaitCompletion(job);
    assertThat(api.getText(job + "/report?format=junit", nightly))
        .contains("row 1 of 0.csv", "row 1 of 1.csv")
        .doesNotContain("asthma", "gout");
  }

  @Test
  void repeatsTheAdditionOfAUserOnlyWithItsOwnToken() throws Exception {
    String token = "0123456789abcdef".repeat(4);
    String body = "{'name': '%s', 'token': '%s'}";
    assertThat(api.addUser(body.formatted("dora", token))).isEqualTo(token);
    assertThat(api.addUser(body.formatted("dora", token))).isEqualTo(token);
    String adminToken = api.getCluster().getAdminToken();
    for (String refused :
        List.of(
            body.formatted("dora", "f".repeat(64)),
            body.formatted("erik", token),
            body.formatted("erik", adminToken),
            body.formatted("erik", "secret"))) {
      assertThat(api.sendJson("POST", "/users", refused, adminToken).statusCode()).isIn(400, 409);
    }
  }

  private static long countReusedShardsOfUpload(String name, String content) throws Exception {
    String path =
        "/uploads?snapshot=%s&file_name=0.csv&size_bytes=%d".formatted(name, content.length());
    TestApi.requireBody(api.sendBytes("POST", path, content.getBytes(StandardCharsets.UTF_8), ben));
    String job = api.submitJob("{'snapshot': '%s'}".formatted(name), ben);
    long shardCount = api.awaitCompletion(job).at("/stats/counters/reused_encoded_shards").asLong();
    TestApi.requireBody(api.sendJson("DELETE", "/snapshots/" + name, "", ben));
    return shardCount;
  }

  private static void addReader(String snapshotName) throws Exception {
    TestApi.requireBody(
        api.sendJson(
            "POST", "/snapshots/" + snapshotName + "/readers", "{'add': ['ben']}", nightly));
  }

  private static HttpResponse<String> createSnapshot(String path, int shardCount, String token)
      throws Exception {
    String body =
        "{'name': '%s', 'path': '%s', 'expect_shards': %d}"
            .formatted(getId(path), path, shardCount);
    return api.sendJson("POST", "/snapshots", body, token);
  }

  /** Returns the path of the complete job. */
  private static String profileDirectory(String path, int shardCount, String token)
      throws Exception {
    TestApi.requireBody(createSnapshot(path, shardCount, token));
    String job = api.submitJob("{'snapshot': '%s'}".formatted(getId(path)), token);
    api.awaitCompletion(job);
    return job;
  }

  private static String getId(String path) {
    return Path.of(path).getFileName().toString();
  }

  private static void writeFile(String path, String content) throws IOException {
    Path file = api.getCluster().getDataRoot("worker-0").resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }
}
