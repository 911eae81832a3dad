package dev.keymine.server;

import static dev.keymine.server.ReleaseFixture.assertContains;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keymine.common.Version;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ResultReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the files that releases 0.2.0 and 0.3.0 wrote. Each fixture's README lists its content. */
@ParameterizedClass
@EnumSource(ReleaseFormatTest.Release.class)
class ReleaseFormatTest {
  enum Release {
    SECOND("format-2", null, 8),
    THIRD("format-3", "0.3.0+", 2);

    private final String fixtureName;
    private final @Nullable String resultVersionPrefix;
    private final int interimLevelCount;

    Release(String fixtureName, @Nullable String resultVersionPrefix, int interimLevelCount) {
      this.fixtureName = fixtureName;
      this.resultVersionPrefix = resultVersionPrefix;
      this.interimLevelCount = interimLevelCount;
    }
  }

  private static final int FINAL_JOB_COUNT = 24;

  @TempDir Path directory;
  private final Release release;
  private final ReleaseFixture fixture;
  private TestApi api;

  ReleaseFormatTest(Release release) {
    this.release = release;
    fixture = new ReleaseFixture(release.fixtureName);
  }

  @AfterEach
  void stopCoordinator() {
    if (api != null) {
      api.close();
    }
  }

  @Test
  void keepsTheWholeState() throws Exception {
    api = fixture.startCoordinator(directory);
    assertContains(api.getJson("/audit"), fixture.readResponse("audit.json"), "audit");
    assertStoredObjects(/* withUploads= */ true);
    List<String> paths = api.listJobPaths();
    assertThat(paths).hasSize(FINAL_JOB_COUNT + 3);
    assertThat(api.getJson(paths.getLast()).get("interim_levels"))
        .hasSize(release.interimLevelCount);
    // Column 0 of 61 is a key. The job of the second release searches for keys only.
    Stream<String> dependencies =
        release == Release.SECOND
            ? Stream.empty()
            : IntStream.rangeClosed(1, 60).mapToObj(rhs -> "FD 0->" + rhs + "\n").sorted();
    assertThat(getText(paths.getLast() + "/result?format=canonical&interim=true"))
        .isEqualTo(dependencies.collect(Collectors.joining()) + "UCC 0\n");
  }

  @Test
  void restoresTheBackup() throws Exception {
    api = new TestApi(new TestCluster(directory, 1, 0));
    byte[] backup = Files.readAllBytes(fixture.directory().resolve("backup.zip"));
    api.restoreAndConfirm(backup);
    assertStoredObjects(/* withUploads= */ release != Release.SECOND);
    assertThat(api.listJobPaths()).hasSize(FINAL_JOB_COUNT);
  }

  @Test
  void finishesHeldJobs() throws Exception {
    List<String> paths = startCluster();
    api.awaitCompletion(paths.get(FINAL_JOB_COUNT));
    assertThat(api.getJson(paths.get(FINAL_JOB_COUNT) + "/report").get("passed").asBoolean())
        .isTrue();
    assertThat(api.awaitResult(paths.get(FINAL_JOB_COUNT + 1))).isEqualTo("FD ->0\nFD ->1\nUCC \n");
  }

  @Test
  void recomputesEqualJobsWithoutTheResultsOrCachesOfThatRelease() throws Exception {
    startCluster();
    List<String> snapshotNames = new ArrayList<>();
    for (JsonNode stored : fixture.readResponse("final-jobs.json")) {
      String name = stored.get("snapshot").asText();
      if (!stored.get("state").asText().equals("complete")
          || stored.hasNonNull("reused_job")
          || name.equals("deleted")) {
        continue;
      }
      snapshotNames.add(name);
      ObjectNode request = ((ObjectNode) stored).deepCopy().retain("snapshot", "options");
      if (request.at("/options/contract/row_count_change") instanceof ObjectNode rule) {
        JsonNode previous =
            api.getJson("/jobs/" + stored.get("id").asText() + "/report")
                .at("/checks/0/previous_snapshot");
        // That release skipped the rule on the first snapshot, which is now a refusal.
        if (previous.isNull()) {
          continue;
        }
        rule.set("previous_snapshot", previous);
      }
      String body = request.toString();
      String token =
          fixture
              .readResponse("tokens.json")
              .path(stored.get("owner").asText())
              .asText(api.getCluster().getAdminToken());
      String path = api.submitJob(body, token);
      JsonNode job = api.awaitCompletion(path);
      assertThat(job.get("reused_job").isNull()).as(body).isTrue();
      assertThat(job.get("result_version").asText()).isEqualTo(Version.CURRENT);
      assertThat(job.get("result_warning").isNull()).isTrue();
      if (job.hasNonNull("previous")) {
        assertThat(
                api.getJson("/jobs/" + job.at("/previous/job").asText())
                    .get("result_version")
                    .asText())
            .isEqualTo(Version.CURRENT);
      }
      fixture.assertStoredResult(api, path, stored);
      if (!stored.at("/options/contract").hasNonNull("row_count_change")) {
        assertThat(api.getJson(api.submitJob(body, token)).get("reused_job"))
            .isEqualTo(job.get("id"));
      }
    }
    assertThat(snapshotNames)
        .contains("parts", "uploaded-numbers", "sales")
        .containsAll(
            release == Release.SECOND
                ? List.of("delta", "iceberg", "vectors", "export")
                : List.of("shipments-2027-01-01", "shipments-2027-01-05"));
  }

