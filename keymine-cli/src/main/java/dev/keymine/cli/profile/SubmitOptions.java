package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.api.result.RuleReport;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.client.ApiClient;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.engine.LocalEngine;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options of a command that runs one job to its end, in this process or on a cluster. */
final class SubmitOptions extends OptionGroup {
  private final OptionValue<Duration> timeout =
      declareOption(
          "--timeout",
          "DURATION",
          Duration.class,
          new DurationConverter(),
          "Fail after this long, such as 90s or 3h.");
  private final OptionValue<JobOptions.Priority> priority =
      declareOption(
          "--priority",
          "low|normal|high",
          JobOptions.Priority.class,
          "The job's share of a busy cluster.");
  private final OptionValue<String> requestId =
      declareOption("--request-id", "ID", String.class, "A repeated ID waits for the same job.");
  private final FileSetOptions inputOptions = includeGroup(new FileSetOptions());
  private final ClientOptions clientOptions = includeGroup(new ClientOptions());

  /** A job on a cluster that has ended. Unless {@code exitStatus} is 0, it has no result. */
  record FinishedJob(ApiClient client, String id, int exitStatus) {}

  /** Returns the job's options, of which {@code task} has the command's own, as in the API. */
  JobOptions toJobOptions(JsonObject task) {
    Duration duration = timeout.find();
    return JobJson.decodeOptions(
        task.set("column_types", inputOptions.toInputOptions().table().columnTypes())
            .set("priority", priority.find())
            .set("timeout_millis", duration == null ? null : duration.toMillis()));
  }

  boolean hasConfigOption() {
    return clientOptions.hasConfigOption();
  }

  /** Returns the condition of {@code --where}. */
  @Nullable String findFilter() {
    return inputOptions.toInputOptions().table().where();
  }

  /** Runs the job on the files of {@code patterns}. The snapshots that its task names are paths. */
  RuleReport runLocally(
      List<String> patterns,
      JobOptions options,
      OutputStream rowOutput,
      ProcessEnvironment environment)
      throws IOException {
    try (JobReporter reporter = new JobReporter(environment);
        ScratchDirectory scratchDirectory = ScratchDirectory.create();
        LocalEngine engine = LocalEngine.create(scratchDirectory.getPath())) {
      return new LocalTables(engine, inputOptions, reporter).runTask(patterns, options, rowOutput);
    }
  }

  /** Queues the job, prints its id on standard error, and waits for it. */
  FinishedJob runOnCluster(
      String snapshotName,
      @Nullable String snapshotId,
      JobOptions options,
      ProcessEnvironment environment)
      throws IOException {

    OptionChecks.require(
        inputOptions.isDefault(), "Input options apply to PATH; a snapshot has recorded its own");
    ApiClient client = clientOptions.createClient(environment);
    RemoteJobs jobs = new RemoteJobs(client);
    JsonObject job = jobs.submitJob(snapshotName, snapshotId, options, requestId.find());
    environment.printMessage("Job " + job.getString("id"));
    return new FinishedJob(
        client, job.getString("id"), jobs.awaitExitStatus(job, clientOptions, environment));
  }
}
