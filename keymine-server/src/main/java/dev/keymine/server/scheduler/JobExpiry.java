package dev.keymine.server.scheduler;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.PartialReason;
import dev.keymine.api.result.RuleReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.StoredResult;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayOutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Ends jobs whose timeout has passed without a result from a driver. */
public final class JobExpiry {
  private static final int MAX_CONCURRENT_COUNT = 8;

  private static final System.Logger LOGGER = System.getLogger(JobExpiry.class.getName());

  private final ClusterState state;
  private final TermLog log;
  private final Set<String> expiringJobIds = ConcurrentHashMap.newKeySet();

  public JobExpiry(ClusterState state, TermLog log) {
    this.state = state;
    this.log = log;
  }

  /** Tries once, in the background. The scheduler repeats the call until the job is final. */
  public void startExpiry(JobRecord job, List<String> unreachableShards) {
    if (expiringJobIds.size() >= MAX_CONCURRENT_COUNT || !expiringJobIds.add(job.getId())) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        endJob(job, unreachableShards);
        LOGGER.log(Level.INFO, "job=" + job.getId() + ": timeout passed without a driver");
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.STALE_EPOCH) {
          LOGGER.log(Level.WARNING, "job=" + job.getId() + ": cannot end: " + e.getMessage());
          LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        }
      } finally {
        expiringJobIds.remove(job.getId());
      }
    });
  }

  private void endJob(JobRecord job, List<String> unreachableShards) {
    try {
      commitPartialResult(job, unreachableShards);
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.DISK_FULL && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      log.submitCommand(
          new Command.FailJob(
              job.getDriverId(),
              e.getCode().name().toLowerCase(Locale.ROOT),
              String.valueOf(e.getMessage()),
              System.currentTimeMillis()));
    }
  }

  private void commitPartialResult(JobRecord job, List<String> unreachableShards) {
    StoredResult interim = job.result();
    if (interim != null) {

      log.commitResult(
          job.getDriverId(), interim.withReason(PartialReason.TIMEOUT, unreachableShards));
      return;
    }
    JobOptions options = job.submission().options();
    if (options.task() != null && options.task().maxError() == null) {
      log.submitCommand(
          new Command.FailJob(
              job.getDriverId(),
              "limit_exceeded",
              "The timeout passed before all rows were checked"
                  + (unreachableShards.isEmpty()
                      ? ""
                      : "; " + unreachableShards.size() + " shards are unreachable"),
              System.currentTimeMillis()));
      return;
    }
    Snapshot snapshot = state.getSnapshot(job.submission().snapshotName()).snapshot();
    JobStatistics statistics = JobViews.createEmptyStatistics(snapshot.countRows());
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    ResultSummary summary =
        options.task() == null
            ? ResultSummary.writeResult(
                new JobOutcome(
                    PartialReason.TIMEOUT,
                    unreachableShards,
                    createEmptyResult(snapshot, options),
                    statistics),
                content)
            : ResultSummary.writeReport(
                    new RuleOutcome(
                        PartialReason.TIMEOUT,
                        RuleReport.Approximate.createEmpty(snapshot, options),
                        statistics),
                    content)
                .withReason(PartialReason.TIMEOUT, unreachableShards);
    log.commitResult(job.getDriverId(), summary, Version.CURRENT, content::writeTo);
  }

  private static ProfileResult createEmptyResult(Snapshot snapshot, JobOptions options) {
    return new ProfileResult(
        snapshot.schema().columns().stream()
            .map(column -> new ColumnStatistics(column.name(), 0, 0))
            .toList(),
        snapshot.countRows(),
        options.selectColumns(snapshot.schema()),
        options.keysOnly(),
        options.nullsDistinct(),
        new int[0],
        List.<int[]>of(new int[0]),
        List.of(),
        -1,
        List.of());
  }
}
