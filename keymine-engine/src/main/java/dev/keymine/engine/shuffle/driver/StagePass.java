package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobLeases;
import dev.keymine.engine.shuffle.protocol.ReleaseLease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the tasks of a {@link Stage}. Each attempt at a task has a thread of its own. The
 * stage's thread packs the outputs, commits the results, and hands failures to the job's retries.
 * The lock of the {@link ReducerPool} guards all fields.
 */
final class StagePass<R> {
  /** One task of a stage runs on a worker while the next one is loaded. */
  private static final int MAX_TASKS_PER_REDUCER = 2;

  /** A task is raced after this multiple of its expected time, plus {@code stragglerMargin}. */
  private static final int STRAGGLER_FACTOR = 3;

  /**
   * Of one attempt. Backups that keep failing must not end a job whose slow attempt would finish.
   */
  private static final int MAX_BACKUP_COUNT = 3;

  /** More consecutive refusals count as a failure, so that a hopeless job ends. */
  private static final int MAX_REFUSALS_PER_REDUCER = 8;

  /** The work for one group of rows grows with about this power of its size. */
  private static final double GROUP_WORK_EXPONENT = 1.35;

  private final Stage stage;
  private final ClusterSession session;
  private final ReducerPool pool;
  private final Function<LoadedTask, R> process;
  private final Consumer<R> commit;
  private final boolean isLast;
  private final ReducerChooser chooser;
  private final long startNanos = System.nanoTime();
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private final Map<Reducer, Integer> attemptCounts = new HashMap<>();
  private final Deque<Result<R>> results = new ArrayDeque<>();

  /** Null before the first packing, after a failure, and after an early release. */
  private @Nullable StageOutputs outputs;

  /** Those of the latest outputs. */
  private Set<String> holderIds = Set.of();

  private @Nullable TaskQueue queue;

  /** What the stage's thread must throw next. */
  private @Nullable Throwable failure;

  private boolean needsBackup;

  /** The refusals since the last result or retry. */
  private int refusalCount;

  private int finishedCount;
  private double finishedWork;
  private long loadNanos;
  private long processNanos;

  private record Result<R>(TaskQueue.Task task, R value) {}

  /** One execution of a task on one worker. */
  private static final class Attempt {
    final TaskQueue.Task task;
    final Reducer reducer;
    final String workerId;
    final StageOutputs outputs;
    final long startNanos = System.nanoTime();
    @Nullable Thread thread;

    /** The latest attempt that was started to race this one. */
    @Nullable Attempt backup;

    int backupCount;

    @Nullable SpeedComparison comparison;

    boolean isBackup;

    /** Whether the outcome no longer counts, since a rival has won or the pass has ended. */
    boolean cancelled;

    /** Whether it was interrupted in order to be repeated, which is no failure. */
    boolean abandoned;

    boolean raced;
    volatile long loadedNanos;
    volatile boolean loaded;
    volatile boolean needsOutputs = true;

    Attempt(TaskQueue.Task task, Reducer reducer, StageOutputs outputs) {
      this.task = task;
      this.reducer = reducer;
      workerId = reducer.capacity.workerId();
      this.outputs = outputs;
    }

    void cancelAttempt() {
      cancelled = true;
      Objects.requireNonNull(thread).interrupt();
    }
  }

  StagePass(Stage stage, Function<LoadedTask, R> process, Consumer<R> commit, boolean isLast) {
    this.stage = stage;
    this.process = process;
    this.commit = commit;
    this.isLast = isLast;
    session = stage.session;
    pool = stage.pool;
    int reducerCount = stage.sizing.plan().reducerCount();
    chooser =
        new ReducerChooser(
            pool, () -> stage.shuffler.listReducers(reducerCount, holderIds), reducerCount);
    pool.addPass(this);
  }