  @Test
  void deletesTheCacheOfThatRelease() throws Exception {
    startCluster();
    Path storedCache = fixture.directory().resolve("state/worker-0/cache");
    try (Stream<Path> paths = Files.walk(storedCache)) {
      assertThat(paths.filter(Files::isRegularFile).map(storedCache::relativize))
          .isNotEmpty()
          .noneMatch(path -> Files.exists(directory.resolve("state/worker-0").resolve(path)));
    }
  }

  @Test
  void opensAResultFile() throws IOException {
    try (ResultReader reader = ResultFile.open(fixture.directory().resolve("orders.kmr"))) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      ResultFormat.JSONL.write(reader, FormatOptions.DEFAULT, output);
      assertThat(output.toString(StandardCharsets.UTF_8))
          .isEqualTo(fixture.readText("orders.jsonl"));
      assertThat(reader.getChecksum()).isEqualTo("1c263a6e12d0c42317b036cd8ee618d6");
      assertThat(reader.isComplete()).isTrue();
    }
  }

  /** Returns the stored jobs. Cancels the last one, whose search would take hours. */
  private List<String> startCluster() throws Exception {
    api = fixture.startCoordinator(directory);
    TestCluster cluster = api.getCluster();
    List<String> paths = api.listJobPaths();
    TestApi.requireBody(
        api.sendJson("POST", paths.getLast() + "/cancel", "", cluster.getAdminToken()));
    cluster.startWorker("worker-0");
    cluster.startWorker("worker-1");
    cluster.waitForLiveWorkers(2);
    return paths;
  }

  private void assertStoredObjects(boolean withUploads) throws Exception {
    assertContains(api.getJson("/users"), fixture.readResponse("users.json"), "users");
    for (Map.Entry<String, JsonNode> token : fixture.readResponse("tokens.json").properties()) {
      assertThat(api.getJson("/user", token.getValue().asText()).get("name").asText())
          .isEqualTo(token.getKey());
    }
    assertThat(api.getCluster().getLeader().getClusterSize()).isEqualTo(2);
    assertThat(api.getJson("/snapshots").get("snapshots"))
        .hasSize(fixture.readResponse("snapshots.json").size() - (withUploads ? 0 : 2));
    for (JsonNode expected : fixture.readResponse("snapshots.json")) {
      String name = expected.get("name").asText();
      if (withUploads || !List.of("parts", "uploaded-numbers").contains(name)) {
        assertContains(api.getJson("/snapshots/" + name), expected, name);
      }
    }
    for (JsonNode expected : fixture.readResponse("final-jobs.json")) {
      String path = "/jobs/" + expected.get("id").asText();
      JsonNode job = api.getJson(path);
      assertContains(job, expected, path);
      if (release.resultVersionPrefix == null) {
        assertThat(job.get("result_version").isNull()).isTrue();
      } else {
        assertThat(job.get("result_version").asText()).startsWith(release.resultVersionPrefix);
      }
      if (!expected.get("state").asText().equals("failed")) {
        assertThat(job.get("result_warning").asText()).contains("computed this result");
        fixture.assertStoredResult(api, path, expected);
      }
    }
  }

  private String getText(String path) throws Exception {
    return api.getText(path, api.getCluster().getAdminToken());
  }
}
