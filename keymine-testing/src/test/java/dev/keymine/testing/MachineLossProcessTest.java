package dev.keymine.testing;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Futures;
import dev.keymine.testing.history.table.SeededTable;
import dev.keymine.testing.reference.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Destroys the workers of two drivers in turn, on a cluster of separate processes. */
@Timeout(180)
class MachineLossProcessTest {
  private static final int WORKER_COUNT = 4;

  @TempDir Path directory;
  private final SeededTable table = new SeededTable(1, WORKER_COUNT, 4_000);

  @Test
  void completesExactlyAfterEachLoss() throws IOException {
    Path dataRoot = directory.resolve("data");
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(WORKER_COUNT, 1, dataRoot, false, 512L << 20, 0, 2, false));
    for (int i = 0; i < WORKER_COUNT; i++) {
      table.writeShard(i, dataRoot.resolve("worker-" + i, "part.csv"));
    }
    cluster.bindToCurrentProcess();
    cluster.addWorkerArguments("--copy-after", "1ms");
    try {
      cluster.startNodes();
      ApiClient client =
          new ApiClient(ClientConfig.load(cluster.getClientConfigFile(), null), TIMEOUT, _ -> {});
      new RemoteSnapshots(client)
          .createSnapshot(
              new SnapshotDefinition(
                  "table",
                  List.of("*.csv"),
                  List.of(),
                  WORKER_COUNT,
                  SnapshotDefinition.EqualFiles.REFUSE,
                  EngineScenario.CSV_OPTIONS),
              List.of(),
              null);
      RemoteJobs jobs = new RemoteJobs(client);
      for (int lostCount = 1; lostCount <= 2; lostCount++) {
        // A job may end before its copies do, and the next one then continues them.
        JsonObject job;
        do {
          job = pollJob(jobs, submitJob(jobs), _ -> false);
        } while (countRedundantRows(job) < table.getRowCount());

        job = pollJob(jobs, submitJob(jobs), status -> status.getString("state").equals("running"));
        String driverId = job.getString("driver_worker");
        cluster.findProcess(driverId).orElseThrow().destroyForcibly();

        String expectedMessage =
            "The workers of %d shard(s) are down; their rows are read from copies"
                .formatted(lostCount);
        job = pollJob(jobs, job, status -> expectedMessage.equals(status.get("message")));
        assertThat(job).containsEntry("state", "running");
        job = pollJob(jobs, job, _ -> false);
        assertThat(job)
            .containsEntry("state", "complete")
            .doesNotContainEntry("driver_worker", driverId);
        ByteArrayOutputStream result = new ByteArrayOutputStream();
        client.downloadResponse(
            ApiRequest.create("GET", "jobs", job.getString("id"), "result")
                .withParameter("format", "canonical"),
            result);
        assertThat(result.toString(StandardCharsets.UTF_8).lines())
            .containsExactlyInAnyOrderElementsOf(
                table.computeResult(false).stream().map(Item::toString).toList());
      }
    } finally {
      cluster.stopNodes();
    }
  }

  private static JsonObject submitJob(RemoteJobs jobs) {
    JobOptions options =
        new JobOptions(
            -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, WORKER_COUNT);
    return jobs.submitJob("table", options.withPrevious(JobOptions.NO_PREVIOUS), null);
  }

  /** Returns the first status that is final or satisfies {@code condition}. */
  private static JsonObject pollJob(
      RemoteJobs jobs, JsonObject first, Predicate<JsonObject> condition) {
    JsonObject job = first;
    while (Set.of("queued", "running", "held").contains(job.getString("state"))
        && !condition.test(job)) {
      Futures.sleep(Duration.ofMillis(10));
      job = jobs.getJob(job.getString("id"));
    }
    return job;
  }

  private static long countRedundantRows(JsonObject job) {
    JsonObject counters = job.getObject("stats").getObject("counters");
    return counters.containsKey("redundant_rows") ? counters.getLong("redundant_rows") : 0;
  }
}
