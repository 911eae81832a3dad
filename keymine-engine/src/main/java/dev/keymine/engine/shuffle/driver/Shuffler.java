package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sizes and runs the shuffles of one job, several of which may run at once. Thread-safe. */
public final class Shuffler {
  /** The share of a worker's memory pool that one task or wave is planned to reserve at most. */
  private static final double MEMORY_SHARE = 0.25;

  private static final double SEQUENTIAL_MEMORY_SHARE = 0.4;

  /** The smallest memory pool that has the buffers of several shuffles or waves. */
  private static final long MIN_OVERLAP_MEMORY_BYTES = 32 << 20;

  /** The smallest memory pool that has the agree sets of twice as many shuffles. */
  private static final long MIN_LARGE_MEMORY_BYTES = 1L << 30;

  private static final int MIN_CONCURRENT_COUNT = 3;
  private static final int MAX_CONCURRENT_COUNT = 8;

  /** One region of a table that fits a single worker keeps about this many threads busy. */
  private static final int THREADS_PER_SHUFFLE = 4;

  /** A task then takes about a second. */
  private static final double TASK_BYTES_PER_THREAD = 12 << 20;

  /** A task is larger if its slices would be smaller than this, before they are compressed. */
  private static final double SLICE_BYTES = 512 << 10;

  /** The most record bytes of one task, so that its largest group fits one array. */
  private static final double MAX_CAPACITY_BYTES = 4e9;

  /** A copy of the rows pays for a shuffle with this share of their bits, and of their number. */
  private static final double MIN_COPIED_SHARE = 0.25;

  private static final int BUCKETS_PER_TASK = 32;
  private static final int MAX_BUCKET_COUNT = 1 << 16;

  /**
   * The target row count of a block from one sender to one reducer. A shuffle of n rows has {@code
   * sqrt(n / BLOCK_ROW_COUNT)} reducers or more.
   */
  private static final double BLOCK_ROW_COUNT = 8192;

  /** With this many workers, the cover needs about half of the cores of the driver's worker. */
  private static final int MIN_WORKER_COUNT_FOR_FREE_DRIVER = 24;

  /** A search gets a reducer for each this many seconds that it would take on one. */
  private static final double SECONDS_PER_REDUCER = 2;

  /**
   * The reducers double after a shuffle that took each this long, and twice as long as loading its
   * tasks.
   */
  private static final long MAX_REDUCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A slower worker is a reducer only if the others are too few. */
  private static final double MIN_PREFERRED_SPEED = 0.7;

  private final ClusterSession session;
  private final Runnable saveProgress;
  public final ReducerSpeeds speeds;
  private final ReducerPool pool;

  /** Whether its stages precede those of the job's other shufflers. */
  final boolean isUrgent;

  /** By worker, the bytes of the encoding and the estimated bytes of all shuffles so far. */
  private final Map<String, Double> assignedBytes;

  private final AtomicInteger minReducerCount = new AtomicInteger(1);
  private volatile @Nullable TableGatherer gatherer;
  private volatile @Nullable RecordLayout rowLayout;
  private volatile boolean hasRowCopies;

  /** {@code saveProgress} runs before each wave of {@link #runWaves}. */
  public Shuffler(ClusterSession session, Runnable saveProgress) {
    this.saveProgress = saveProgress;
    this.session = session;
    speeds = new ReducerSpeeds();
    pool = new ReducerPool();
    assignedBytes = new ConcurrentHashMap<>();
    isUrgent = false;
  }

  private Shuffler(Shuffler parent) {
    // Its stages search a fork of the state, which no checkpoint has.
    saveProgress = () -> {};
    session = parent.session;
    speeds = parent.speeds;
    pool = parent.pool;
    assignedBytes = parent.assignedBytes;
    isUrgent = true;
    minReducerCount.set(parent.minReducerCount.get());
    rowLayout = parent.rowLayout;
    // The parent's pivots copy the rows anyway.
    hasRowCopies = true;
  }

  /** Returns a shuffler on the same workers for serial steps that run beside the pivots. */
  public Shuffler createUrgentShuffler() {
    return new Shuffler(this);
  }

