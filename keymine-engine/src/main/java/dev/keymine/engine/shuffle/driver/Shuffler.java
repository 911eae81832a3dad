package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.SendQueue;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs shuffles as waves that fit the reducers' memory. The next wave is sent while one is reduced,
 * and a fault repeats only those two.
 */
public final class Shuffler {
  /** The share of a worker's memory pool that one wave of one job may reserve. */
  private static final double WAVE_MEMORY_SHARE = 0.25;

  /** The same for the concurrent shuffles of all slots together. */
  private static final double SLOTS_MEMORY_SHARE = 0.6;

  private static final int MIN_SLOT_COUNT = 3;
  private static final int MAX_SLOT_COUNT = 8;

  /** One region of a table that fits a single worker keeps about this many threads busy. */
  private static final int THREADS_PER_SLOT = 4;

  /** A wave that gives no reducer more than this share of its capacity is small. */
  private static final double SMALL_WAVE_SHARE = 0.25;

  /** The smallest memory pool that has room for the rounds of extra slots. */
  private static final long MIN_EXTRA_SLOT_MEMORY_BYTES = 1L << 30;

  private static final double SEQUENTIAL_WAVE_MEMORY_SHARE = 0.4;

  /**
   * The smallest memory pool in which two waves overlap. A smaller one cannot hold the senders'
   * buffers of both.
   */
  private static final long MIN_OVERLAP_MEMORY_BYTES = 32 << 20;

  /** The most record bytes of one wave on one reducer, so that its largest group fits one array. */
  private static final double MAX_CAPACITY_BYTES = 4e9;

  private static final int BUCKETS_PER_REDUCER = 32;
  private static final int MAX_BUCKET_COUNT = 1 << 16;

  /**
   * The target row count of a block from one sender to one reducer. A shuffle of n rows has {@code
   * sqrt(n / BLOCK_ROW_COUNT)} reducers or more.
   */
  private static final double BLOCK_ROW_COUNT = 8192;

  /**
   * A table of at most {@link #MAX_SMALL_ROW_COUNT} rows rotates among this many reducers, since
   * each further one costs every sender a handshake.
   */
  private static final int SMALL_REDUCER_POOL_SIZE = 8;

  private static final long MAX_SMALL_ROW_COUNT = 1 << 18;

  private static final double MAX_RETAINED_BYTES = 12 << 20;

  /** A retained table goes to further reducers once a wave has taken this long to reduce. */
  private static final long MAX_LOCAL_REDUCE_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * The reducers double after a wave that took them this long, and twice as long as its sending.
   */
  private static final long MAX_REDUCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The work of searching a region in a group grows with about this power of its size. */
  private static final double REGION_WORK_EXPONENT = 1.35;

  /** A slower worker is a reducer only if the others are too few. */
  private static final double MIN_PREFERRED_SPEED = 0.7;

  private final ClusterSession session;
  private final Runnable saveProgress;
  public final ReducerSpeeds speeds;

  /** From 1 for a slot, and 0 otherwise. */
  private final int slotIndex;

  private final int slotCount;

  private final ReducerLoads loads;
  private final double workExponent;

  /** By worker, the bytes of the encoding and the estimated bytes of all waves so far. */
  private final Map<String, Double> assignedBytes;

  /** Shared by all slots. */
  private final AtomicInteger minReducerCount;

  private volatile boolean reducesLocally;

  /** {@code saveProgress} runs before each wave. */
  public Shuffler(ClusterSession session, Runnable saveProgress) {
    this.saveProgress = saveProgress;
    this.session = session;
    speeds = new ReducerSpeeds();
    assignedBytes = new ConcurrentHashMap<>();
    minReducerCount = new AtomicInteger(1);
    // The scheduler alone limits the waves outside slots.
    loads = new ReducerLoads(1, Double.POSITIVE_INFINITY);
    workExponent = 1;
    slotIndex = 0;
    slotCount = 0;
  }