  /** Commits at most one result, or throws one failure. Returns whether all tasks are committed. */
  boolean advancePass() {
    while (true) {
      Result<R> result = awaitResult();
      if (result != null) {
        return commitResult(result);
      }
      if (!needsOutputs()) {
        return false;
      }
      StageOutputs packed = stage.packOutputs(this::planWave);
      synchronized (pool) {
        outputs = packed;
        holderIds = packed.getHolderIds();
        needsBackup = false;
        queue = queue == null ? new TaskQueue(stage.sizing, packed.computeRangeBytes()) : queue;
        chooser.invalidateCandidates();
      }
    }
  }

  private boolean needsOutputs() {
    synchronized (pool) {
      return outputs == null && (queue == null || queue.hasWaitingTasks() || needsBackup);
    }
  }

  /** The first wave has no task, and only counts the records, by which the tasks are cut. */
  private List<TaskQueue.Task> planWave(double share) {
    synchronized (pool) {
      List<TaskQueue.Task> tasks = new ArrayList<>();
      if (queue != null) {
        tasks.addAll(queue.planWave(share));
      }
      if (needsBackup) {
        attempts.forEach(attempt -> tasks.add(attempt.task));
      }
      return tasks;
    }
  }

  /** Returns whether the next task is outside of the wave that the outputs have. */
  private boolean needsNextWave() {
    TaskQueue.Task next = queue == null ? null : queue.peekTask();
    return outputs != null && next != null && !outputs.storesTask(next);
  }

  /** Interrupts the attempts, and waits for their threads. */
  void stopPass() {
    List<Attempt> running;
    synchronized (pool) {
      pool.removePass(this);
      running = List.copyOf(attempts);
      running.forEach(Attempt::cancelAttempt);
    }
    running.forEach(attempt -> Futures.joinUninterruptibly(Objects.requireNonNull(attempt.thread)));
    stage.shuffler.recordPass(chooser.countMembers(), loadNanos, processNanos);
    session.log.logDetail(() ->
        "stage id=%d route=%s streams=%d bytes=%.0f reducers=%d tasks=%d load_ms=%d process_ms=%d elapsed_ms=%d"
            .formatted(
                hashCode(),
                Arrays.toString(stage.sizing.plan().streams().getFirst().key().columnIndexes()),
                stage.sizing.plan().streams().size(),
                stage.sizing.plan().sumBytes(),
                chooser.countMembers(),
                finishedCount,
                loadNanos / 1_000_000,
                processNanos / 1_000_000,
                (System.nanoTime() - startNanos) / 1_000_000));
  }

  /**
   * Starts the waiting tasks that workers can take.
   *
   * @param heldReducers get no further task in this dispatch, so that they can take a large one
   *     when their others have ended
   */
  void startTasks(Set<Reducer> heldReducers) {
    TaskQueue tasks = queue;
    if (outputs != null && failure == null && hasWaitingTasks()) {
      // Each further task would keep a reducer's slot until its own timeout.
      failure = outputs.findHolderFailure();
      outputs = failure == null && !outputs.hasReplacedHolder() ? outputs : null;
    }
    while (tasks != null
        && outputs != null
        && failure == null
        && tasks.peekTask() != null
        && !needsNextWave()
        && !hasCommitBacklog()) {
      Reducer reducer = chooseReducer(tasks, heldReducers);
      if (reducer == null) {
        return;
      }
      TaskQueue.Task task = tasks.cutNextTask(reducer.getMaxTaskBytes());
      if (reducer.canHold(task.bytes())) {
        tasks.startTask(task);
        startAttempt(new Attempt(task, reducer, outputs));
      } else if (heldReducers.add(reducer) && task.bytes() > reducer.getMaxTaskBytes()) {
        return;
      }
    }
  }

