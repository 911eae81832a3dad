package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobView;
import dev.keymine.api.PartialReason;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.cluster.TemporaryCluster;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.option.JobOptionsMixin;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.LocalResult;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.cli.result.OutputOptions;
import dev.keymine.cli.result.RemoteResult;
import dev.keymine.cli.result.ReportResult;
import dev.keymine.cli.result.ResultSource;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.cli.terminal.JobText;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RuleReportJson;
import dev.keymine.common.Version;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import dev.keymine.storage.spi.DatabaseSource;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** {@code keymine profile}. {@link OptionGroup} says why it has no annotations. */
public final class ProfileCommand extends BaseCommand {
  /** Nothing restarts a worker of a temporary cluster, so a job that stays held is abandoned. */
  private static final Duration HELD_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LIMIT_HINT_DELAY = Duration.ofSeconds(20);
  private static final String LIMIT_HINT =
      "Still searching, and a wide table can take hours. For a verified partial result, run again"
          + " with --timeout 1m or --max-lhs 3; for a smaller search, with --columns or --keys-only.";

  private final ProfileOptions arguments = new ProfileOptions();
  private final JobOptionsMixin jobOptions = new JobOptionsMixin();
  private final FileSetOptions inputOptions = new FileSetOptions();
  private final OutputOptions output = new OutputOptions();

  private ProfileCommand() {}

  public static CommandSpec createSpecification() {
    ProfileCommand command = new ProfileCommand();
    CommandSpec specification =
        command.createSpecification(
            List.of(command.jobOptions, command.inputOptions, command.output, command.arguments));
    specification
        .usageMessage()
        .description(
            "Find the minimal keys and dependencies of files on this machine.",
            "Exit status: 0 complete or --max-lhs reached, 3 any other partial result, 2 bad usage or"
                + " input, 1 other failures.")
        .sortOptions(false)
        .abbreviateSynopsis(true)
        .footerHeading("%nExamples:%n")
        .footer(
            "  keymine profile shipments.csv",
            "  keymine profile 'shipments/*.parquet' --max-lhs 3 --format csv > items.csv",
            "  keymine profile shipments.csv --timeout 10m --output shipments.kmr");
    return specification;
  }

  @Override
  public Integer call() throws IOException {
    JobOptions options = jobOptions.toJobOptions();
    int processCount = arguments.getWorkerCount();
    Path statisticsFile = arguments.getStatisticsFile();
    output.checkOptions();
    String _ = getTableName();
    if (options.task() != null) {
      ReportFormat.parse(output.getFormat().toString(), options.getType());
      OptionChecks.require(
          statisticsFile == null || processCount > 0, "--stats with --max-error needs --workers");
    }
    if (statisticsFile != null) {
      OutputFile.checkWritable("--stats", statisticsFile);
    }
    List<String> patterns = arguments.getPatterns();
    InputFiles.checkNotInTable("--output", output.getOutputFile(), patterns);
    if (statisticsFile != null) {
      InputFiles.checkNotInTable("--stats", statisticsFile, patterns);
    }
    try (JobReporter reporter = new JobReporter(getEnvironment())) {
      if (options.timeoutMillis() == 0 && options.maxLhs() < 0 && options.task() == null) {
        reporter.scheduleHint(LIMIT_HINT, LIMIT_HINT_DELAY);
      }
      if (processCount == 0 && options.task() != null) {
        return searchApproximately(options, reporter);
      }
      return processCount == 0
          ? profileInProcess(options, reporter)
          : profileOnCluster(processCount, options, reporter);
    }
  }

  private int searchApproximately(JobOptions options, JobReporter reporter) throws IOException {
    long startMillis = System.currentTimeMillis();
    RuleOutcome outcome;
    try (LocalTable table = LocalTable.open(arguments.getPatterns(), inputOptions, reporter)) {
      outcome =
          table.runRuleJob(
              options.reduceTimeout(System.currentTimeMillis() - startMillis),
              OutputStream.nullOutputStream());
    }
    reporter.eraseLine();
    printResult(new ReportResult(RuleReportJson.encodeReport(outcome.report())));
    PartialReason reason = outcome.partialReason();
    if (reason != null) {
      reporter.printMessage(
          "Partial result ("
              + reason.getDescription()
              + "); levels fully checked: "
              + JobText.formatLevels(((RuleReport.Approximate) outcome.report()).checkedLevel()));
    }
    return reason == null || reason == PartialReason.MAX_LHS
        ? ExitStatus.SUCCESS
        : ExitStatus.PARTIAL;
  }

