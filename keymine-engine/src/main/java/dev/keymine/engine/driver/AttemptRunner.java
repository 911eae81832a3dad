package dev.keymine.engine.driver;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.Backoff;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.cluster.SplitSource;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.storage.spi.Shard;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Retries the work of a driver. After each fault it locates the splits again, and holds the job
 * while a shard has no reachable copy. Thread-safe.
 */
public final class AttemptRunner {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(320));

  /** Only this many attempts of one call are logged, since a job may wait hours for a worker. */
  private static final int LOGGED_ATTEMPT_COUNT = 5;

  /**
   * Without this minimum, one failed attempt that ran longer than {@link SearchConfig#retryTimeout}
   * would leave the job a single retry.
   */
  private static final int MIN_FAILURE_COUNT = 8;

  private final JobContext job;
  private final WorkerRegistry workers;
  private final LinkProber links;
  private final SplitSource source;
  private final boolean waitsForShards;

  /** Held while the splits are located, which concurrent attempts share. */
  private final Semaphore locationPermit = new Semaphore(1);

  /** Whether no fault has occurred since the splits were located. */
  private volatile boolean located;

  /** The workers that were avoided when the splits were located. */
  private volatile Set<String> avoidedIds = Set.of();

  /** Whether the job is held for an absent worker, and not for a changed file. */
  private volatile boolean heldForWorkers;

  /** Whether the job is held for a file that an attempt reads, although its codes are intact. */
  private volatile boolean heldForReads;

  /** {@code waitsForShards} is {@link JobKind#waitsForShards}. */
  AttemptRunner(
      JobContext job,
      WorkerRegistry workers,
      LinkProber links,
      SplitSource source,
      boolean waitsForShards) {
    this.job = job;
    this.workers = workers;
    this.links = links;
    this.source = source;
    this.waitsForShards = waitsForShards;
  }

  /** Blocks until every split is on a live worker. This may read and encode the whole table. */
  public void awaitSplits() {
    retryAttempt(source::getDataId);
  }

  /**
   * Runs {@code attempt} until it succeeds.
   *
   * @throws EncodingReplacedException if the codes have changed; see {@link
   *     EncodedTable#runOnOneEncoding}
   */
  public <T> T retryAttempt(Supplier<T> attempt) {
    AtomicBoolean lacksFile = new AtomicBoolean();
    try {
      return runWithBackoff(
          () -> {
            Futures.runWithPermits(locationPermit, 1, this::locateSplits);
            try {
              return attempt.get();
            } catch (ShardsUnreachableException e) {
              lacksFile.set(job.options.readsRowValues());
              throw e;
            }
          },
          failure -> {
            holdJob(failure);
            if (lacksFile.get()) {
              heldForReads = !heldForWorkers;
            }
          },
          () -> {
            located = false;
            workers.pingUnresponsiveWorkers();
          });
    } finally {
      if (lacksFile.get()) {
        heldForReads = false;
        job.statistics.clearUnreachableShards();
      }
    }
  }

  /**
   * Returns whether the job is held while live workers cannot read any copy of {@code shard}.
   * Nobody can put back the file of an upload.
   */
  public boolean waitsForFile(Shard shard) {
    return waitsForShards
        && shard.locations().stream()
            .noneMatch(location -> location.path().startsWith(Upload.PATH_PREFIX));
  }

  /**
   * Returns whether the next attempt first moves splits from a newly avoided worker to replicas. In
   * a search, the {@link SegmentCopier} does that.
   */
  public boolean needsRelocation() {
    return job.options.readsRowValues() && !avoidedIds.containsAll(workers.getAvoidedIds());
  }

  /** As {@link #retryAttempt}, for an attempt that reads no shard, and so waits for none. */
  public void retryWithoutShards(Runnable attempt) {
    runWithBackoff(
        () -> {
          attempt.run();
          return attempt;
        },
        this::holdJob,
        () -> {});
  }

  /**
   * Runs {@code attempt} until it succeeds. {@code UNAVAILABLE} and {@code SHARD_UNAVAILABLE} are
   * retried without limit, because the worker may return, unless the shard is lost.
   *
   * @param holdJob is told of shards that have no reachable copy; it throws to end the retries
   * @param prepareRetry runs after each failure that is retried, before the backoff
   */
  private <T> T runWithBackoff(
      Supplier<T> attempt, Consumer<ShardsUnreachableException> holdJob, Runnable prepareRetry) {
    long failingNanos = 0;
    int failureCount = 0;
    for (int attemptIndex = 0; ; attemptIndex++) {
      long startNanos = job.config.nanoClock().getAsLong();
      boolean waitingForWorkers = true;
      try {
        return attempt.get();
      } catch (ShardsUnreachableException e) {
        holdJob.accept(e);
      } catch (KeymineException e) {
        waitingForWorkers =
            switch (FailureClassifier.classifyFailure(e.getFailure())) {
              case REASSIGN_WORK, READ_OTHER_REPLICA -> true;
              case RECOMPUTE_STATE, RETRY_WITH_LESS_MEMORY -> false;
              case RESTART_TASK, FAIL_JOB -> throw e;
            };
        if (failingNanos > job.config.retryTimeout().toNanos()
            && failureCount >= MIN_FAILURE_COUNT) {
          throw e;
        }
        job.statistics.addCount("retries", 1);
        if (attemptIndex < LOGGED_ATTEMPT_COUNT) {
          job.log.logMessage("retries after " + e.getCode() + ": " + e.getMessage());
        }
      }
      prepareRetry.run();
      BACKOFF.sleepBeforeRetry(attemptIndex);
      // The first attempt may have waited for other stages for minutes before anything failed.
      failingNanos =
          waitingForWorkers || failureCount == 0
              ? 0
              : failingNanos + job.config.nanoClock().getAsLong() - startNanos;
      failureCount = waitingForWorkers ? 0 : failureCount + 1;
    }
  }

  private void holdJob(ShardsUnreachableException failure) {
    if (!waitsForShards) {
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "No reachable copy of shards " + failure.getShardIds(),
          failure);
    }
    heldForWorkers =
        !coversAllShards(workers.getMembers()) || !coversAllShards(workers.listReachableWorkers());
    job.statistics.setUnreachableShards(
        failure.getShardIds(),
        !heldForWorkers && !failure.hasIsolatedWorker() && workers.listFailures().isEmpty(),
        failure.getHoldCauses());
  }

  private boolean coversAllShards(List<WorkerCapacity> candidates) {
    Set<String> workerIds = new HashSet<>(WorkerCapacity.listIds(candidates));
    return job.snapshot.shards().stream()
        .allMatch(shard ->
            shard.locations().stream()
                .anyMatch(location -> workerIds.contains(location.workerId())));
  }

  private void locateSplits() {
    source.checkUnchanged();
    if (located && !needsRelocation()) {
      return;
    }
    located = false;
    links.probeSuspects();
    avoidedIds = workers.refreshAvoidedIds();
    List<WorkerCapacity> members =
        workers.refreshMembers().stream()
            .map(worker ->
                avoidedIds.contains(worker.workerId()) ? worker.withDraining(true) : worker)
            .toList();
    // Encoding again can take minutes, and the leader would replace a driver that stays held.
    if (heldForWorkers && coversAllShards(members)) {
      heldForWorkers = false;
      job.statistics.clearUnreachableShards();
    }
    try {
      source.locateSplits(members);
    } catch (KeymineException e) {
      // The controller of an encoding names no failed worker, and its next inventory may reach
      // that.
      if (e.getCode() == ErrorCode.UNAVAILABLE && e.getFailure().peerId() != null) {
        links.pingWorkers();
      }
      throw e;
    }
    located = true;
    if (!heldForReads) {
      job.statistics.clearUnreachableShards();
    }
    source.checkUnchanged();
  }
}