  /** Returns a worker with a free slot, and if possible with the memory for the next task. */
  private @Nullable Reducer chooseReducer(TaskQueue tasks, Set<Reducer> heldReducers) {
    double minBytes = tasks.cutNextTask(0).bytes();
    Predicate<Reducer> isFree =
        reducer ->
            reducer.hasFreeSlot(isUrgent())
                && attemptCounts.getOrDefault(reducer, 0) < MAX_TASKS_PER_REDUCER
                && !heldReducers.contains(reducer);
    Predicate<Reducer> hasMemory =
        reducer -> reducer.canHold(tasks.cutNextTask(reducer.getMaxTaskBytes()).bytes());
    Reducer first = chooser.chooseReducer(minBytes, isFree);
    return first == null || hasMemory.test(first)
        ? first
        : Objects.requireNonNullElse(chooser.chooseReducer(minBytes, isFree.and(hasMemory)), first);
  }

  /** Results wait in the driver's memory. The window of a slow start limits them by itself. */
  private boolean hasCommitBacklog() {
    return !stage.sizing.startsSlowly()
        && results.size() > MAX_TASKS_PER_REDUCER * chooser.countMembers();
  }

  boolean isUrgent() {
    return stage.shuffler.isUrgent;
  }

  /** A large task is not deferred, since it would then end the job alone. */
  StagePriority getPriority() {
    StagePriority priority = isUrgent() ? StagePriority.NORMAL : stage.priority.get();
    return priority == StagePriority.DEFERRABLE && queue != null && queue.isNextTaskLarge()
        ? StagePriority.NORMAL
        : priority;
  }

  boolean hasWaitingTasks() {
    return queue != null && queue.hasWaitingTasks();
  }

  /** Returns whether this pass could not yet keep its reducers busy by itself. */
  boolean isWarmingUp() {
    return queue != null && queue.isWarmingUp(stage.getReducerCount());
  }

  /** Races overdue tasks on workers that have nothing else to do. */
  void startBackups() {
    if (queue == null || failure != null || needsBackup) {
      return;
    }
    // The tasks of a design are all large, so none is overdue before one has finished.
    if (finishedCount == 0 && stage.sizing.plan().design() != null) {
      return;
    }
    long nowNanos = System.nanoTime();
    double nanosPerWork = finishedWork == 0 ? 0 : (loadNanos + processNanos) / finishedWork;
    for (Attempt attempt : List.copyOf(attempts)) {
      double allowedNanos =
          STRAGGLER_FACTOR * nanosPerWork * estimateWork(attempt.task)
              + session.config.stragglerMargin().toNanos();
      if (attempt.cancelled
          || attempt.abandoned
          || attempts.contains(attempt.backup)
          || attempt.backupCount == MAX_BACKUP_COUNT
          || nowNanos - attempt.startNanos < allowedNanos) {
        continue;
      }
      Reducer reducer = chooser.chooseIdleReducer(attempt.task.bytes(), attempt.raced);
      if (reducer == null) {
        return;
      }
      // The only task has no expected time, and one that outlasts its backup may just be long.
      if ((attempt.raced || (attempt.loaded && queue.countTasks() == 1))
          && !hasSlowReducer(attempt, reducer)) {
        continue;
      }
      if (stage.isExclusive && attempt.loaded) {
        abandonAttempt(attempt);
        continue;
      }
      if (outputs == null) {
        needsBackup = true;
        return;
      }
      if (!outputs.storesTask(attempt.task)) {
        continue;
      }
      Attempt backup = new Attempt(attempt.task, reducer, outputs);
      backup.isBackup = true;
      backup.raced = true;
      attempt.raced = true;
      attempt.backup = backup;
      attempt.backupCount++;
      session.statistics.addCount("backups_started", 1);
      startAttempt(backup);
    }
  }

  /**
   * Starts to compare the reducer of {@code attempt} with {@code other}, unless it is being
   * compared.
   */
  private boolean hasSlowReducer(Attempt attempt, Reducer other) {
    if (attempt.comparison == null || attempt.comparison.hasFailed()) {
      attempt.comparison =
          new SpeedComparison(session, attempt.workerId, other.capacity.workerId());
    }
    boolean isSlow = attempt.comparison.hasFoundSlowWorker();
    if (isSlow) {
      attempt.reducer.recordSlowness(System.nanoTime());
    }
    return isSlow;
  }

