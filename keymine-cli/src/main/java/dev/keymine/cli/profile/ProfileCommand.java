package dev.keymine.cli.profile;

import dev.keymine.cli.BaseCommand;
import dev.keymine.cli.ExitStatus;
import dev.keymine.cli.client.ApiClient;
import dev.keymine.cli.client.ClientConfig;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.client.RemoteSnapshots;
import dev.keymine.cli.cluster.ByteSizeConverter;
import dev.keymine.cli.cluster.TemporaryCluster;
import dev.keymine.cli.option.InputOptionsMixin;
import dev.keymine.cli.option.JobOptionsMixin;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.result.LocalResult;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.cli.result.OutputOptions;
import dev.keymine.cli.result.RemoteResult;
import dev.keymine.cli.result.ResultSource;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.engine.job.JobOptions;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.snapshot.SnapshotDefinition;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.report.ItemFilter;
import dev.keymine.report.ResultFile;
import dev.keymine.report.ResultReader;
import dev.keymine.server.coordinator.JobState;
import dev.keymine.server.coordinator.JobView;
import dev.keymine.server.json.JobJson;
import dev.keymine.server.json.JsonObject;
import dev.keymine.storage.InputOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine profile}. */
@Command(
    name = "profile",
    description = {
      "Find the minimal keys and dependencies of files on this machine.",
      "Exit status: 0 complete or --max-lhs reached, 3 any other partial result, 2 bad usage or"
          + " input, 1 other failures."
    },
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine profile shipments.csv",
      "  keymine profile 'shipments/*.parquet' --max-lhs 3 --format csv > items.csv",
      "  keymine profile shipments.csv --timeout 10m --output shipments.kmr"
    })
