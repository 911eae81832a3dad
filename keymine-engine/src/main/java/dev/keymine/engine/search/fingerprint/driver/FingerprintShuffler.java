package dev.keymine.engine.search.fingerprint.driver;

import dev.keymine.common.BackgroundTask;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.fingerprint.driver.FingerprintWave.PartitionRange;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.engine.shuffle.driver.PendingWave;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs fingerprint checks in waves that fit the workers' memory. Several waves are in flight, so
 * that one sorts while another waits for the network, and a fault repeats only those.
 */
public final class FingerprintShuffler {
  /** A prefix has this many bits more than its records need, so 1 in 16 to 32 repeats by chance. */
  private static final int PREFIX_MARGIN_BITS = 4;

  /** A sender sorts a partition of this many words in the second-level CPU cache. */
  private static final double PARTITION_WORD_COUNT = 1 << 14;

  private static final int PARTITIONS_PER_REDUCER = 8;

  /** A reducer fetches this many prefixes from a sender for the cost of the message itself. */
  private static final double MIN_SLICE_RECORD_COUNT = 1 << 14;

  /** A reducer compares this many records in a fraction of a second. */
  private static final double MAX_REDUCER_RECORD_COUNT = 1 << 21;

  private static final int PILOT_DIVISOR = 32;

  private static final int MAX_UNPILOTED_WORD_COUNT = 3;

  /** Senders drop nearly all repeats of this many distinct keys before they buffer them. */
  private static final double MERGED_KEY_COUNT = 2048;

  /** Estimates from the sample are too low for skewed values, by up to this factor. */
  private static final double ESTIMATE_MARGIN = 8;

  /** With this many sampled rows that repeat a key, frequent conflicts would have been seen. */
  private static final int MIN_SAMPLED_REPEAT_COUNT = 4096;

  /**
   * Checks share a wave up to this memory of a worker, which it fills in a fraction of a second.
   */
  private static final double MAX_SHARED_WAVE_BYTES = 128 << 20;

  private static final int MAX_PARTS_PER_WAVE = 64;

  /** Each wave waits twice for its slowest worker, so more of them than of stages run at once. */
  private static final double WAVES_PER_CONCURRENT_SHUFFLE = 1.5;

  /**
   * The keys of one check on the driver, as a multiple of {@code maxConflictCount}: senders and
   * reducers each report about four times that, and the check keeps it once.
   */
  private static final int CONFLICT_COPY_COUNT = 9;

  private final ClusterSession session;
  private final Shuffler shuffler;

  public FingerprintShuffler(ClusterSession session, Shuffler shuffler) {
    this.session = session;
    this.shuffler = shuffler;
  }

  /**
   * Plans the check that rows with equal {@code key} agree on {@code rhsColumnIndexes} or, if there
   * are none, that no two rows have equal keys.
   *
   * @param doubtful whether many conflicts are likely. A large check then tries a few partitions
   *     first, as one with long records always does.
   */
  public FingerprintCheck createCheck(
      ShuffleKey key, int[] rhsColumnIndexes, KeyEstimate estimate, boolean doubtful) {
    int[] codeBits = session.table.getCodeBits(rhsColumnIndexes);
    double keyCount =
        Math.min(
            Math.min((double) session.rowCount, Math.pow(2, key.bits())),
            ESTIMATE_MARGIN * estimate.distinctCount());
    // Rare values are not in the sample.
    double rareKeyCount = (double) session.rowCount / (estimate.sampleRowCount() + 1);
    double senderRowCount = (double) session.placement.getMaxRowCount();
    double senderKeyCount = Math.min(senderRowCount, keyCount);
    double bufferedCount =
        keyCount <= ESTIMATE_MARGIN * MERGED_KEY_COUNT
            ? Math.max(senderKeyCount, senderRowCount / 8)
            : senderRowCount;
    RecordLayout layout = RecordLayout.create(key.bits(), rhsColumnIndexes, codeBits);
    int senderCount = session.placement.getSplitsByWorker().size();
    double memoryBytes =
        bufferedCount * layout.getWordCount() * Long.BYTES
            + (senderCount == 1 ? 0 : senderKeyCount * layout.getByteCount());
    double recordCount = Math.min((double) session.rowCount, senderKeyCount * senderCount);
    int reducerCount =
        shuffler.chooseReducerCount(recordCount, 4 * recordCount * layout.getByteCount());
    if (session.options.reducerCount() == 0) {
      double sufficientCount =
          Math.max(
              recordCount / senderCount / MIN_SLICE_RECORD_COUNT,
              recordCount
                  / Math.min(MAX_REDUCER_RECORD_COUNT, getCapacityBytes() / layout.getByteCount()));
      reducerCount = (int) Math.min(reducerCount, Math.ceil(sufficientCount + 0.01));
    }
    boolean needsPilot =
        (doubtful || layout.getWordCount() > MAX_UNPILOTED_WORD_COUNT)
            && recordCount * Long.BYTES >= (double) session.config.minPilotBytes()
            && estimate.repeatedRowCount() < MIN_SAMPLED_REPEAT_COUNT;
    double partitionCount =
        Math.max(
            Math.max(
                bufferedCount * layout.getWordCount() / PARTITION_WORD_COUNT,
                // A wave may have to shrink.
                16 * memoryBytes / getCapacityBytes()),
            Math.max(
                senderCount == 1 || reducerCount == 1 ? 1 : PARTITIONS_PER_REDUCER * reducerCount,
                needsPilot ? PILOT_DIVISOR : 1));
    int partitionBits = Math.min(countBits(partitionCount), FingerprintPlan.MAX_PARTITION_BITS);
    FingerprintPlan plan =
        FingerprintPlan.create(
            key,
            rhsColumnIndexes,
            codeBits,
            session.options.nullsDistinct(),
            partitionBits,
            countBits(Math.max(keyCount + rareKeyCount, partitionCount))
                + PREFIX_MARGIN_BITS
                - partitionBits);
    return new FingerprintCheck(
        plan,
        reducerCount,
        memoryBytes,
        needsPilot && plan.getPartitionCount() >= PILOT_DIVISOR,
        session.config.maxConflictCount());
  }

