package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Futures;
import dev.keymine.common.Memory;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the splits that a worker stages at once, and shares their buffers between its open files.
 * Thread-safe.
 */
final class SplitScheduler {
  /** The heap of a thread's stager and parser, whatever the size of its split. */
  private static final long BASE_BYTES_PER_SPLIT = 1 << 20;

  private final int threadCount;

  /** With common permits, their queue would divide the threads, and not the accounts' weights. */
  private final Map<String, Semaphore> permitsByAccount = new ConcurrentHashMap<>();

  private final BufferLimiter splitMemory;
  private final long maxIdleSectionBytes;

  /** At most one for each compute thread. The most recently used one is last. */
  @GuardedBy("this")
  private final List<BatchStager> idleStagers = new ArrayList<>();

  SplitScheduler(Memory pool, int threadCount) {
    MemoryBudget budget = MemoryBudget.of(pool);
    this.threadCount = threadCount;
    splitMemory = new BufferLimiter(pool, budget.getBytes(Use.PARSED_SPLITS));
    maxIdleSectionBytes = budget.getBytes(Use.SCAN_BUFFERS) / threadCount;
  }

  /** Waits until a split of the compute account {@code accountName} may be parsed. */
  BufferLimiter.Lease admitSplit(String accountName, long heapBytes) {
    Semaphore splitPermits =
        permitsByAccount.computeIfAbsent(accountName, _ -> new Semaphore(threadCount + 1, true));
    Futures.acquirePermits(splitPermits, 1);
    try {
      BufferLimiter.Lease memory = splitMemory.acquireBytes(BASE_BYTES_PER_SPLIT + heapBytes);
      return () -> {
        memory.close();
        splitPermits.release();
      };
    } catch (RuntimeException | Error e) {
      splitPermits.release();
      throw e;
    }
  }

  /**
   * Returns an idle stager of {@code owner}, or else one that {@code createStager} makes, with the
   * buffers of another file's idle stager if there is one.
   */
  BatchStager takeStager(
      ShardStager owner, Function<@Nullable BatchStager, BatchStager> createStager) {
    BatchStager retired = null;
    synchronized (this) {
      for (int i = idleStagers.size() - 1; i >= 0; i--) {
        if (idleStagers.get(i).belongsTo(owner)) {
          return idleStagers.remove(i);
        }
      }
      if (!idleStagers.isEmpty()) {
        // Under the lock, so that its file cannot finish without these statistics.
        idleStagers.getFirst().publishStatistics();
        retired = idleStagers.removeFirst();
      }
    }
    return createStager.apply(retired);
  }

  void returnStager(BatchStager stager) {
    stager.trimSections(maxIdleSectionBytes);
    synchronized (this) {
      idleStagers.add(stager);
    }
  }

  /** Removes and returns the idle stagers of {@code owner}, whose statistics are not published. */
  synchronized List<BatchStager> removeStagers(ShardStager owner) {
    List<BatchStager> removed =
        idleStagers.stream().filter(stager -> stager.belongsTo(owner)).toList();
    idleStagers.removeAll(removed);
    return removed;
  }
}