public final class ProfileCommand extends BaseCommand {
  /** Nothing restarts a worker of a temporary cluster, so a job that stays held is abandoned. */
  private static final Duration HELD_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LIMIT_HINT_DELAY = Duration.ofSeconds(20);
  private static final String LIMIT_HINT =
      "Still searching, and a wide table can take hours. For a verified partial result, run again"
          + " with --timeout 1m or --max-lhs 3; for a smaller search, with --columns or --keys-only.";

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "CSV, gzip CSV or Parquet files, directories or globs. Each file is one shard of the table.")
  private List<String> patterns = new ArrayList<>();

  @Mixin private final JobOptionsMixin jobOptions = new JobOptionsMixin();
  @Mixin private final InputOptionsMixin inputOptions = new InputOptionsMixin();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(
      names = "--stats",
      paramLabel = "FILE",
      description = "Write the job's status and statistics as JSON.")
  private @Nullable Path statisticsFile;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Assign the files to N temporary worker processes. Default: one process.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--worker-heap",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "With --workers, each worker's heap. Default: they share 80%% of the machine's memory.")
  private long workerHeapBytes;

  @Override
  public Integer call() throws IOException {
    JobOptions options = jobOptions.toJobOptions();
    int processCount = OptionChecks.getAtLeast("--workers", workerCount, 1, 0);
    OptionChecks.require(
        workerHeapBytes == 0 || processCount > 0,
        "--worker-heap needs --workers; set -Xmx in KEYMINE_JAVA_OPTIONS for one process");
    output.checkOptions();
    if (statisticsFile != null) {
      OutputFile.checkWritable("--stats", statisticsFile);
    }
    List<String> files = InputFiles.listFiles(patterns);
    InputFiles.checkNotInput("--output", output.getOutputFile(), files);
    InputFiles.checkNotInput("--stats", statisticsFile, files);
    try (JobReporter reporter = new JobReporter(getEnvironment())) {
      if (options.timeoutMillis() == 0 && options.maxLhs() < 0) {
        reporter.scheduleHint(LIMIT_HINT, LIMIT_HINT_DELAY);
      }
      return processCount == 0
          ? profileInProcess(options, reporter)
          : profileOnCluster(files, processCount, options, reporter);
    }
  }

  private int profileInProcess(JobOptions options, JobReporter reporter) throws IOException {
    long startMillis = System.currentTimeMillis();
    JobOutcome outcome;
    try (LocalTable table = LocalTable.open(patterns, inputOptions, reporter)) {
      outcome = table.runJob(options.reduceTimeout(System.currentTimeMillis() - startMillis));
    }
    long finishMillis = System.currentTimeMillis();
    reporter.eraseLine();
    try (ResultReader reader = ResultReader.of(outcome.result())) {
      ResultSource result =
          new LocalResult(reader, file -> ResultFile.write(outcome.result(), file).close());
      if (statisticsFile == null && outcome.partialReason() == null) {
        // Nothing needs the status, whose checksum costs a pass over the items.
        printResult(result);
        return ExitStatus.SUCCESS;
      }
      ItemCounts counts = reader.getCounts();
      JobView job =
          new JobView(
              /* id= */ "local",
              getTableName(),
              System.getProperty("user.name"),
              options,
              outcome.partialReason() == null ? JobState.COMPLETE : JobState.PARTIAL,
              outcome.partialReason(),
              /* message= */ null,
              /* queuePosition= */ 0,
              reader.getCheckedLevel(),
              outcome.unreachableShards(),
              counts.keyCount(),
              counts.dependencyCount(),
              statisticsFile == null ? null : reader.getChecksum(),
              outcome.statistics(),
              /* progress= */ null,
              /* driverWorkerId= */ null,
              /* reusedJobId= */ null,
              startMillis,
              startMillis,
              finishMillis,
              (finishMillis - startMillis) / 1e3);
      return reportJob(JobJson.encodeJob(job), result, reporter);
    }
  }

  private int profileOnCluster(
      List<String> files, int processCount, JobOptions options, JobReporter reporter)
      throws IOException {
    InputOptions input = inputOptions.toInputOptions();
    reporter.showActivity("start " + processCount + " workers");
    try (TemporaryCluster cluster =
        TemporaryCluster.start(processCount, workerHeapBytes, InputFiles.FILE_SYSTEM_ROOT)) {
      ApiClient client =
          new ApiClient(
              ClientConfig.load(cluster.getClientConfigFile(), null),
              ClientOptions.DEFAULT_RETRY_TIMEOUT,
              reporter::printMessage);
      reporter.showActivity("scan");
      long startMillis = System.currentTimeMillis();
      SnapshotDefinition definition =
          SnapshotDefinition.ofManifest(
              "profile", InputFiles.assignFiles(files, cluster.getWorkerIds()), input);
      JsonObject snapshot = new RemoteSnapshots(client).createSnapshot(definition, List.of(), null);
      inputOptions.reportSkippedLines(snapshot, reporter);
      RemoteJobs jobs = new RemoteJobs(client);
      JobOptions remainingOptions = options.reduceTimeout(System.currentTimeMillis() - startMillis);
      JsonObject job =
          jobs.waitForJob(
              jobs.submitJob(definition.name(), remainingOptions, null), reporter, HELD_TIMEOUT);
      reporter.eraseLine();
      return reportJob(
          job.set("snapshot", getTableName()).set("options", JobJson.encodeOptions(options)),
          new RemoteResult(client, job.getString("id")),
          reporter);
    }
  }

  private int reportJob(JsonObject job, ResultSource result, JobReporter reporter)
      throws IOException {
    if (statisticsFile != null) {
      OutputFile.writeFile(
          statisticsFile,
          file -> file.write((job.format() + "\n").getBytes(StandardCharsets.UTF_8)));
    }
    if (RemoteJobs.hasResult(job)) {
      printResult(result);
    }
    return reporter.reportOutcome(job);
  }

  private void printResult(ResultSource result) throws IOException {
    // The file comes first, because a closed pipe ends the command.
    output.saveResult(result);
    output.printResult(result, getTableName(), ItemFilter.ALL, getEnvironment());
  }

  private String getTableName() {
    return OutputOptions.deriveTableName(patterns.getFirst());
  }
}
