package dev.keymine.cli.client;

import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.engine.job.JobOptions;
import dev.keymine.server.coordinator.JobState;
import dev.keymine.server.json.JobJson;
import dev.keymine.server.json.JsonObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The job requests that several commands share. */
public record RemoteJobs(ApiClient client) {
  private static final int POLL_MILLIS = 500;

  public JsonObject submitJob(String snapshotName, JobOptions options, @Nullable String requestId) {
    JsonObject body =
        new JsonObject()
            .set("snapshot", snapshotName)
            .set("options", JobJson.encodeOptions(options));
    return client.send(ApiRequest.create("POST", "jobs").withBody(body, requestId));
  }

  public JsonObject getJob(String jobId) {
    return client.send(ApiRequest.create("GET", "jobs", jobId));
  }

  public static boolean hasResult(JsonObject job) {
    return List.of("complete", "partial").contains(job.getString("state"));
  }

  /** Shows the progress of {@code job} until it is final, and returns its final status. */
  public JsonObject waitForJob(JsonObject job, JobReporter reporter) {
    ApiRequest poll =
        ApiRequest.create("GET", "jobs", job.getString("id"))
            .withParameter("wait_millis", POLL_MILLIS);
    JsonObject status = job;
    while (!status.getEnum("state", JobState.QUEUED).isFinal()) {
      reporter.showStatus(status);
      status = client.send(poll);
    }
    return status;
  }
}