  /**
   * Returns how many shuffles should run at once. They hide each other's latency, and the later
   * ones use the workers that the earlier ones leave idle.
   */
  public int countConcurrentShuffles() {
    if (!canOverlapWaves()) {
      return 1;
    }
    int threadCount =
        session.workers.listReducerIds().size() > 1 ? 0 : session.workers.getMaxThreadCount();
    boolean hasLargePools =
        session.workers.getMinMemoryBudget().totalBytes() >= MIN_LARGE_MEMORY_BYTES;
    return Math.clamp(
        threadCount / THREADS_PER_SHUFFLE,
        (hasLargePools ? 2 : 1) * MIN_CONCURRENT_COUNT,
        MAX_CONCURRENT_COUNT);
  }

  /** Returns the most record bytes that a reducer is planned to hold at once. */
  public double getWaveCapacityBytes() {
    return Math.min((double) session.config.maxWaveBytes(), getMemoryCapacityBytes());
  }

  /** Returns the record bytes of the largest task that every worker can hold. */
  public double getMemoryCapacityBytes() {
    return computeCapacityBytes(canOverlapWaves() ? MEMORY_SHARE : SEQUENTIAL_MEMORY_SHARE);
  }

  /** As {@link #getMemoryCapacityBytes}, for a task beside which a worker gets no other. */
  public double getSingleTaskCapacityBytes() {
    return computeCapacityBytes(SEQUENTIAL_MEMORY_SHARE);
  }

  private double computeCapacityBytes(double share) {
    return Math.min(
        MAX_CAPACITY_BYTES,
        session.workers.getMinMemoryBudget().totalBytes() * share / RecordLayout.MEMORY_FACTOR);
  }

  /**
   * Makes the job gather {@code columnIndexes} on few workers whenever it has located its splits,
   * if the table is small.
   */
  public void enableGathering(int[] columnIndexes) {
    if (session.options.reducerCount() == 0) {
      gatherer = new TableGatherer(session, columnIndexes);
      session.table.setExtension(gatherer::gatherTable);
    }
  }

  /**
   * Gives the following shuffles enough workers for a search that would take one worker {@code
   * workerSeconds}.
   */
  public void planWorkers(DoubleSupplier workerSeconds) {
    int workerCount = session.workers.listReducerIds().size();
    TableGatherer table = gatherer;
    if (table != null && chooseReducerCount((double) session.rowCount, 0) < workerCount) {
      int count =
          (int) Math.clamp(workerSeconds.getAsDouble() / SECONDS_PER_REDUCER, 1, workerCount);
      minReducerCount.accumulateAndGet(count, Math::max);
      session.attempts.retryAttempt(() -> {
        table.prepareReducers(count);
        return table;
      });
    }
  }

  public int chooseReducerCount(double rowCount, double totalBytes) {
    // Each stream has its own blocks, so more streams do not fill them.
    double streamRowCount = Math.min(rowCount, (double) session.rowCount);
    double sizeCount =
        Math.min(
            Math.sqrt(streamRowCount / BLOCK_ROW_COUNT),
            session.placement.isGathered()
                ? session.placement.getSplitsByWorker().size()
                : Double.POSITIVE_INFINITY);
    double count =
        session.options.reducerCount() > 0
            ? session.options.reducerCount()
            : Math.ceil(
                Math.max(
                    Math.max(minReducerCount.get(), sizeCount),
                    totalBytes / getWaveCapacityBytes() / 8));
    return (int) Math.clamp(count, 1, session.workers.listReducerIds().size());
  }

  /** Returns enough buckets for tasks of equal size, also for smaller ones after a refusal. */
  public int chooseBucketCount(double totalBytes, int reducerCount) {
    double taskCount = Math.max(reducerCount, totalBytes / computeMaxTaskBytes());
    return (int) Math.min(MAX_BUCKET_COUNT, (taskCount + 1) * BUCKETS_PER_TASK);
  }

  /** Runs one pass over the tasks of {@code plan}; see {@link Stage#runTasks}. */
  public <R> void shuffleRows(
      ShufflePlan plan, Function<LoadedTask, R> process, Consumer<R> commit) {
    shuffleRows(plan, () -> StagePriority.NORMAL, process, commit);
  }