  private Shuffler(
      Shuffler parent, int slotIndex, int slotCount, ReducerLoads loads, double workExponent) {
    session = parent.session;
    speeds = parent.speeds;
    assignedBytes = parent.assignedBytes;
    minReducerCount = parent.minReducerCount;
    this.loads = loads;
    this.workExponent = workExponent;
    saveProgress = () -> {};
    this.slotIndex = slotIndex;
    this.slotCount = slotCount;
  }

  /**
   * Returns shufflers that share the memory of this one, each for a thread of its own. Such a
   * <em>slot</em> has one wave at a time, and saves no progress.
   */
  public List<Shuffler> createSlots() {
    return createSlots(MIN_SLOT_COUNT, /* exponent= */ 1);
  }

  /**
   * The same, with extra slots if memory allows. They hide the latency of small waves, and use the
   * reducers that have finished their part of a large one.
   */
  public List<Shuffler> createExtraSlots() {
    return createSlots(countExtraSlots(), /* exponent= */ 1);
  }

  /** The same, for reducers that search regions, whose work grows faster than a group's rows. */
  public List<Shuffler> createRegionSlots() {
    return createSlots(countExtraSlots(), REGION_WORK_EXPONENT);
  }

  private int countExtraSlots() {
    return session.workers.getMinMemoryBudget().totalBytes() >= MIN_EXTRA_SLOT_MEMORY_BYTES
        ? 2 * MIN_SLOT_COUNT
        : MIN_SLOT_COUNT;
  }

  private List<Shuffler> createSlots(int minCount, double exponent) {
    int threadCount =
        session.workers.listReducerIds().size() > 1 ? 0 : session.workers.getMaxThreadCount();
    int count = Math.clamp(threadCount / THREADS_PER_SLOT, MIN_SLOT_COUNT, MAX_SLOT_COUNT);
    ReducerLoads slotLoads =
        new ReducerLoads(count, computeCapacityBytes(SLOTS_MEMORY_SHARE / count));
    return IntStream.rangeClosed(1, canOverlapWaves() ? Math.max(count, minCount) : 1)
        .mapToObj(index -> new Shuffler(this, index, count, slotLoads, exponent))
        .toList();
  }

  /** Returns the most record bytes that a reducer holds at once. */
  public double getWaveCapacityBytes() {
    return Math.min((double) session.config.maxWaveBytes(), getMemoryCapacityBytes());
  }

  public double getMemoryCapacityBytes() {
    double share =
        !canOverlapWaves()
            ? SEQUENTIAL_WAVE_MEMORY_SHARE
            : slotIndex > 0 ? SLOTS_MEMORY_SHARE / slotCount : WAVE_MEMORY_SHARE;
    return computeCapacityBytes(share);
  }

  private double computeCapacityBytes(double share) {
    return Math.min(
        MAX_CAPACITY_BYTES,
        session.workers.getMinMemoryBudget().totalBytes() * share / RecordLayout.MEMORY_FACTOR);
  }

  /**
   * Sends the codes of a small table to the driver's worker, which then replaces the shard holders
   * as the sender. Otherwise each shuffle would cost many more messages than its rows need.
   */
  public void retainSmallTable(int[] columnIndexes) {
    RecordLayout layout =
        RecordLayout.create(0, columnIndexes, session.table.getCodeBits(columnIndexes));
    double tableBytes = session.rowCount * layout.getPlannedBytes();
    String ownId = session.driverId;
    if (session.options.reducerCount() > 0
        || tableBytes > Math.min(MAX_RETAINED_BYTES, getWaveCapacityBytes() / 4)
        || session.placement.getSplitsByWorker().keySet().equals(Set.of(ownId))) {
      return;
    }
    StreamPlan stream =
        new StreamPlan(
            new ShuffleKey(new int[0], new int[0], 0, 0), layout, List.of(), false, null);
    reducesLocally = true;
    shuffleRows(
        new ShufflePlan(List.of(stream), new double[] {tableBytes}, 1),
        wave -> {
          wave.callAllReducers(reducer ->
              new RetainRows(
                  session.tag,
                  session.table.getDataId(),
                  reducer.getInput(0),
                  reducer.getRecordCount(0)));
          session.placement.assignRetainedRows(wave.getReducerInput(0).getWorkerId());
        });
    session.statistics.addCount("retained_tables", 1);
  }

