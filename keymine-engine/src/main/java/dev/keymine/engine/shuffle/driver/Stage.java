package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ActivityTrace;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.DiskAdmission;
import dev.keymine.engine.driver.JobLeases;
import dev.keymine.engine.shuffle.protocol.OutputScope;
import dev.keymine.engine.shuffle.protocol.ReleaseLease;
import dev.keymine.kernel.record.RecordLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shuffle. The holders pack their records once, and reducers then pull the tasks that they are
 * given. After a fault, only the lost outputs are packed again, and only unfinished tasks repeated.
 * For one thread.
 */
public final class Stage implements AutoCloseable {
  /** A holder frees the files of released outputs in the background. */
  private static final Duration FULL_DISK_DELAY = Duration.ofMillis(500);

  /** The failures of the smallest wave that end the job. */
  private static final int MAX_FULL_DISK_COUNT = 3;

  final ClusterSession session;
  final Shuffler shuffler;
  final ReducerPool pool;
  final TaskSizing sizing;
  private final ShufflePlan plan;
  private final TaskSizing.Ranges ranges;
  private final @Nullable RecordLayout rowLayout;

  /** Set before the first pass. */
  Supplier<StagePriority> priority = () -> StagePriority.NORMAL;

  /** Whether a task is processed by one attempt at a time. Set before the first pass. */
  boolean isExclusive;

  /** The share of the holders' memory that this stage was admitted with, until it is released. */
  private double admittedShare;

  private volatile JobLeases.@Nullable Lease lease;

  /** Held as long as {@link #lease}. */
  private DiskAdmission.@Nullable Permit diskPermit;

  /** That of {@link #diskPermit}. */
  private OutputScope scope = OutputScope.DEFAULT;

  /** The tasks of the plan's design. They outlast the outputs, since finished ones stay so. */
  private @Nullable List<int[]> designedTasks;

  /**
   * Waits until the holders have room for the outputs. {@code rowLayout} is as in {@code PackRows}.
   */
  Stage(
      ClusterSession session,
      Shuffler shuffler,
      ReducerPool pool,
      TaskSizing sizing,
      @Nullable RecordLayout rowLayout) {
    this.session = session;
    this.shuffler = shuffler;
    this.pool = pool;
    this.sizing = sizing;
    this.rowLayout = rowLayout;
    plan = sizing.plan();
    ranges = sizing.groupBuckets();
    double storedShare =
        rowLayout == null
            ? 1
            : Integer.BYTES / plan.streams().getFirst().layout().getPlannedBytes();
    double holderBytes =
        storedShare
            * plan.sumBytes()
            * session.placement.getMaxRowCount()
            / Math.max(1, session.rowCount);
    double share = holderBytes / session.workers.getMinMemoryBudget().getBytes(Use.STAGE_OUTPUTS);
    ActivityTrace.traceAction("admit_stage", () -> pool.admitStage(share, shuffler.isUrgent));
    admittedShare = share;
  }

  public int getReducerCount() {
    return plan.reducerCount();
  }

  /**
   * Passes all records to {@code process}, as tasks. It may be called again, for another pass.
   *
   * @param process runs on many threads, and may run several times for a task, also at once
   * @param commit gets one result of each task, on the caller's thread. If it throws a failure that
   *     is retried, the task is processed again.
   */
  public <R> void runTasks(Function<LoadedTask, R> process, Consumer<R> commit) {
    runPass(process, commit, /* isLast= */ false);
  }

  /** The outputs of the last pass can be released while its last tasks still run. */
  <R> void runPass(Function<LoadedTask, R> process, Consumer<R> commit, boolean isLast) {
    if (ranges.count() == 0) {
      return;
    }
    StagePass<R> pass = new StagePass<>(this, process, commit, isLast);
    try {
      // Each attempt ends with one step, so that only consecutive failures can fail the job.
      while (!session.attempts.retryAttempt(pass::advancePass)) {
        Futures.throwIfInterrupted();
      }
    } finally {
      pass.stopPass();
    }
  }

  /**
   * Throws {@code DISK_FULL} only if not even the smallest wave fits.
   *
   * @param planWave returns the next tasks, within a share of the stage's bytes
   */
  StageOutputs packOutputs(DoubleFunction<List<TaskQueue.Task>> planWave) {
    int fullDiskCount = 0;
    for (boolean isRetry = false; ; isRetry = true) {
      DiskAdmission.Permit permit = diskPermit;
      if (permit == null) {
        permit = session.disks.acquirePermit(plan.sumBytes(), isRetry || shuffler.isUrgent);
        diskPermit = permit;
        scope =
            new OutputScope(
                permit.isSole, permit.share == 1 ? null : markRanges(planWave.apply(permit.share)));
        if (permit.share < 1) {
          session.statistics.addCount("disk_waves", 1);
        }
      }
      try {
        return packUnderLease();
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.DISK_FULL) {
          throw e;
        }
        // The next stage's request then releases these outputs, even if the notice is late.
        closeLease();
        diskPermit = null;
        if (!session.disks.recordFullDisk(permit) && ++fullDiskCount == MAX_FULL_DISK_COUNT) {
          throw e;
        }
        session.statistics.addCount("full_disk_retries", 1);
        session.log.logMessage(
            "retries with %s: %s"
                .formatted(permit.isSole ? "smaller waves" : "fewer open stages", e.getMessage()));
        Futures.sleep(FULL_DISK_DELAY.multipliedBy(fullDiskCount));
      }
    }
  }

  private boolean[] markRanges(List<TaskQueue.Task> tasks) {
    boolean[] isRead = new boolean[ranges.count()];
    for (TaskQueue.Task task : tasks) {
      int[] bounds = StageOutputs.getBounds(designedTasks, task.start(), task.end());
      for (int i = 0; i < bounds.length; i += 2) {
        Arrays.fill(isRead, bounds[i], bounds[i + 1], true);
      }
    }
    return isRead;
  }

  private StageOutputs packUnderLease() {
    JobLeases.Lease current =
        lease != null ? lease : session.leases.openLease(id -> new ReleaseLease(session.tag, id));
    lease = current;
    StageOutputs outputs =
        session.statistics.measureTime(
            "pack_microseconds",
            () -> StageOutputs.packOutputs(session, plan, ranges, rowLayout, scope, current));
    if (plan.design() != null && designedTasks == null) {
      designedTasks = plan.design().designTasks(outputs.computeRangeBytes());
    }
    outputs.designedTasks = designedTasks;
    return outputs;
  }

  /** Returns whether holders may have outputs. Thread-safe. */
  boolean isOpen() {
    return lease != null;
  }

  /** Returns whether this stage still counts against the holders' memory. */
  boolean isAdmitted() {
    return admittedShare > 0;
  }

  /** Releases the outputs. */
  @Override
  public void close() {
    endWave();
    pool.releaseStage(admittedShare);
    admittedShare = 0;
  }

  /** Releases the outputs, but not the stage's share of the holders' memory. */
  void endWave() {
    closeLease();
    if (diskPermit != null) {
      session.disks.releasePermit(diskPermit);
      diskPermit = null;
    }
  }

  private void closeLease() {
    JobLeases.Lease current = lease;
    if (current != null) {
      current.close();
      lease = null;
    }
  }
}