  /**
   * Returns the most checks whose conflicting keys fit the driver's memory. A caller with more
   * checks must drop each batch before it runs the next.
   */
  public int getMaxBatchSize() {
    // A reported conflict has two rows, so all copies of the keys are fewer than 2 * rowCount.
    double keyCount =
        Math.min(
            (double) CONFLICT_COPY_COUNT * session.config.maxConflictCount(),
            2.0 * session.rowCount);
    double batchBytes = (double) MemoryBudget.of(session.engineConfig).getBytes(Use.CONFLICT_BATCH);
    return (int) Math.max(1, batchBytes / (Long.BYTES * (keyCount + 1)));
  }

  /**
   * Runs {@code checks} until each has finished or overflowed.
   *
   * @param onVerified is given each check without a conflict at once, on the caller's thread
   */
  public void runChecks(List<FingerprintCheck> checks, Consumer<FingerprintCheck> onVerified) {
    List<PartitionRange> pilots = new ArrayList<>();
    List<PartitionRange> remainders = new ArrayList<>();
    for (FingerprintCheck check : checks) {
      PartitionRange whole = new PartitionRange(check, check.plan);
      int partitionCount = check.plan.getPartitionCount();
      int pilotCount = check.needsPilot ? partitionCount / PILOT_DIVISOR : 0;
      if (pilotCount > 0) {
        pilots.add(whole.selectPartitions(0, pilotCount));
      }
      remainders.add(whole.selectPartitions(pilotCount, partitionCount));
    }
    session.statistics.addCount("pilot_checks", pilots.size());
    runRanges(pilots, onVerified);
    runRanges(remainders, onVerified);
  }

  private void runRanges(List<PartitionRange> ranges, Consumer<FingerprintCheck> onVerified) {
    if (!ranges.isEmpty()) {
      shuffler.runWaves(
          ranges,
          remainder -> remainder.stream().allMatch(range -> range.check().hasOverflowed()),
          (remainder, capacityBytes) ->
              startWave(remainder, capacityBytes * RecordLayout.MEMORY_FACTOR, onVerified),
          (int) (WAVES_PER_CONCURRENT_SHUFFLE * shuffler.countConcurrentShuffles()));
      shuffler.saveProgress();
    }
  }

  /**
   * Takes the leading ranges that fit one wave. A range above {@code memoryBytes} is split evenly.
   */
  private PendingWave<List<PartitionRange>> startWave(
      List<PartitionRange> ranges, double memoryBytes, Consumer<FingerprintCheck> onVerified) {
    Deque<PartitionRange> remainder = new ArrayDeque<>(ranges);
    remainder.removeIf(range -> range.check().hasOverflowed());
    PartitionRange first = remainder.removeFirst();
    int partitionCount = first.plan().getPartitionCount();
    int waveCount =
        (int) Math.clamp(Math.ceil(first.getMemoryBytes() / memoryBytes), 1, partitionCount);
    if (waveCount > 1) {
      int end = first.plan().startPartition() + partitionCount / waveCount;
      remainder.addFirst(first.selectPartitions(end, first.plan().endPartition()));
      first = first.selectPartitions(first.plan().startPartition(), end);
    }
    List<PartitionRange> taken = new ArrayList<>(List.of(first));
    double takenBytes = first.getMemoryBytes();
    while (waveCount == 1
        && !remainder.isEmpty()
        && taken.size() < MAX_PARTS_PER_WAVE
        && takenBytes + remainder.getFirst().getMemoryBytes()
            <= Math.min(memoryBytes, MAX_SHARED_WAVE_BYTES)) {
      taken.add(remainder.removeFirst());
      takenBytes += taken.getLast().getMemoryBytes();
    }
    FingerprintWave wave = new FingerprintWave(session, shuffler, taken);
    BackgroundTask<FingerprintWave> task = new BackgroundTask<>(wave::checkRanges);
    return new PendingWave<>(
        List.copyOf(remainder),
        takenBytes / RecordLayout.MEMORY_FACTOR,
        () -> task.awaitResult().commitOutcomes(onVerified),
        task::close);
  }

  private double getCapacityBytes() {
    return shuffler.getWaveCapacityBytes() * RecordLayout.MEMORY_FACTOR;
  }

  /** Returns the smallest exponent at which a power of two reaches {@code count}. */
  private static int countBits(double count) {
    return Long.SIZE - Long.numberOfLeadingZeros((long) Math.ceil(Math.max(1, count)) - 1);
  }
}
