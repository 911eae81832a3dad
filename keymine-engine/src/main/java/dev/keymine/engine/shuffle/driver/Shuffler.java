package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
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
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs shuffles as waves that fit the reducers' memory. The next wave is sent while one is reduced,
 * and a fault repeats only those two.
 */
public final class Shuffler {
  /** The share of a worker's memory pool that one wave of one job may reserve. */
  private static final double WAVE_MEMORY_SHARE = 0.25;

  /** The same for the concurrent shuffles of all lanes together. */
  private static final double LANES_MEMORY_SHARE = 0.6;

  private static final int MIN_LANE_COUNT = 3;
  private static final int MAX_LANE_COUNT = 8;

  /** One region of a table that fits a single worker keeps about this many threads busy. */
  private static final int THREADS_PER_LANE = 4;

  /** A wave that gives no reducer more than this share of its capacity is small. */
  private static final double SMALL_WAVE_SHARE = 0.25;

  /** The smallest memory pool that has room for the rounds of extra lanes. */
  private static final long MIN_EXTRA_LANE_MEMORY_BYTES = 1L << 30;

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

  private final ClusterSession session;
  private final ExchangeClient exchanges;
  private final Runnable saveProgress;
  private final ReducerSpeeds speeds;

  /** From 1 for a lane, and 0 otherwise. */
  private final int laneIndex;

  private final int laneCount;

  /** Lanes send their large waves in turn. Otherwise all would send together, and then reduce. */
  private final Semaphore sendPermit;

  private final Semaphore largeWavePermits;

  /** By worker, the bytes of the encoding and the estimated bytes of all waves so far. */
  private final Map<String, Double> assignedBytes;

  private @Nullable Wave prefetched;
  private volatile boolean reducesLocally;

  /** {@code saveProgress} runs before each wave. */
  public Shuffler(ClusterSession session, Runnable saveProgress) {
    this.saveProgress = saveProgress;
    this.session = session;
    exchanges = new ExchangeClient(session);
    speeds = new ReducerSpeeds();
    assignedBytes = new ConcurrentHashMap<>();
    sendPermit = new Semaphore(1, true);
    largeWavePermits = new Semaphore(1);
    laneIndex = 0;
    laneCount = 0;
  }

  private Shuffler(Shuffler parent, int laneIndex, int laneCount, Semaphore largeWavePermits) {
    session = parent.session;
    exchanges = parent.exchanges;
    speeds = parent.speeds;
    assignedBytes = parent.assignedBytes;
    sendPermit = parent.sendPermit;
    this.largeWavePermits = largeWavePermits;
    saveProgress = () -> {};
    this.laneIndex = laneIndex;
    this.laneCount = laneCount;
  }

  /**
   * Returns shufflers that share the memory of this one, each for a thread of its own. A lane has
   * one wave at a time, and saves no progress.
   */
  public List<Shuffler> createLanes() {
    return createLanes(MIN_LANE_COUNT);
  }

  /**
   * The same, with extra lanes if memory allows. No more lanes than before have a large wave at
   * once, and the others hide the latency of small ones.
   */
  public List<Shuffler> createExtraLanes() {
    return createLanes(
        session.workers.getMinMemoryBytes() >= MIN_EXTRA_LANE_MEMORY_BYTES
            ? 2 * MIN_LANE_COUNT
            : MIN_LANE_COUNT);
  }

  /** Returns how many lanes, this one included, may have a large wave at once. */
  public int getLargeWaveCount() {
    return canOverlapWaves() ? laneCount : 1;
  }

  private List<Shuffler> createLanes(int minCount) {
    int threadCount =
        session.workers.listReducerIds().size() > 1 ? 0 : session.workers.getMaxThreadCount();
    int count = Math.clamp(threadCount / THREADS_PER_LANE, MIN_LANE_COUNT, MAX_LANE_COUNT);
    Semaphore permits = new Semaphore(count, true);
    return IntStream.rangeClosed(1, canOverlapWaves() ? Math.max(count, minCount) : 1)
        .mapToObj(index -> new Shuffler(this, index, count, permits))
        .toList();
  }

  public int getLaneIndex() {
    return laneIndex;
  }

  /** Returns the most record bytes that a reducer holds at once. */
  public double getWaveCapacityBytes() {
    return Math.min((double) session.config.maxWaveBytes(), getMemoryCapacityBytes());
  }

