package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A check has passed under a leader whose clock was ahead, and later jobs have the right time. */
class JobOrderTest {
  @TempDir Path directory;
  private TestApi api;
  private String firstPath;

  @BeforeEach
  void restoreCheckFromTheFuture() throws Exception {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    api = new TestApi(new TestCluster(directory.resolve("first"), 1, 1));
    firstPath = checkKey("orders-2027-01-01", "id\n1\n2\n");
    api.getCluster().getLeader().prepareBackup(User.ADMIN).writeContent(backup);
    api.close();
    api = new TestApi(new TestCluster(directory.resolve("second"), 1, 1));
    api.restoreAndConfirm(
        SnapshotOrderTest.advanceTimes(backup.toByteArray(), "(?:submit|finish)TimeMillis"));
  }

  @AfterEach
  void stopCluster() {
    api.close();
  }

  @Test
  void listsAndPagesJobsInTheOrderOfTheirCommits() throws Exception {
    String secondPath = checkKey("orders-2027-01-02", "id\n1\n3\n");
    String thirdPath = checkKey("orders-2027-01-03", "id\n1\n4\n");
    assertThat(api.listJobPaths()).containsExactly(firstPath, secondPath, thirdPath);

    String token = api.getJson("/jobs?limit=1").get("next_page_token").asText();
    api.sendAsAdmin("DELETE", thirdPath, "");

    assertThat(listPaths(api.getJson("/jobs?page_token=" + token)))
        .containsExactly(secondPath, firstPath);
    assertThat(listPaths(api.getJson("/jobs?since=2100-01-01T00:00:00Z")))
        .containsExactly(firstPath);
  }

  @Test
  void reportsTheLaterCheckAndSuccessInTheMetrics() throws Exception {
    checkKey("orders-2027-01-02", "id\n1\n3\n");
    checkKey("orders-2027-01-03", "id\n1\n1\n");

    assertThat(readMetric("keymine_rule_passed")).isZero();
    assertThat(readMetric("keymine_last_success_timestamp_seconds"))
        .isLessThan(SnapshotOrderTest.FUTURE_MILLIS / 1e3);
  }

  private double readMetric(String name) throws Exception {
    String line =
        api.getText("/../../metrics", api.getCluster().getAdminToken())
            .lines()
            .filter(each -> each.startsWith(name + "{"))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }

  private static List<String> listPaths(JsonNode page) {
    return page.get("jobs").valueStream().map(job -> "/jobs/" + job.get("id").asText()).toList();
  }

  /** Returns the job's path. */
  private String checkKey(String name, String rows) throws Exception {
    Files.writeString(api.getCluster().getDataRoot("worker-0").resolve(name + ".csv"), rows);
    api.sendAsAdmin(
        "POST",
        "/snapshots",
        "{'name': '%1$s', 'path': '%1$s.csv', 'expect_shards': 1}".formatted(name));
    String path =
        api.submitJob(
            "{'snapshot': '%s', 'options': {'contract': {'keys': [{'columns': ['id']}]}}}"
                .formatted(name),
            api.getCluster().getAdminToken());
    api.awaitCompletion(path);
    return path;
  }
}