  /** Returns the other attempts at the task of {@code attempt} whose outcome still counts. */
  private List<Attempt> listRivals(Attempt attempt) {
    return !attempt.raced
        ? List.of()
        : attempts.stream()
            .filter(other ->
                !other.equals(attempt) && !other.cancelled && other.task.equals(attempt.task))
            .toList();
  }

  /** In an exclusive stage, the first attempt that has the records is the only one to go on. */
  private void recordLoad(Attempt attempt, LoadedTask task) {
    attempt.loadedNanos = System.nanoTime();
    attempt.needsOutputs = task.partial();
    if (!stage.isExclusive) {
      attempt.loaded = true;
      return;
    }
    synchronized (pool) {
      if (attempt.cancelled) {
        throw new KeymineException(ErrorCode.CANCELLED, "Another attempt has loaded the task");
      }
      attempt.loaded = true;
      listRivals(attempt).forEach(Attempt::cancelAttempt);
    }
  }

  /** Returns null if the splits must be located, or the outputs packed, first. */
  private @Nullable Result<R> awaitResult() {
    synchronized (pool) {
      // The last commit, packing or failure may have freed tasks of this pass.
      pool.dispatchTasks();
      while (true) {
        Throwable pending = failure;
        failure = null;
        switch (pending) {
          case RuntimeException exception -> throw exception;
          case Error error -> throw error;
          case null, default -> {}
        }

        abandonReplacedHolders();
        if (attempts.isEmpty() && needsNextWave()) {
          outputs = null;
          stage.endWave();
        }
        if (needsOutputs() || session.attempts.needsRelocation()) {
          return null;
        }
        pool.dispatchTasksIfDue();
        if (!results.isEmpty()) {
          return results.removeFirst();
        }
        if (canReleaseOutputs()) {
          outputs = null;
          stage.close();
        }
        pool.awaitEvent();
      }
    }
  }

  /**
   * Attempts that read from such a holder keep their reducers' slots until they fail, or longer.
   */
  private void abandonReplacedHolders() {
    if (session.workers.getAvoidedIds().isEmpty()) {
      return;
    }
    outputs = outputs != null && outputs.hasReplacedHolder() ? null : outputs;
    for (Attempt attempt : attempts) {
      if (attempt.needsOutputs && !attempt.abandoned && attempt.outputs.hasReplacedHolder()) {
        abandonAttempt(attempt);
      }
    }
  }

  private void abandonAttempt(Attempt attempt) {
    attempt.abandoned = true;
    Objects.requireNonNull(attempt.thread).interrupt();
    session.statistics.addCount("abandoned_tasks", 1);
  }

  /** The last tasks may take long, and another stage needs the holders' memory. */
  private boolean canReleaseOutputs() {
    return isLast
        && outputs != null
        && pool.hasWaitingStages()
        && stage.isAdmitted()
        && !Objects.requireNonNull(queue).hasWaitingTasks()
        && attempts.stream().noneMatch(attempt -> attempt.needsOutputs);
  }

  private boolean commitResult(Result<R> result) {
    TaskQueue tasks = Objects.requireNonNull(queue);
    try {
      commit.accept(result.value);
    } catch (RuntimeException | Error e) {
      synchronized (pool) {
        tasks.returnTask(result.task);
      }
      throw e;
    }
    session.statistics.addCount("tasks", 1);
    synchronized (pool) {
      tasks.finishTask(result.task);
      return tasks.isFinished();
    }
  }