  /** As the other overload. {@code priority} is read under a lock, and must not block. */
  public <R> void shuffleRows(
      ShufflePlan plan,
      Supplier<StagePriority> priority,
      Function<LoadedTask, R> process,
      Consumer<R> commit) {
    try (Stage stage = openStage(plan)) {
      stage.priority = priority;
      stage.runPass(process, commit, /* isLast= */ true);
    }
  }

  /** Sends each task of {@code plan} one request, and returns the replies. */
  public <R> List<R> reduceRows(ShufflePlan plan, Function<LoadedTask, Request<R>> createRequest) {
    List<R> replies = new ArrayList<>();
    shuffleRows(
        plan,
        task -> session.client.call(task.workerId(), createRequest.apply(task)),
        replies::add);
    return replies;
  }

  /**
   * Passes the only bucket of {@code plan} to {@code reduce}. That is called again only after it
   * has thrown, which it does when it is interrupted because its reducer is slow.
   */
  public void shuffleToOneReducer(ShufflePlan plan, Consumer<LoadedTask> reduce) {
    if (plan.bucketBytes().length != 1) {
      throw new IllegalArgumentException(
          "Expected one bucket, but got " + plan.bucketBytes().length);
    }
    try (Stage stage = openStage(plan)) {
      stage.isExclusive = true;
      stage.runPass(
          task -> {
            reduce.accept(task);
            return task;
          },
          _ -> {},
          /* isLast= */ true);
    }
  }

  /**
   * Announces many shuffles whose records are projections of {@code layout}, so that the holders
   * keep their rows in it.
   */
  public void keepRows(RecordLayout layout) {
    rowLayout = layout;
  }

  /** Returns a stage for several passes, which the caller must close. */
  public Stage openStage(ShufflePlan plan) {
    session.statistics.countShuffle();
    return new Stage(
        session,
        this,
        pool,
        new TaskSizing(plan, session.placement.getSplitsByWorker().size(), computeMaxTaskBytes()),
        chooseRowLayout(plan));
  }

  /** Runs one narrow shuffle, with at most {@code maxOpenCount} waves at once. */
  public <P> void runWaves(
      P plan, Predicate<P> isFinished, PendingWave.Starter<P> starter, int maxOpenCount) {
    session.statistics.countShuffle();
    new WaveScheduler<>(
            session, plan, starter, getWaveCapacityBytes(), canOverlapWaves() ? maxOpenCount : 1)
        .runWaves(isFinished, saveProgress);
  }

  /** Returns null if the holders are to pack the records of {@code plan} from their columns. */
  private @Nullable RecordLayout chooseRowLayout(ShufflePlan plan) {
    RecordLayout rows = rowLayout;
    RecordLayout records = plan.streams().getFirst().layout();
    if (rows == null
        || plan.bucketBytes().length == 1
        || Arrays.stream(records.columnIndexes()).anyMatch(column -> column < 0)
        || records.getByteCount() < MIN_COPIED_SHARE * rows.getByteCount()
        || (double) session.placement.getMaxRowCount() * (rows.getWordCount() + 1) * Long.BYTES
            > session.workers.getMinMemoryBudget().getBytes(Use.ROW_COPIES)) {
      return null;
    }
    hasRowCopies |=
        plan.sumBytes() >= MIN_COPIED_SHARE * session.rowCount * records.getPlannedBytes();
    return hasRowCopies ? rows : null;
  }

  /** Tasks are cut for the median worker, and a smaller one takes a part of a task. */
  private double computeMaxTaskBytes() {
    List<WorkerCapacity> workers = new ArrayList<>(session.workers.getMembers());
    workers.sort(Comparator.comparingLong(WorkerCapacity::memoryBytes));
    long memoryBytes =
        workers.isEmpty()
            ? session.engineConfig.memoryBytes()
            : workers.get(workers.size() / 2).memoryBytes();
    return Math.min(
        Math.min(
            (double) session.config.maxWaveBytes(), Reducer.computeMaxTaskBytes(memoryBytes) / 1.5),
        Math.max(
            TASK_BYTES_PER_THREAD * session.workers.getMaxThreadCount(),
            SLICE_BYTES * session.placement.getSplitsByWorker().size()));
  }