  public double getMemoryCapacityBytes() {
    double share =
        !canOverlapWaves()
            ? SEQUENTIAL_WAVE_MEMORY_SHARE
            : laneIndex > 0 ? LANES_MEMORY_SHARE / laneCount : WAVE_MEMORY_SHARE;
    return Math.min(
        MAX_CAPACITY_BYTES,
        session.workers.getMinMemoryBytes() * share / RecordLayout.MEMORY_FACTOR);
  }

  /**
   * Sends the codes of a small table to the driver's worker, which then replaces the shard holders
   * as the sender. Otherwise each shuffle would cost many more messages than its rows need.
   */
  public void retainSmallTable(int[] columnIndexes) {
    RecordLayout layout =
        RecordLayout.create(0, columnIndexes, session.table.getCodeBits(columnIndexes));
    double tableBytes = session.rowCount * layout.getPlannedBytes();
    String ownId = session.context.config().workerId();
    if (session.options.reducerCount() > 0
        || tableBytes > Math.min(MAX_RETAINED_BYTES, getWaveCapacityBytes() / 4)
        || session.table.holders.getShardIndexesByWorker().keySet().equals(Set.of(ownId))) {
      return;
    }
    StreamPlan stream =
        new StreamPlan(
            new ShuffleKey(new int[0], new int[0], 0, 0), layout, List.of(), false, null);
    reducesLocally = true;
    shuffleRows(
        new ShufflePlan(List.of(stream), new double[] {tableBytes}, 1),
        wave -> {
          wave.callAllReducers(part ->
              new RetainRows(
                  session.tag,
                  session.table.getEncoding().id(),
                  part.getInput(0),
                  part.getRecordCount(0)));
          session.table.holders.assignRetainedRows(wave.getPart(0).getWorkerId());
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
                    Math.sqrt(streamRowCount / BLOCK_ROW_COUNT),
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
    session.statistics.countShuffle();
    double[] capacityBytes = {getWaveCapacityBytes()};
    ShufflePlan remainder = plan;
    try {
      for (int waveIndex = 0; !remainder.isEmpty(); waveIndex++) {
        session.statistics.addCount("later_waves", Math.min(waveIndex, 1));
        saveProgress.run();
        ShufflePlan current = remainder;
        remainder =
            session.table.retryAttempt(() ->
                takesTurns(current)
                    ? callWithWaveMemory(() -> runWave(current, capacityBytes, reduce))
                    : runWave(current, capacityBytes, reduce));
      }
    } finally {
      discardPrefetch();
    }
  }

  /** Runs {@code task}, which may use the memory of one large wave and must not shuffle. */
  public <T> T callWithWaveMemory(Supplier<T> task) {
    return Futures.callWithPermits(largeWavePermits, 1, task);
  }

  /** Returns whether this is a lane, and the first wave of {@code plan} is large. */
  private boolean takesTurns(ShufflePlan plan) {
    double reducerBytes =
        Math.max(
            plan.sumBytes() / plan.reducerCount(),
            Arrays.stream(plan.bucketBytes()).max().orElse(0));
    return laneIndex > 0 && reducerBytes > SMALL_WAVE_SHARE * getWaveCapacityBytes();
  }

  private void discardPrefetch() {
    if (prefetched != null) {
      session.statistics.addCount("discarded_waves", 1);
      prefetched.close();
      prefetched = null;
    }
  }

  /** Saves a checkpoint if one is due. */
  public void saveProgress() {
    saveProgress.run();
  }

  /** Returns the workers from which {@code count} reducers are chosen. Thread-safe. */
  public List<String> listReducerPool(int count) {
    List<String> ids = new ArrayList<>(session.workers.listReducerIds());
    Collections.rotate(ids, -Math.max(0, ids.indexOf(session.context.config().workerId())));
    if (reducesLocally) {
      return List.of(ids.getFirst());
    }
    if (session.rowCount <= MAX_SMALL_ROW_COUNT) {
      ids.subList(Math.min(ids.size(), Math.max(count, SMALL_REDUCER_POOL_SIZE)), ids.size())
          .clear();
    }
    return ids;
  }

  /** Reduces the first wave of {@code plan}, and returns the remaining buckets. */
  private ShufflePlan runWave(ShufflePlan plan, double[] capacityBytes, Consumer<Wave> reduce) {
    Wave wave =
        takesTurns(plan) ? sendInTurn(plan, capacityBytes[0]) : takeWave(plan, capacityBytes[0]);
    try (wave) {
      ShufflePlan remainder = wave.getRemainder();

      // After a lack of memory, the waves are both smaller and sequential.
      if (laneIndex == 0
          && !remainder.isEmpty()
          && canOverlapWaves()
          && capacityBytes[0] >= getWaveCapacityBytes()) {
        prefetched = startWave(remainder, capacityBytes[0]);
      }
      reduceWave(wave, reduce);
      return remainder;
    } catch (RuntimeException | Error e) {
      discardPrefetch();
      if (KeymineException.from(e).getCode() == ErrorCode.MEMORY_EXHAUSTED) {
        capacityBytes[0] =
            Math.max(getWaveCapacityBytes() / 64, wave.getAssignment().getReservedBytes(0) / 2.0);
      }
      throw e;
    }
  }

  public boolean canOverlapWaves() {
    return session.workers.getMinMemoryBytes() >= MIN_OVERLAP_MEMORY_BYTES;
  }

  private void reduceWave(Wave wave, Consumer<Wave> reduce) {
    long startNanos = System.nanoTime();
    int streamCount =
        session.statistics.measureTime("send_microseconds", wave::awaitReceipts).size();
    long residentNanos = System.nanoTime();
    reduce.accept(wave);
    reducesLocally &= System.nanoTime() - residentNanos < MAX_LOCAL_REDUCE_NANOS;
    List<ReducerSpeeds.Measurement> measurements = wave.listMeasurements();
    speeds.updateSpeeds(measurements);
    session.log.logDetail(() -> {
      LongSummaryStatistics reducerMillis =
          measurements.stream()
              .mapToLong(part -> part.elapsedNanos() / 1_000_000)
              .summaryStatistics();
      return "wave lane=%d send_ms=%d streams=%d records=%d reducers=%d wait_ms=%d reduce_ms=%d reducer_mean_ms=%.0f reducer_max_ms=%d"
          .formatted(
              laneIndex,
              wave.getSendMillis(),
              streamCount,
              measurements.stream().mapToLong(ReducerSpeeds.Measurement::recordCount).sum(),
              measurements.size(),
              (residentNanos - startNanos) / 1_000_000,
              (System.nanoTime() - residentNanos) / 1_000_000,
              reducerMillis.getAverage(),
              reducerMillis.getMax());
    });
  }

  /** Returns a wave that has arrived or failed. */
  private Wave sendInTurn(ShufflePlan plan, double capacityBytes) {

    return Futures.callWithPermits(
        sendPermit,
        1,
        () -> {
          Wave wave = startWave(plan, capacityBytes);
          wave.awaitSenders();
          return wave;
        });
  }

  private Wave takeWave(ShufflePlan plan, double capacityBytes) {
    Wave wave = prefetched;
    if (wave == null || !wave.startsPlan(plan)) {
      discardPrefetch();
      return startWave(plan, capacityBytes);
    }
    session.statistics.addCount("prefetched_waves", 1);
    prefetched = null;
    return wave;
  }

  private Wave startWave(ShufflePlan plan, double capacityBytes) {
    List<String> reducerIds = chooseReducers(plan.reducerCount());
    double[] shares = new double[reducerIds.size()];
    Arrays.setAll(shares, i -> speeds.getShare(reducerIds.get(i)));
    WaveAssignment assignment =
        WaveAssignment.create(plan.bucketBytes(), reducerIds, shares, capacityBytes);
    for (int i = 0; i < shares.length; i++) {
      assignedBytes.put(
          reducerIds.get(i), getAssignedBytes(reducerIds.get(i)) + assignment.reducerBytes()[i]);
    }
    return new Wave(session, exchanges, plan, assignment, laneIndex);
  }

  private double getAssignedBytes(String workerId) {
    return assignedBytes.computeIfAbsent(
        workerId, id -> (double) session.statistics.getReceivedBytes(id));
  }

  /**
   * Returns the workers that have received the least, so that large buckets take turns among them.
   */
  private List<String> chooseReducers(int count) {
    List<String> ids = new ArrayList<>(listReducerPool(count));
    // Other lanes change both while this one sorts.
    Map<String, Double> bytesById = new HashMap<>();
    Set<String> slowIds = new HashSet<>();
    for (String id : ids) {
      bytesById.put(id, getAssignedBytes(id));
      if (speeds.getShare(id) < 1) {
        slowIds.add(id);
      }
    }
    ids.sort(
        Comparator.<String, Boolean>comparing(slowIds::contains)
            .thenComparing(id -> bytesById.getOrDefault(id, 0.0)));
    return List.copyOf(ids.subList(0, Math.min(count, ids.size())));
  }
}