  public int chooseReducerCount(double rowCount, double totalBytes) {
    if (reducesLocally) {
      return 1;
    }
    // Each stream has its own blocks, so more streams do not fill them.
    double streamRowCount = Math.min(rowCount, (double) session.rowCount);
    double count =
        session.options.reducerCount() > 0
            ? session.options.reducerCount()
            : Math.ceil(
                Math.max(
                    Math.max(minReducerCount.get(), Math.sqrt(streamRowCount / BLOCK_ROW_COUNT)),
                    totalBytes / getWaveCapacityBytes() / 8));
    return (int) Math.clamp(count, 1, session.workers.listReducerIds().size());
  }

  /**
   * Returns enough buckets to balance the reducers of every wave, also of smaller waves on a retry.
   */
  public int chooseBucketCount(double totalBytes, int reducerCount) {
    double slotCount = Math.max(reducerCount, totalBytes / getWaveCapacityBytes());
    return (int) Math.min(MAX_BUCKET_COUNT, (slotCount + 1) * BUCKETS_PER_REDUCER);
  }

  /**
   * Passes each wave of {@code plan} to {@code reduce}. If that throws, it is called again with the
   * same rows, possibly in several waves.
   */
  public void shuffleRows(ShufflePlan plan, Consumer<Wave> reduce) {
    runWaves(
        plan,
        ShufflePlan::isEmpty,
        (remainder, capacityBytes) -> startWave(remainder, capacityBytes, reduce),
        slotIndex == 0 ? 2 : 1);
  }

  /** Runs one shuffle of any kind, with at most {@code maxOpenCount} waves at once. */
  public <P> void runWaves(
      P plan, Predicate<P> isFinished, PendingWave.Starter<P> starter, int maxOpenCount) {
    session.statistics.countShuffle();
    new WaveScheduler<>(
            session, plan, starter, getWaveCapacityBytes(), canOverlapWaves() ? maxOpenCount : 1)
        .runWaves(isFinished, saveProgress);
  }

  /** Returns whether the first wave of {@code plan} is large. */
  private boolean isLarge(ShufflePlan plan) {
    double reducerBytes =
        Math.max(
            plan.sumBytes() / plan.reducerCount(),
            Arrays.stream(plan.bucketBytes()).max().orElse(0));
    return reducerBytes > SMALL_WAVE_SHARE * getWaveCapacityBytes();
  }

  /** Saves a checkpoint if one is due. */
  public void saveProgress() {
    saveProgress.run();
  }

  /** Returns the workers from which {@code count} reducers are chosen. Thread-safe. */
  private List<String> listReducerPool(int count) {
    List<String> ids = new ArrayList<>(session.workers.listReducerIds());
    Collections.rotate(ids, -Math.max(0, ids.indexOf(session.driverId)));
    if (reducesLocally) {
      return List.of(ids.getFirst());
    }
    if (session.rowCount <= MAX_SMALL_ROW_COUNT) {
      ids.subList(Math.min(ids.size(), Math.max(count, SMALL_REDUCER_POOL_SIZE)), ids.size())
          .clear();
    }
    return ids;
  }

  public boolean canOverlapWaves() {
    return session.workers.getMinMemoryBudget().totalBytes() >= MIN_OVERLAP_MEMORY_BYTES;
  }

