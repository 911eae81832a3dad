package dev.keymine.cli.client;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The job requests that several commands share. */
public record RemoteJobs(ApiClient client) {
  private static final int POLL_MILLIS = 500;

  public JsonObject submitJob(String snapshotName, JobOptions options, @Nullable String requestId) {
    return submitJob(snapshotName, null, options, requestId);
  }

  /** Queues a job, unless {@code snapshotId} is given and the snapshot has another id. */
  public JsonObject submitJob(
      String snapshotName,
      @Nullable String snapshotId,
      JobOptions options,
      @Nullable String requestId) {
    JsonObject body =
        new JsonObject()
            .set("snapshot", snapshotName)
            .set("snapshot_id", snapshotId)
            .set("options", JobJson.encodeOptions(options));
    return client.send(ApiRequest.create("POST", "jobs").withBody(body, requestId));
  }

  public JsonObject getJob(String jobId) {
    return client.send(ApiRequest.create("GET", "jobs", jobId));
  }

  /** Waits for {@code job}, says why it is not complete, and returns the exit status for it. */
  public int awaitExitStatus(
      JsonObject job, ClientOptions options, ProcessEnvironment environment) {
    client.setRetryTimeout(options.getWaitRetryTimeout());
    try (JobReporter reporter = new JobReporter(environment)) {
      return reporter.reportOutcome(waitForJob(job, reporter, null));
    }
  }

  public static boolean hasResult(JsonObject job) {
    return List.of("complete", "partial").contains(job.getString("state"));
  }

  /**
   * Shows the progress of {@code job} until it is final, and returns its final status.
   *
   * @param heldTimeout how long the job may stay held before this throws, or null for no limit
   */
  public JsonObject waitForJob(
      JsonObject job, JobReporter reporter, @Nullable Duration heldTimeout) {
    ApiRequest poll =
        ApiRequest.create("GET", "jobs", job.getString("id"))
            .withParameter("wait_millis", POLL_MILLIS);
    JsonObject status = job;
    long lastActiveNanos = System.nanoTime();
    while (!status.getEnum("state", JobState.QUEUED).isFinal()) {
      reporter.showStatus(status);
      if (!status.getString("state").equals("held")) {
        lastActiveNanos = System.nanoTime();
      } else if (heldTimeout != null
          && System.nanoTime() - lastActiveNanos > heldTimeout.toNanos()) {
        throw new KeymineException(
            ErrorCode.SHARD_UNAVAILABLE,
            "The job was held for "
                + heldTimeout.toSeconds()
                + " s: a worker ended or a file changed");
      }
      status = client.send(poll);
    }
    return status;
  }
}
