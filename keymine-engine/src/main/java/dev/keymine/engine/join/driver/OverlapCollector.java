package dev.keymine.engine.join.driver;

import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;

/** Sums the replies to {@link CountOverlaps}, whose size is quadratic in the number of keys. */
final class OverlapCollector {

  /** The replies of a reducer that can be in flight, or wait to be added. */
  private static final int REPLIES_PER_REDUCER = 4;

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

  /** Shuffles {@code keys}, and returns the counts of each, which {@code memory} has reserved. */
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
                getMaxMatchBytes() / (REPLIES_PER_REDUCER * computeMaxReplyBytes()),
                1,
                Integer.MAX_VALUE),
        this::countTask,
        this::addReply);
    for (int key = 0; key < keyCount; key++) {
      shuffle.checkRowCount(key, total.keys().get(key).rowCount());
    }
    return total.keys();
  }

  private CountOverlaps.Reply countTask(LoadedTask task) {
    return session.client.call(
        task.workerId(),
        new CountOverlaps(session.tag, shuffle.getValues(task), getMaxMatchBytes()));
  }

  private void addReply(CountOverlaps.Reply reply) {
    long previousBytes = total.countMatchBytes();
    long replyBytes = reply.countMatchBytes();
    memory.reserve(replyBytes);
    try {
      // This order leaves the arrays of the total unchanged, in case the task is repeated.
      total = reply.merge(total);
    } finally {
      memory.release(replyBytes - (total.countMatchBytes() - previousBytes));
    }
    CountOverlaps.checkMatchBytes(total.countMatchBytes(), getMaxMatchBytes());
  }

  private long getMaxMatchBytes() {
    return session.workers.getMinMemoryBudget().getBytes(Use.OVERLAP_COUNTS);
  }

  private long computeMaxReplyBytes() {
    return CountOverlaps.computeMatchBytes(Math.max(1, shuffle.countNonEmptyKeys()), keyCount);
  }
}