  private void reduceWave(Wave wave, Consumer<Wave> reduce) {
    long startNanos = System.nanoTime();
    int streamCount =
        session.statistics.measureTime("send_microseconds", wave::awaitReceipts).size();
    long residentNanos = System.nanoTime();
    reduce.accept(wave);
    reducesLocally &= System.nanoTime() - residentNanos < MAX_LOCAL_REDUCE_NANOS;
    if (wave.summarizeReducerMillis().getAverage() * 1e6
        > Math.max(MAX_REDUCE_NANOS, 2 * (residentNanos - startNanos))) {
      minReducerCount.accumulateAndGet(2 * wave.getReducerCount(), Math::max);
    }
    if (wave.getReducerCount() > 1
        && System.nanoTime() - startNanos >= ReducerSpeeds.MIN_MEASURED_NANOS) {
      speeds.updateSpeeds(wave.measureReducers());
    }
    session.log.logDetail(() -> {
      LongSummaryStatistics reducerMillis = wave.summarizeReducerMillis();
      return "wave slot=%d send_ms=%d streams=%d records=%d reducers=%d wait_ms=%d reduce_ms=%d reducer_mean_ms=%.0f reducer_max_ms=%d"
          .formatted(
              slotIndex,
              wave.getSendMillis(),
              streamCount,
              IntStream.range(0, wave.getReducerCount()).mapToLong(wave::countRecords).sum(),
              wave.getReducerCount(),
              (residentNanos - startNanos) / 1_000_000,
              (System.nanoTime() - residentNanos) / 1_000_000,
              reducerMillis.getAverage(),
              reducerMillis.getMax());
    });
  }

  private PendingWave<ShufflePlan> startWave(
      ShufflePlan plan, double capacityBytes, Consumer<Wave> reduce) {
    Wave wave =
        Futures.callWithPermits(loads.admissionPermit, 1, () -> admitWave(plan, capacityBytes));
    return new PendingWave<>(
        wave.getRemainder(), wave.getMaxBytes(), () -> reduceWave(wave, reduce), wave::close);
  }

  private Wave admitWave(ShufflePlan plan, double capacityBytes) {
    int count = plan.reducerCount();
    double reducerBytes = plan.sumBytes() / count;
    Set<String> availableIds =
        loads.awaitAvailableWorkers(
            listReducerPool(count), count, reducerBytes / Math.ceil(reducerBytes / capacityBytes));
    List<String> reducerIds = new ArrayList<>(chooseReducers(count, availableIds));
    if (!Collections.disjoint(reducerIds, availableIds)) {
      reducerIds.retainAll(availableIds);
    }
    WaveAssignment assignment =
        WaveAssignment.create(
            plan.bucketBytes(),
            workExponent,
            new WaveAssignment.Reducers(
                reducerIds, speeds.computeShares(reducerIds), loads.estimateBacklogs(reducerIds)),
            capacityBytes);
    for (int i = 0; i < reducerIds.size(); i++) {
      addAssignedBytes(reducerIds.get(i), assignment.reducerBytes()[i]);
    }
    SendQueue.Ticket ticket =
        isLarge(plan) ? session.stages.sendQueue.enqueueStage() : SendQueue.Ticket.UNQUEUED;
    return new Wave(session, plan, assignment, ticket, slotIndex, loads);
  }

  /** Records that a wave will send about {@code bytes} to {@code workerId}. */
  public void addAssignedBytes(String workerId, double bytes) {
    assignedBytes.put(workerId, getAssignedBytes(workerId) + bytes);
  }

  private double getAssignedBytes(String workerId) {
    return assignedBytes.computeIfAbsent(
        workerId, id -> (double) session.statistics.getReceivedBytes(id));
  }

  /**
   * Returns the workers that have received the least, so that large buckets take turns among them.
   * {@code preferredIds} precede the others, and slow workers come last.
   */
  public List<String> chooseReducers(int count, Set<String> preferredIds) {
    List<String> ids = new ArrayList<>(listReducerPool(count));
    // Other slots change both while this one sorts.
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
    return List.copyOf(ids.subList(0, Math.min(count, ids.size())));
  }
}