  /** Saves a checkpoint if one is due. */
  public void saveProgress() {
    saveProgress.run();
  }

  /** Returns the workers from which {@code count} reducers are chosen. Thread-safe. */
  private List<String> listReducerPool(int count, Set<String> holderIds) {
    List<String> ids = new ArrayList<>(session.links.listReaderIds(holderIds));
    Collections.rotate(ids, -Math.max(0, ids.indexOf(session.driverId)));
    if (session.placement.isGathered()) {
      // Each further worker would cost handshakes and plans.
      Set<String> senderIds = session.placement.getSplitsByWorker().keySet();
      ids.sort(Comparator.comparing(id -> !senderIds.contains(id)));
      return ids.subList(0, Math.min(ids.size(), Math.max(count, senderIds.size())));
    }
    if (ids.size() >= MIN_WORKER_COUNT_FOR_FREE_DRIVER) {
      ids.remove(session.driverId);
    }
    return ids;
  }

  private boolean canOverlapWaves() {
    return session.workers.getMinMemoryBudget().totalBytes() >= MIN_OVERLAP_MEMORY_BYTES;
  }

  /** Adapts the reducers of later shuffles to the summed times of one pass's tasks. */
  void recordPass(int reducerCount, long loadNanos, long processNanos) {
    if (processNanos > Math.max(reducerCount * MAX_REDUCE_NANOS, 2 * loadNanos)) {
      minReducerCount.accumulateAndGet(2 * reducerCount, Math::max);
    }
  }

  /**
   * Returns the workers of which a shuffle from {@code holderIds} may use {@code count}, the
   * preferred ones first.
   */
  List<WorkerCapacity> listReducers(int count, Set<String> holderIds) {
    Map<String, WorkerCapacity> workers = new HashMap<>();
    workers.put(
        session.driverId,
        new WorkerCapacity(
            session.driverId,
            session.engineConfig.threadCount(),
            session.engineConfig.memoryBytes()));
    session
        .workers
        .listReachableWorkers()
        .forEach(worker -> workers.put(worker.workerId(), worker));
    List<WorkerCapacity> reducers = new ArrayList<>();
    for (String id : rankReducers(count, holderIds, Set.of())) {
      if (workers.containsKey(id)) {
        reducers.add(workers.get(id));
      }
    }
    return reducers;
  }

  /** Records that a shuffle will send about {@code bytes} to {@code workerId}. */
  public void addAssignedBytes(String workerId, double bytes) {
    assignedBytes.put(workerId, getAssignedBytes(workerId) + bytes);
  }

  private double getAssignedBytes(String workerId) {
    return assignedBytes.computeIfAbsent(
        workerId, id -> (double) session.statistics.getReceivedBytes(id));
  }

  /**
   * Returns the workers that have received the least, so that large buckets take turns among them.
   * They can read from {@code holderIds}, which precede the others, and slow workers come last.
   */
  public List<String> chooseReducers(int count, Set<String> holderIds) {
    List<String> ids = rankReducers(count, holderIds, holderIds);
    return List.copyOf(ids.subList(0, Math.min(count, ids.size())));
  }

  private List<String> rankReducers(int count, Set<String> holderIds, Set<String> preferredIds) {
    List<String> ids = new ArrayList<>(listReducerPool(count, holderIds));
    // Other threads change both while this one sorts.
    Map<String, Double> bytesById = new HashMap<>();
    Set<String> slowIds = new HashSet<>();
    for (String id : ids) {
      bytesById.put(id, getAssignedBytes(id));
      if (speeds.getSpeed(id) < MIN_PREFERRED_SPEED) {
        slowIds.add(id);
      }
    }
    ids.sort(
        Comparator.<String, Boolean>comparing(slowIds::contains)
            .thenComparing(id -> !preferredIds.contains(id))
            .thenComparing(id -> bytesById.getOrDefault(id, 0.0)));
    return ids;
  }
}
