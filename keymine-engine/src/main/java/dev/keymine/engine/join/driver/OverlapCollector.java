package dev.keymine.engine.join.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import java.util.stream.IntStream;

/** Sums the replies to {@link CountOverlaps}, whose size is quadratic in the number of keys. */
final class OverlapCollector {
  /**
   * The replies of several reducers take at most this fraction of a memory pool. The reservation of
   * the sum leaves the same fraction to the job's later scans and waves.
   */
  private static final long POOL_DIVISOR = 4;

  private final ClusterSession session;
  private final ValueShuffle shuffle;
  private final int keyCount;
  private final MemoryAccount memory;
  private CountOverlaps.Reply total;

  private OverlapCollector(
      ClusterSession session, List<Snapshot> tables, List<JoinKey> keys, MemoryAccount memory) {
    this.session = session;
    this.memory = memory;
    shuffle = new ValueShuffle(session, tables, keys);
    keyCount = keys.size();
    total = CountOverlaps.Reply.createEmpty(keyCount);
  }

  /**
   * Shuffles {@code keys}, and returns the counts of each, which it reserves in the empty account
   * {@code memory}.
   */
  static List<CountOverlaps.KeyCounts> countOverlaps(
      ClusterSession session, List<Snapshot> tables, List<JoinKey> keys, MemoryAccount memory) {
    return keys.isEmpty()
        ? List.of()
        : new OverlapCollector(session, tables, keys, memory).collectCounts();
  }

  private List<CountOverlaps.KeyCounts> collectCounts() {
    shuffle.shuffleValues(
        () ->
            Math.clamp(
                session.workers.getMinMemoryBytes() / POOL_DIVISOR / computeMaxReplyBytes(),
                1,
                Integer.MAX_VALUE),
        this::addWave);
    for (int key = 0; key < keyCount; key++) {
      shuffle.checkRowCount(key, total.keys().get(key).rowCount());
    }
    return total.keys();
  }

  private void addWave(Wave wave) {
    long poolBytes = session.context.config().memoryBytes();
    long maxMatchBytes = poolBytes - total.countMatchBytes();
    CountOverlaps.Reply sum;
    try (MemoryAccount replyMemory = new MemoryAccount(session.context.getMemory(session.tag))) {
      // The upper bound can be far above a reply's size, so it must not fill the pool.
      replyMemory.reserve(
          Math.min(
              maxMatchBytes / POOL_DIVISOR, countRemoteReducers(wave) * computeMaxReplyBytes()));
      // This order leaves the arrays of the total unchanged, in case the wave is repeated.
      sum =
          wave
              .callAllReducers(
                  part -> new CountOverlaps(session.tag, shuffle.getValues(part), maxMatchBytes))
              .stream()
              .reduce(CountOverlaps.Reply.createEmpty(keyCount), CountOverlaps.Reply::merge)
              .merge(total);
    }
    memory.reserve(
        Math.min(sum.countMatchBytes(), poolBytes - poolBytes / POOL_DIVISOR)
            - memory.getReservedBytes());
    total = sum;
  }

  /** A reducer on the driver's worker reserves its counts itself, and its reply is no copy. */
  private long countRemoteReducers(Wave wave) {
    return IntStream.range(0, wave.getReducerCount())
        .filter(i -> !wave.getPart(i).getWorkerId().equals(session.context.config().workerId()))
        .count();
  }

  private long computeMaxReplyBytes() {
    return CountOverlaps.computeMatchBytes(Math.max(1, shuffle.countNonEmptyKeys()), keyCount);
  }
}
