package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.result.RuleReport;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.InputOptionsMixin;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.client.ApiClient;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.storage.spi.InputOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The table and the job options that {@code check} and {@code violations} share. */
final class RuleJobOptions {
  @Parameters(paramLabel = "PATH", description = "Files, directories or globs on this machine.")
  private List<String> patterns = new ArrayList<>();

  @Option(names = "--snapshot", paramLabel = "NAME", description = "A snapshot on a cluster.")
  private @Nullable String snapshotName;

  @Option(
      names = "--snapshot-id",
      paramLabel = "ID",
      description = "Refuse a snapshot with another id.")
  private @Nullable String snapshotId;

  @Option(
      names = "--nulls",
      paramLabel = "equal|distinct|skip",
      description =
          "Whether NULL equals NULL; skip omits rows with a NULL on the left. Default: equal, but violations asks before it lists a NULL key.")
  private RuleSettings.@Nullable NullMode nulls;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Fail after this long, such as 90s or 3h.")
  private @Nullable Duration timeout;

  @Option(
      names = "--priority",
      paramLabel = "low|normal|high",
      description = "The job's share of a busy cluster.")
  private JobOptions.@Nullable Priority priority;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "A repeated ID waits for the same job.")
  private @Nullable String requestId;

  @Mixin private final InputOptionsMixin inputOptions = new InputOptionsMixin();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  /** A job on a cluster that has ended. Unless {@code exitStatus} is 0, it has no result. */
  record FinishedJob(ApiClient client, String id, int exitStatus) {}

  /** Returns the job's options, of which {@code task} has the command's own, as in the API. */
  JobOptions toJobOptions(JsonObject task) {
    OptionChecks.require(
        patterns.isEmpty() != (snapshotName == null), "Give either PATH... or --snapshot NAME");
    OptionChecks.require(
        snapshotId == null || snapshotName != null, "--snapshot-id needs --snapshot NAME");
    return JobJson.decodeOptions(
        task.set("nulls", nulls)
            .set("priority", priority)
            .set("timeout_millis", timeout == null ? null : timeout.toMillis()));
  }

  /** Returns those of the command's arguments that name the table, and the cluster that has it. */
  List<String> listTableArguments(CommandLine command) {
    List<String> arguments =
        new ArrayList<>(snapshotName == null ? patterns : List.of("--snapshot", snapshotName));
    CommandSpec tableOptions = CommandSpec.forAnnotatedObject(new ClientOptions());
    new InputOptionsMixin().addOptionsTo(tableOptions);
    Set<String> optionNames = tableOptions.optionsMap().keySet();
    command.getParseResult().matchedOptionsSet().stream()
        .filter(option -> optionNames.contains(option.longestName()))
        .forEach(option -> {
          if (option.typeInfo().isBoolean()) {
            String name = option.longestName();
            arguments.add(
                Objects.equals(option.getValue(), true) ? name : "--no-" + name.substring(2));
          } else {
            option
                .originalStringValues()
                .forEach(value -> arguments.add(option.longestName() + "=" + value));
          }
        });
    return arguments;
  }

  boolean isLocal() {
    return snapshotName == null;
  }

  /** Refuses an {@code output} file that is one of the table's. */
  void checkNotInput(String option, @Nullable Path output) throws IOException {
    if (isLocal() && !InputFiles.namesSharedTable(patterns)) {
      InputFiles.checkNotInput(option, output, InputFiles.listFiles(patterns));
    }
  }

  RuleReport runLocally(JobOptions options, OutputStream rowOutput, ProcessEnvironment environment)
      throws IOException {
    InputFiles.checkNoStreams(patterns);
    try (JobReporter reporter = new JobReporter(environment);
        LocalTable table =
            LocalTable.open(
                patterns,
                inputOptions,
                reporter,
                Objects.requireNonNull(options.task())::projectSchema)) {
      return table.runRuleJob(options, rowOutput).report();
    }
  }

  /** Queues the job, prints its id on standard error, and waits for it. */
  FinishedJob runOnCluster(JobOptions options, ProcessEnvironment environment) throws IOException {
    OptionChecks.require(
        inputOptions.toInputOptions().equals(InputOptions.DEFAULT),
        "Input options apply to PATH; a snapshot has recorded its own");
    ApiClient client = clientOptions.createClient(environment);
    RemoteJobs jobs = new RemoteJobs(client);
    JsonObject job =
        jobs.submitJob(Objects.requireNonNull(snapshotName), snapshotId, options, requestId);
    environment.printMessage("Job " + job.getString("id"));
    return new FinishedJob(
        client, job.getString("id"), jobs.awaitExitStatus(job, clientOptions, environment));
  }
}
