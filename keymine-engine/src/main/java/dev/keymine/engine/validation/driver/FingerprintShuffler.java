package dev.keymine.engine.validation.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.validation.driver.FingerprintWave.Part;
import dev.keymine.engine.validation.protocol.FingerprintPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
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
  private static final int MAX_CONCURRENT_WAVE_COUNT = 4;
  private static final int PERMITS_PER_FULL_WAVE = 64;

  private final ClusterSession session;
  private final Shuffler shuffler;
  private final ReducerRotation reducers;
  private final ReentrantLock lock = new ReentrantLock();

  @GuardedBy("lock")
  private final Set<Long> openWaveIds = new TreeSet<>();

  public FingerprintShuffler(ClusterSession session, Shuffler shuffler) {
    this.session = session;
    this.shuffler = shuffler;
    reducers = new ReducerRotation(session, shuffler);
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
    double senderRowCount = (double) session.table.holders.getMaxRowCount();
    double senderKeyCount = Math.min(senderRowCount, keyCount);
    double bufferedCount =
        keyCount <= ESTIMATE_MARGIN * MERGED_KEY_COUNT
            ? Math.max(senderKeyCount, senderRowCount / 8)
            : senderRowCount;
    RecordLayout layout = RecordLayout.create(key.bits(), rhsColumnIndexes, codeBits);
    int senderCount = session.table.holders.getShardIndexesByWorker().size();
    double memoryBytes =
        bufferedCount * layout.getWordCount() * Long.BYTES
            + (senderCount == 1 ? 0 : senderKeyCount * layout.getByteCount());
    double recordCount = Math.min((double) session.rowCount, senderKeyCount * senderCount);
    int reducerCount =
        shuffler.chooseReducerCount(recordCount, 4 * recordCount * layout.getByteCount());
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
   * Runs {@code checks} until each has finished or overflowed.
   *
   * @param onVerified is given each check without a conflict at once, by one thread at a time
   */
  public void runChecks(List<FingerprintCheck> checks, Consumer<FingerprintCheck> onVerified) {
    List<Part> pilots = new ArrayList<>();
    List<Part> remainders = new ArrayList<>();
    for (FingerprintCheck check : checks) {
      Part whole = new Part(check, check.plan);
      int partitionCount = check.plan.getPartitionCount();
      int pilotCount = check.needsPilot ? partitionCount / PILOT_DIVISOR : 0;
      if (pilotCount > 0) {
        pilots.add(whole.selectPartitions(0, pilotCount));
      }
      remainders.add(whole.selectPartitions(pilotCount, partitionCount));
    }
    runParts(pilots, onVerified);
    runParts(remainders, onVerified);
  }

  private void runParts(List<Part> parts, Consumer<FingerprintCheck> onVerified) {
    if (parts.isEmpty()) {
      return;
    }
    session.statistics.countShuffle();
    Schedule schedule = new Schedule(parts, onVerified);
    var _ = session.table.retryAttempt(schedule::runPendingParts);
  }

  private double getCapacityBytes() {
    return shuffler.getWaveCapacityBytes() * RecordLayout.MEMORY_FACTOR;
  }

  /** Returns the smallest exponent at which a power of two reaches {@code count}. */
  private static int countBits(double count) {
    return Long.SIZE - Long.numberOfLeadingZeros((long) Math.ceil(Math.max(1, count)) - 1);
  }

  /** The parts of one call, across its attempts. */
  private final class Schedule {
    private final Consumer<FingerprintCheck> onVerified;
    private final Set<Part> finishedParts = Collections.newSetFromMap(new IdentityHashMap<>());
    private List<Part> parts;
    private double capacityBytes = getCapacityBytes();
    private boolean overlapsWaves = shuffler.canOverlapWaves();

    Schedule(List<Part> parts, Consumer<FingerprintCheck> onVerified) {
      this.parts = parts;
      this.onVerified = onVerified;
    }

    int runPendingParts() {
      parts = splitPendingParts();
      List<List<Part>> waves = groupParts();
      Semaphore permits = new Semaphore((overlapsWaves ? 2 : 1) * PERMITS_PER_FULL_WAVE, true);
      try {
        Futures.runForEach(
            waves,
            overlapsWaves ? MAX_CONCURRENT_WAVE_COUNT : 1,
            wave -> {
              double share = Math.min(1, sumMemoryBytes(wave) / capacityBytes);
              Futures.runWithPermits(
                  permits, (int) Math.ceil(share * PERMITS_PER_FULL_WAVE), () -> runWave(wave));
            });
      } catch (KeymineException e) {
        if (e.getCode() == ErrorCode.MEMORY_EXHAUSTED) {
          double largestBytes = waves.stream().mapToDouble(this::sumMemoryBytes).max().orElse(0);
          capacityBytes = Math.max(getCapacityBytes() / 64, largestBytes / 2);
          overlapsWaves = false;
        }
        throw e;
      }
      return waves.size();
    }

    private List<Part> splitPendingParts() {
      List<Part> pending = new ArrayList<>();
      for (Part part : parts) {
        if (!finishedParts.remove(part) && !part.check().hasOverflowed()) {
          int first = part.plan().startPartition();
          int partitionCount = part.plan().getPartitionCount();
          int count =
              (int) Math.clamp(Math.ceil(part.getMemoryBytes() / capacityBytes), 1, partitionCount);
          session.statistics.addCount("later_waves", count - 1);
          for (int i = 0; i < count; i++) {
            pending.add(
                part.selectPartitions(
                    first + i * partitionCount / count, first + (i + 1) * partitionCount / count));
          }
        }
      }
      return pending;
    }

    private List<List<Part>> groupParts() {
      List<List<Part>> waves = new ArrayList<>();
      double freeBytes = 0;
      for (Part part : parts) {
        if (waves.isEmpty()
            || part.getMemoryBytes() > freeBytes
            || waves.getLast().size() == MAX_PARTS_PER_WAVE) {
          waves.add(new ArrayList<>());
          freeBytes = Math.min(capacityBytes, MAX_SHARED_WAVE_BYTES);
        }
        waves.getLast().add(part);
        freeBytes -= part.getMemoryBytes();
      }
      return waves;
    }

    private double sumMemoryBytes(List<Part> wave) {
      double bytes = 0;
      for (Part part : wave) {
        bytes += part.getMemoryBytes();
      }
      return bytes;
    }

    private void runWave(List<Part> plannedParts) {
      List<Part> openParts = new ArrayList<>(plannedParts);
      long waveId;
      long[] openIds;
      lock.lock();
      try {
        openParts.removeIf(part -> part.check().hasOverflowed());
        if (openParts.isEmpty()) {
          return;
        }
        waveId = session.createTaskId();
        openWaveIds.add(waveId);
        openIds = new long[openWaveIds.size()];
        int count = 0;
        for (long openId : openWaveIds) {
          openIds[count++] = openId;
        }
      } finally {
        lock.unlock();
      }
      FingerprintWave wave = new FingerprintWave(session, waveId, openParts, reducers);
      boolean succeeded = false;
      try {
        wave.checkParts(openIds);
        succeeded = true;
      } finally {
        lock.lock();
        try {
          openWaveIds.remove(waveId);
          if (succeeded) {
            commitWave(wave, openParts);
          }
        } finally {
          lock.unlock();
        }
      }
    }

    private void commitWave(FingerprintWave wave, List<Part> checkedParts) {
      wave.commitOutcomes();
      finishedParts.addAll(checkedParts);
      FingerprintCheck previous = null;
      for (Part part : checkedParts) {
        if (!part.check().equals(previous) && part.check().isVerified()) {
          onVerified.accept(part.check());
        }
        previous = part.check();
      }
      shuffler.saveProgress();
    }
  }
}
