package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.runtime.MemoryPool;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of all stage outputs of one worker. An output that does not fit is on disk, and any
 * reservation that the pool would refuse moves outputs there first. Thread-safe.
 */
final class OutputMemory {
  private final MemoryPool pool;
  private final long limitBytes;
  private final AtomicLong residentBytes = new AtomicLong();

  /** The oldest first. */
  private final ConcurrentLinkedDeque<StageOutput> outputs = new ConcurrentLinkedDeque<>();

  OutputMemory(MemoryPool pool) {
    this.pool = pool;
    limitBytes = MemoryBudget.of(pool).getBytes(Use.STAGE_OUTPUTS);
    pool.addReclaimer(this::spillOutputs);
  }

  void addOutput(StageOutput output) {
    outputs.addLast(output);
  }

  void removeOutput(StageOutput output) {
    outputs.remove(output);
  }

  /** Reserves {@code bytes} if the limit and the pool allow. The caller must hold no lock. */
  boolean tryReserve(long bytes) {
    if (residentBytes.addAndGet(bytes) <= limitBytes) {
      try {
        pool.reserve(bytes);
        return true;
      } catch (KeymineException e) {
        residentBytes.addAndGet(-bytes);
        return false;
      }
    }
    residentBytes.addAndGet(-bytes);
    return false;
  }

  void release(long bytes) {
    residentBytes.addAndGet(-bytes);
    pool.release(bytes);
  }

  /** The newest outputs go first, since the oldest stage is being read. */
  private void spillOutputs(long bytes) {
    long missingBytes = bytes;
    try {
      for (StageOutput output : outputs.reversed()) {
        missingBytes -= missingBytes > 0 ? output.spillRuns(missingBytes) : 0;
      }
    } catch (KeymineException e) {
      // The runs stay in memory, and the pool refuses the reservation.
      System.getLogger(OutputMemory.class.getName())
          .log(System.Logger.Level.DEBUG, "Cannot spill a stage output: " + e.getMessage());
    }
  }
}
