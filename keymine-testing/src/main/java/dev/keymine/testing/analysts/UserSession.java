package dev.keymine.testing.analysts;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.storage.spi.InputOptions;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;

/** One user's requests to a cluster. Thread-safe. */
record UserSession(String name, ClientConfig config) {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final int POLL_MILLIS = 10_000;

  /** A job's final status, and the time from before its submit until that status arrived. */
  record TimedJob(JsonObject status, double seconds) {
    String formatSummary() {
      StringBuilder text =
          new StringBuilder(
              "%7.2f s %s %s on %s:"
                  .formatted(
                      seconds,
                      status.getString("snapshot"),
                      status.getString("state"),
                      status.findString("driver_worker")));
      for (JsonObject phase : status.getObject("stats").getObjects("phases")) {
        text.append(
            " %s=%.2f".formatted(phase.getString("name"), phase.getDouble("elapsed_seconds")));
      }
      return text.append(" shuffles=")
          .append(status.getObject("stats").getLong("shuffle_count"))
          .toString();
    }
  }

  static JobOptions createOptions(JobOptions.Priority priority) {
    return new JobOptions(-1, 0, List.of(), List.of(), false, false, priority, 0);
  }

  static double measureSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  JsonObject send(String method, String... pathSegments) {
    return createClient().send(ApiRequest.create(method, pathSegments));
  }

  UserSession addUser(String userName) {
    String token =
        createClient()
            .send(
                ApiRequest.create("POST", "users")
                    .withBody(new JsonObject().set("name", userName).set("paths", List.of("."))))
            .getString("token");
    return new UserSession(
        userName, new ClientConfig(config.coordinators(), token, config.caCertificate()));
  }

  void createSnapshot(String snapshotName, String pattern) {
    new RemoteSnapshots(createClient())
        .createSnapshot(
            SnapshotDefinition.ofPatterns(snapshotName, List.of(pattern), InputOptions.DEFAULT),
            List.of(),
            null);
  }

  /** Returns the job's id. */
  String submitJob(String snapshotName, JobOptions options) {
    return new RemoteJobs(createClient()).submitJob(snapshotName, options, null).getString("id");
  }

  JsonObject waitForJob(String jobId) {
    ApiClient client = createClient();
    ApiRequest poll =
        ApiRequest.create("GET", "jobs", jobId).withParameter("wait_millis", POLL_MILLIS);
    JsonObject status;
    do {
      status = client.send(poll);
    } while (!status.getEnum("state", JobState.QUEUED).isFinal());
    return status;
  }

  TimedJob runJob(String snapshotName, JobOptions options) {
    long startNanos = System.nanoTime();
    JsonObject status = waitForJob(submitJob(snapshotName, options));
    return new TimedJob(status, measureSeconds(startNanos));
  }

  /** Throws unless the job completed by its own search, with the expected canonical result. */
  void checkResult(JsonObject status, String expectedDigest) {
    if (!status.getString("state").equals("complete") || status.hasValue("reused_job")) {
      throw new IllegalStateException("Expected a completed search: " + status.format());
    }
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    createClient()
        .downloadResponse(
            ApiRequest.create("GET", "jobs", status.getString("id"), "result")
                .withParameter("format", "canonical"),
            result);
    String digest = ExpectedResults.computeDigest(result.toByteArray());
    if (!digest.equals(expectedDigest)) {
      throw new IllegalStateException(
          "Wrong result: digest=%s, expected %s: %s"
              .formatted(digest, expectedDigest, status.format()));
    }
  }

  /** Deletes a finished job and its snapshot. */
  void deleteJobAndSnapshot(JsonObject status) {
    send("DELETE", "jobs", status.getString("id"));
    send("DELETE", "snapshots", status.getString("snapshot"));
  }

  private ApiClient createClient() {
    return new ApiClient(config, RETRY_TIMEOUT, System.err::println);
  }
}
