package dev.keymine.cli.job;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobType;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.client.RemoteJobs;
import dev.keymine.cli.option.JobOptionsMixin;
import dev.keymine.cli.option.TimeConverter;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.DiffOptions;
import dev.keymine.cli.result.QueryOptions;
import dev.keymine.cli.result.RemoteResult;
import dev.keymine.cli.result.ReportResult;
import dev.keymine.cli.result.ResultSource;
import dev.keymine.cli.result.ViolationOutput;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.cli.terminal.JobText;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code job} commands. */
@Command(
    name = "job",
    description = "Submit jobs to a cluster and read their results.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      JobCommand.Submit.class,
      JobCommand.Status.class,
      JobCommand.Wait.class,
      JobCommand.Result.class,
      JobCommand.Diff.class,
      JobCommand.ListJobs.class,
      JobCommand.Cancel.class,
      JobCommand.Delete.class
    },
    footerHeading = "%nExample:%n",
    footer = {"  id=$(keymine job submit shipments --wait)", "  keymine job result \"$id\""})
public final class JobCommand {
  /** A command on one job. */
  abstract static class SingleJobCommand extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id that 'job submit' printed.")
    String jobId = "";
  }

  @Command(
      name = "submit",
      description = "Queue a job on a snapshot, and print its id.",
      sortOptions = false,
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine job submit shipments --max-lhs 3 --wait",
        "  keymine job submit shipments --priority high --request-id nightly-2027-01-07"
      })
  static final class Submit extends ClientCommand {
    @Parameters(paramLabel = "SNAPSHOT", description = "The name of the snapshot.")
    String snapshotName = "";

    @Option(
        names = "--snapshot-id",
        paramLabel = "ID",
        description = "Refuse a snapshot with another id, such as a re-created one.")
    @Nullable String snapshotId;

    @Mixin final JobOptionsMixin jobOptions = new JobOptionsMixin();

    @Option(
        names = "--previous",
        paramLabel = "ID",
        description = "Start from what this job left. Default: the job that shares the most rows.")
    @Nullable String previousJobId;

    @Option(names = "--no-previous", description = "Search all rows, whatever earlier jobs left.")
    boolean ignoresPrevious;

    @Option(
        names = "--request-id",
        paramLabel = "ID",
        description =
            "A repeated ID returns the same job, unless the snapshot was re-created. Other options are refused.")
    @Nullable String requestId;

    @Option(names = "--wait", description = "Then wait, as 'job wait' does.")
    boolean waitRequested;

    @Override
    protected int execute(ApiClient client) throws IOException {
      if (ignoresPrevious && previousJobId != null) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "--previous and --no-previous exclude each other");
      }
      JobOptions options =
          jobOptions
              .toJobOptions()
              .withPrevious(ignoresPrevious ? JobOptions.NO_PREVIOUS : previousJobId);
      JsonObject job =
          new RemoteJobs(client).submitJob(snapshotName, snapshotId, options, requestId);
      getEnvironment().printLine(job.getString("id"));
      return waitRequested
          ? new RemoteJobs(client).awaitExitStatus(job, clientOptions, getEnvironment())
          : ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "status",
      description = "Print the state, progress and statistics of a job.",
      footerHeading = "%nExample:%n",
      footer = "  keymine job status \"$id\" --json | jq -r .state")
  static final class Status extends SingleJobCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    protected int execute(ApiClient client) throws IOException {
      JsonObject job = new RemoteJobs(client).getJob(jobId);
      getEnvironment().printLine(json ? job.format() : JobText.formatStatus(job));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "wait",
      description = {
        "Wait until a job is final.",
        "Exit status: 0 complete or --max-lhs reached, 3 any other partial result,"
            + " 4 a rule of a check fails, 2 bad input, 1 failed or cancelled. Ctrl-C leaves the job running."
      },
      footerHeading = "%nExample:%n",
      footer = "  keymine job wait \"$id\" && keymine job result \"$id\"")
  static final class Wait extends SingleJobCommand {
    @Override
    protected int execute(ApiClient client) {
      RemoteJobs jobs = new RemoteJobs(client);
      JsonObject job = jobs.getJob(jobId);
      int exitStatus = jobs.awaitExitStatus(job, clientOptions, getEnvironment());
      if (exitStatus != ExitStatus.SUCCESS
          || job.getEnum("kind", JobType.PROFILE) != JobType.CHECK) {
        return exitStatus;
      }
      // The status of a check that an earlier release stored has no verdict, but its report has.
      exitStatus = ReportResult.fetch(client, jobId).getExitStatus();
      if (exitStatus != ExitStatus.SUCCESS) {
        getEnvironment()
            .printMessage(
                "The contract failed; 'keymine job result " + jobId + "' names the rules");
      }
      return exitStatus;
    }
  }

  @Command(
      name = "result",
      description = "Print the result of a complete or partial job. Exits as 'job wait' does.",
      sortOptions = false,
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine job result \"$id\"",
        "  keymine job result \"$id\" --rhs city --level 1-2",
        "  keymine job result \"$id\" --format csv --kind key > keys.csv",
        "  keymine job result \"$id\" --output shipments.kmr"
      })
  static final class Result extends SingleJobCommand {
    @Mixin final QueryOptions query = new QueryOptions();

    @Option(
        names = "--interim",
        description =
            "Print the whole levels so far of a running, cancelled or failed job, and exit with 3.")
    boolean interim;

    @Override
    protected int execute(ApiClient client) throws IOException {
      JsonObject job = new RemoteJobs(client).getJob(jobId);
      if (interim && JobText.hasInterimResult(job)) {
        query.printResult(
            new RemoteResult(client, jobId, /* interim= */ true),
            job.getString("snapshot"),
            getEnvironment());
        return new JobReporter(getEnvironment()).reportInterimResult(job);
      }
      int verdict = RemoteJobs.hasResult(job) ? printResult(client, job) : ExitStatus.SUCCESS;
      return Math.max(verdict, new JobReporter(getEnvironment()).reportOutcome(job));
    }

    private int printResult(ApiClient client, JsonObject job) throws IOException {
      JobType type = job.getEnum("kind", JobType.PROFILE);
      if (type == JobType.VIOLATIONS) {
        query.writeViolations(ViolationOutput.createDownload(client, jobId), getEnvironment());
        return ExitStatus.SUCCESS;
      }
      ResultSource result =
          type == JobType.PROFILE
              ? new RemoteResult(client, jobId)
              : ReportResult.fetch(client, jobId);
      query.printResult(result, job.getString("snapshot"), getEnvironment());
      return result instanceof ReportResult report ? report.getExitStatus() : ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "diff",
      description = {"Compare the results of two jobs.", DiffOptions.EXIT_STATUS_HELP},
      footerHeading = "%nExample:%n",
      footer = "  keymine job diff \"$yesterday\" \"$today\" --fail-on lost")
  static final class Diff extends ClientCommand {
    @Parameters(index = "0", paramLabel = "BEFORE", description = "The id of the earlier job.")
    String beforeId = "";

    @Parameters(index = "1", paramLabel = "AFTER", description = "The id of the later job.")
    String afterId = "";

    @Mixin final DiffOptions options = new DiffOptions();

    @Override
    protected int execute(ApiClient client) throws IOException {
      ApiRequest request =
          ApiRequest.create("GET", "jobs", afterId, "diff")
              .withParameter("before", beforeId)
              .withParameter("limit", options.getLimit())
              .withParameter("all", options.includesAccidental());
      JsonObject diff = client.send(request);
      List<JsonObject> jobs =
          Stream.of(beforeId, afterId).distinct().map(new RemoteJobs(client)::getJob).toList();
      jobs.forEach(new JobReporter(getEnvironment())::reportResultWarning);
      boolean truncated =
          diff.hasValue("level_limit")
              && jobs.stream()
                  .anyMatch(
                      job -> job.hasValue("reason") && !job.getString("reason").equals("max_lhs"));
      return options.printDiff(diff, truncated, getEnvironment());
    }
  }

  @Command(
      name = "list",
      description = "List jobs, newest first.",
      footerHeading = "%nExample:%n",
      footer = "  keymine job list --owner ana --state queued")
  static final class ListJobs extends ListCommand {
    @Option(names = "--owner", paramLabel = "USER", description = "Only this user's jobs.")
    @Nullable String owner;

    @Option(
        names = "--state",
        paramLabel = "STATE",
        split = ",",
        description = "queued, running, held, complete, partial, failed or cancelled.")
    List<JobState> states = new ArrayList<>();

    @Option(
        names = "--snapshot",
        paramLabel = "NAME",
        description = "Only jobs on a snapshot of this name.")
    @Nullable String snapshotName;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Submitted at or after 2027-01-31, 2027-01-31T06:00:00Z or 7d (ago).")
    @Nullable Instant since;

    @Option(
        names = "--until",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description = "Submitted before this time.")
    @Nullable Instant until;

    @Option(
        names = "--page-token",
        paramLabel = "TOKEN",
        description = "Continue a list that --limit ended.")
    @Nullable String pageToken;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "At most N jobs. Default: all, up to 100000.")
    int limit = 100_000;

    ListJobs() {
      super(
          "jobs",
          "id",
          "snapshot",
          "owner",
          "state",
          "reason",
          "key_count",
          "dependency_count",
          "submitted_at",
          "kind",
          "verdict");
    }

    @Override
    protected ApiRequest addParameters(ApiRequest request) {
      ApiRequest filtered = request;
      for (JobState state : states) {
        filtered = filtered.withParameter("state", state);
      }
      return filtered
          .withParameter("snapshot", snapshotName)
          .withParameter("owner", owner)
          .withParameter("since", since)
          .withParameter("until", until)
          .withParameter("page_token", pageToken)
          .withParameter("limit", limit);
    }
  }

  @Command(
      name = "cancel",
      description = "Cancel one of your jobs. A final job is left unchanged.",
      footerHeading = "%nExample:%n",
      footer = "  keymine job cancel \"$id\"")
  static final class Cancel extends SingleJobCommand {
    @Override
    protected int execute(ApiClient client) {
      JsonObject job = client.send(ApiRequest.create("POST", "jobs", jobId, "cancel"));
      getEnvironment().printMessage("Job " + jobId + " is " + job.getString("state"));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "delete",
      description = "Delete one of your final jobs, with its result.",
      footerHeading = "%nExample:%n",
      footer = "  keymine job delete \"$id\"")
  static final class Delete extends SingleJobCommand {
    @Override
    protected int execute(ApiClient client) {
      client.send(ApiRequest.create("DELETE", "jobs", jobId));
      return ExitStatus.SUCCESS;
    }
  }
}