  private int profileInProcess(JobOptions options, JobReporter reporter) throws IOException {
    long startMillis = System.currentTimeMillis();
    JobOutcome outcome;
    DatabaseSource database;
    try (LocalTable table = LocalTable.open(arguments.getPatterns(), inputOptions, reporter);
        InterruptHandler handler =
            InterruptHandler.install(interim ->
                reportOutcome(
                    interim, table.findDatabaseSource(), options, startMillis, reporter))) {
      database = table.findDatabaseSource();
      outcome =
          table.runJob(
              options.reduceTimeout(System.currentTimeMillis() - startMillis),
              output.needsRanking(),
              handler::setInterimOutcome);
    }
    return reportOutcome(outcome, database, options, startMillis, reporter);
  }

  private int reportOutcome(
      JobOutcome outcome,
      @Nullable DatabaseSource database,
      JobOptions options,
      long startMillis,
      JobReporter reporter)
      throws IOException {
    long finishMillis = System.currentTimeMillis();
    reporter.eraseLine();
    Path statisticsFile = arguments.getStatisticsFile();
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
          JobView.builder()
              .setId("local")
              .setSnapshot(getTableName())
              .setSnapshotId("local")
              .setDatabase(database)
              .setOwner(System.getProperty("user.name"))
              .setOptions(options)
              .setState(outcome.partialReason() == null ? JobState.COMPLETE : JobState.PARTIAL)
              .setReason(outcome.formatPartialReason())
              .setCheckedLevel(reader.getCheckedLevel())
              .setUnreachableShards(outcome.unreachableShards())
              .setKeyCount(counts.keyCount())
              .setDependencyCount(counts.dependencyCount())
              .setResultChecksum(statisticsFile == null ? null : reader.getChecksum())
              .setResultVersion(statisticsFile == null ? null : Version.CURRENT)
              .setStatistics(outcome.statistics())
              .setDriverCount(1)
              .setSubmitTimeMillis(startMillis)
              .setStartTimeMillis(startMillis)
              .setFinishTimeMillis(finishMillis)
              .setElapsedSeconds((finishMillis - startMillis) / 1e3)
              .build();
      return reportJob(JobJson.encodeJob(job), result, reporter);
    }
  }

  private int profileOnCluster(int processCount, JobOptions options, JobReporter reporter)
      throws IOException {
    SnapshotDefinition localTable = inputOptions.defineLocalTable(arguments.getPatterns());
    reporter.showActivity("start " + processCount + " workers");
    try (TemporaryCluster cluster =
        TemporaryCluster.start(
            processCount,
            arguments.getWorkerHeapBytes(),
            InputFiles.FILE_SYSTEM_ROOT,
            localTable.namesDatabase() ? localTable.listDatabaseUrls() : List.of())) {
      ApiClient client =
          new ApiClient(
              ClientConfig.load(cluster.getClientConfigFile(), null),
              ClientOptions.DEFAULT_RETRY_TIMEOUT,
              reporter::printMessage);
      reporter.showActivity("scan");
      long startMillis = System.currentTimeMillis();
      SnapshotDefinition definition = InputFiles.defineSnapshot(localTable, cluster.getWorkerIds());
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
          options.task() != null && RemoteJobs.hasResult(job)
              ? ReportResult.fetch(client, job.getString("id"))
              : new RemoteResult(client, job.getString("id")),
          reporter);
    }
  }

  private int reportJob(JsonObject job, ResultSource result, JobReporter reporter)
      throws IOException {
    Path statisticsFile = arguments.getStatisticsFile();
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
    return output.deriveTableName(
        inputOptions.resolveTablePath(arguments.getPatterns().getFirst()));
  }
}
