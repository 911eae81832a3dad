package dev.keymine.cli.terminal;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobProgress;
import dev.keymine.api.PartialReason;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.json.DatabaseJson;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports a job on standard error. The progress line is drawn only if {@code KEYMINE_PROGRESS} is
 * 1, which the launcher sets when standard error is a terminal.
 */
public final class JobReporter implements AutoCloseable {
  private static final long REDRAW_INTERVAL_NANOS = 100_000_000;
  private static final String ERASE_LINE = "\r\033[K";
  private static final int MAX_LINE_LENGTH = 79;

  private static final int MAX_PRINTED_POSITION_COUNT = 4;

  private final ProcessEnvironment environment;

  @GuardedBy("this")
  private @Nullable JsonObject reportedDatabase;

  private final boolean progressEnabled;

  @GuardedBy("this")
  private long lastDrawNanos;

  @GuardedBy("this")
  private boolean lineVisible;

  @GuardedBy("this")
  private List<String> reportedShards = List.of();

  @GuardedBy("this")
  private @Nullable Hint pendingHint;

  private record Hint(String text, long delayNanos, long startNanos) {}

  public JobReporter(ProcessEnvironment environment) {
    this.environment = environment;
    progressEnabled = "1".equals(environment.variables().get("KEYMINE_PROGRESS"));
  }

  /** Prints {@code text} once, if the job's search is still in progress after {@code delay}. */
  public synchronized void scheduleHint(String text, Duration delay) {
    pendingHint = new Hint(text, delay.toNanos(), System.nanoTime());
  }

  /** Shows the status of a job that is not final. */
  public synchronized void showStatus(JsonObject job) {
    showUnreachableShards(job.getStrings("unreachable_shards"));
    if (job.hasValue("queue_position")) {
      showActivity("queued at position " + job.getLong("queue_position"));
    } else if (job.hasValue("progress") && reportedShards.isEmpty()) {
      printDueHint(job.getObject("progress").getLong("pivot_count"));
      showActivity(JobText.formatProgress(job.getObject("progress")));
    } else {
      showActivity(job.getString("state"));
    }
  }

  /** Shows the progress of a job in this process. */
  public synchronized void showProgress(JobProgress progress) {
    showUnreachableShards(progress.unreachableShards());
    printDueHint(progress.pivotCount());
    if (progressEnabled && System.nanoTime() - lastDrawNanos >= REDRAW_INTERVAL_NANOS) {
      showActivity(JobText.formatProgress(JobJson.encodeProgress(progress)));
    }
  }

  public synchronized void showActivity(String text) {
    if (progressEnabled) {
      environment.standardError().print(ERASE_LINE + truncateLine(text));
      environment.standardError().flush();
      lineVisible = true;
      lastDrawNanos = System.nanoTime();
    }
  }

  /** Says why a job is not complete, and returns the exit status for it. */
  public synchronized int reportOutcome(JsonObject job) {
    eraseLine();
    String subject = "Job " + job.getString("id");
    if (job.hasValue("reused_job")) {
      environment.printMessage(subject + ": " + job.getString("message"));
    }
    reportResultWarning(job);
    reportDatabase(job.hasValue("database") ? job.getObject("database") : null);
    return switch (job.getString("state")) {
      case "complete" -> ExitStatus.SUCCESS;
      case "partial" -> {
        List<String> shards = job.getStrings("unreachable_shards");
        environment.printMessage(
            "Partial result ("
                + JsonObject.parseEnum("reason", job.getString("reason"), PartialReason.class)
                    .getDescription()
                + "); levels fully checked: "
                + JobText.formatLevels(job)
                + (shards.isEmpty()
                    ? ""
                    : "; unreachable shards: " + JobText.formatShards(shards)));
        yield job.getString("reason").equals(PartialReason.MAX_LHS.getApiName())
            ? ExitStatus.SUCCESS
            : ExitStatus.PARTIAL;
      }
      case "failed" -> {
        environment.printMessage(subject + " failed: " + job.findString("message"));
        // A reason is an error code, or a cause such as driver_lost.
        yield Stream.of(ErrorCode.values())
            .filter(code -> JsonObject.formatEnum(code).equals(job.findString("reason")))
            .mapToInt(ExitStatus::fromErrorCode)
            .findFirst()
            .orElse(ExitStatus.FAILURE);
      }
      default -> {
        environment.printMessage(
            subject
                + " is "
                + job.getString("state")
                + " and has no result"
                + (JobText.hasInterimResult(job)
                    ? "; 'job result --interim' prints its whole levels"
                    : ""));
        yield ExitStatus.FAILURE;
      }
    };
  }

  /** Says so if a known fault of an earlier release may have affected the job's result. */
  public synchronized void reportResultWarning(JsonObject job) {
    if (job.hasValue("result_warning")) {
      printMessage("Job " + job.getString("id") + ": " + job.getString("result_warning"));
    }
  }

  /** Says that the printed result was an interim one, and returns the exit status for it. */
  public synchronized int reportInterimResult(JsonObject job) {
    reportResultWarning(job);
    printMessage(
        "Interim result of a %s job; levels fully checked: at least %s"
            .formatted(
                job.getString("state"),
                JobText.formatLevels(job.getList("interim_levels").size() - 1)));
    return ExitStatus.PARTIAL;
  }

  /** Prints {@code text} on a line of its own. */
  public synchronized void printMessage(String text) {
    eraseLine();
    environment.printMessage(text);
  }

  @Override
  public synchronized void close() {
    eraseLine();
  }

  /** Drops whole trailing parts, because a truncated number would be misread. */
  private static String truncateLine(String text) {
    if (text.length() <= MAX_LINE_LENGTH) {
      return text;
    }
    int separatorIndex = text.lastIndexOf(", ", MAX_LINE_LENGTH);
    return text.substring(0, separatorIndex < 0 ? MAX_LINE_LENGTH : separatorIndex);
  }

  /** {@code pivotCount} is 0 until the search begins. */
  @GuardedBy("this")
  private void printDueHint(long pivotCount) {
    if (pendingHint != null
        && pivotCount > 0
        && System.nanoTime() - pendingHint.startNanos() >= pendingHint.delayNanos()) {
      printMessage(pendingHint.text());
      pendingHint = null;
    }
  }

  @GuardedBy("this")
  private void showUnreachableShards(List<String> shardIds) {
    if (!shardIds.equals(reportedShards)) {
      reportedShards = shardIds;
      printMessage(
          shardIds.isEmpty()
              ? "Resumed: every shard is reachable"
              : "Held: no reachable copy of " + JobText.formatShards(shardIds));
    }
  }

  public synchronized void eraseLine() {
    if (lineVisible) {
      lineVisible = false;
      environment.standardError().print(ERASE_LINE);
      environment.standardError().flush();
    }
  }

  /** Prints how a table was read from a database, unless it was just printed. */
  public synchronized void reportDatabase(@Nullable JsonObject source) {
    if (source != null && !source.equals(reportedDatabase)) {
      reportedDatabase = source;
      printMessage(DatabaseJson.describeSource(source, MAX_PRINTED_POSITION_COUNT));
    }
  }
}
