package dev.keymine.engine.runtime;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Accounts for the large allocations of a worker. Jobs reserve through {@link #getShare}, and only
 * reclaimable caches directly.
 */
public final class MemoryPool implements Memory {
  private final long capacityBytes;
  private final MemoryArbiter arbiter;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final AtomicLong peakBytes = new AtomicLong();
  private final List<LongConsumer> reclaimers = new CopyOnWriteArrayList<>();

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    arbiter = new MemoryArbiter(capacityBytes, System::nanoTime);
  }

  /** Returns a view whose reservations are charged to the account of {@code tag}. */
  Memory getShare(JobTag tag, Runnable preemption) {
    return new Memory() {
      @Override
      public void reserve(long bytes) {
        arbiter.chargeJob(tag, bytes, preemption);
        try {
          MemoryPool.this.reserve(bytes);
        } catch (RuntimeException | Error e) {
          arbiter.refundJob(tag, bytes);
          throw e;
        }
      }

      @Override
      public void release(long bytes) {
        MemoryPool.this.release(bytes);
        arbiter.refundJob(tag, bytes);
      }

      @Override
      public long getCapacityBytes() {
        return capacityBytes;
      }
    };
  }

  /** Registers a cache that {@link #reserve} asks to release a number of bytes before it fails. */
  public void addReclaimer(LongConsumer reclaimer) {
    reclaimers.add(reclaimer);
  }

  /** Reserves {@code bytes} if they are free, without reclaiming. */
  public boolean tryReserve(long bytes) {
    long reserved = reservedBytes.get();
    while (reserved + bytes <= capacityBytes) {
      if (reservedBytes.compareAndSet(reserved, reserved + bytes)) {
        peakBytes.accumulateAndGet(reserved + bytes, Math::max);
        return true;
      }
      reserved = reservedBytes.get();
    }
    return false;
  }

  /** Reserves {@code bytes}, reclaiming caches if needed, or throws {@code MEMORY_EXHAUSTED}. */
  @Override
  public void reserve(long bytes) {
    Iterator<LongConsumer> remaining = reclaimers.iterator();
    while (!tryReserve(bytes)) {
      if (!remaining.hasNext()) {
        throw new KeymineException(
            ErrorCode.MEMORY_EXHAUSTED,
            "Cannot reserve %d bytes: reservedBytes=%d, capacityBytes=%d"
                .formatted(bytes, reservedBytes.get(), capacityBytes));
      }
      remaining.next().accept(Math.max(0, reservedBytes.get() + bytes - capacityBytes));
    }
  }

  @Override
  public void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns the highest reservation since the previous call. */
  public long takePeakBytes() {
    return peakBytes.getAndSet(reservedBytes.get());
  }
}