  private void startAttempt(Attempt attempt) {
    attempt.thread = Thread.ofVirtual().unstarted(() -> runAttempt(attempt));
    session.statistics.addCount("later_tasks", attemptCounts.containsKey(attempt.reducer) ? 1 : 0);
    attempts.add(attempt);
    attemptCounts.merge(attempt.reducer, 1, Integer::sum);
    attempt.reducer.addTask(attempt.task.bytes());
    chooser.addMember(attempt.reducer);
    stage.shuffler.addAssignedBytes(attempt.workerId, attempt.task.bytes());
    attempt.thread.start();
  }

  private void runAttempt(Attempt attempt) {
    Result<R> result = null;
    Throwable cause = null;
    try (JobLeases.Lease lease =
        session.leases.openLease(id -> new ReleaseLease(session.tag, id))) {
      LoadedTask task = attempt.outputs.loadTask(attempt.task, attempt.workerId, lease);
      recordLoad(attempt, task);
      result = new Result<>(attempt.task, process.apply(task));
    } catch (RuntimeException | Error e) {
      cause = e;
    }
    logAttempt(attempt, cause);
    synchronized (pool) {
      attempts.remove(attempt);
      if (attempt.comparison != null) {
        attempt.comparison.close();
      }
      attemptCounts.merge(attempt.reducer, -1, Integer::sum);
      attempt.reducer.removeTask(attempt.task.bytes());
      if (!attempt.cancelled && cause != null) {
        recordFailure(attempt, cause);
      } else if (!attempt.cancelled) {
        recordResult(attempt, Objects.requireNonNull(result));
      }
      pool.notifyAll();
      pool.dispatchTasks();
    }
  }

  private void logAttempt(Attempt attempt, @Nullable Throwable cause) {
    session.log.logDetail(() ->
        "task stage=%d worker=%s bytes=%.0f load_ms=%d elapsed_ms=%d%s"
            .formatted(
                hashCode(),
                attempt.workerId,
                attempt.task.bytes(),
                attempt.loaded ? (attempt.loadedNanos - attempt.startNanos) / 1_000_000 : -1,
                (System.nanoTime() - attempt.startNanos) / 1_000_000,
                cause == null ? "" : " failed: " + cause));
  }

  private void recordResult(Attempt attempt, Result<R> result) {
    listRivals(attempt).forEach(Attempt::cancelAttempt);
    if (attempt.isBackup) {
      session.statistics.addCount("backups_won", 1);
    }
    attempt.reducer.recordSuccess();
    refusalCount = 0;
    finishedCount++;
    finishedWork += estimateWork(attempt.task);
    loadNanos += attempt.loadedNanos - attempt.startNanos;
    processNanos += System.nanoTime() - attempt.loadedNanos;
    results.addLast(result);
  }

  private void recordFailure(Attempt attempt, Throwable cause) {
    if (listRivals(attempt).isEmpty()) {
      Objects.requireNonNull(queue).returnTask(attempt.task);
    }
    if (attempt.abandoned && KeymineException.from(cause).getCode() == ErrorCode.CANCELLED) {
      return;
    }
    if (!(cause instanceof KeymineException known) || !FailureClassifier.isRetried(known)) {
      failure = cause;
      return;
    }
    attempt.reducer.recordFailure(known.getCode(), attempt.startNanos, System.nanoTime());
    if (known.getCode() == ErrorCode.MEMORY_EXHAUSTED
        && !attempts.isEmpty()
        && ++refusalCount <= MAX_REFUSALS_PER_REDUCER * chooser.countMembers()) {
      // The other workers go on, and this one gets less for a while.
      session.statistics.addCount("refused_tasks", 1);
    } else if (failure == null && (attempt.outputs.equals(outputs) || !stage.isOpen())) {
      // A holder may be lost. The failures of its other readers then add nothing.
      outputs = null;
      refusalCount = 0;
      failure = known;
    }
  }

  private double estimateWork(TaskQueue.Task task) {
    double size = task.bytes() / Math.max(1, Objects.requireNonNull(queue).taskBytes);
    return size <= 1 ? Math.max(0.5, size) : Math.pow(size, GROUP_WORK_EXPONENT);
  }
}
