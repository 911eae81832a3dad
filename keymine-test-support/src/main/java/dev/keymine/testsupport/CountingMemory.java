package dev.keymine.testsupport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Memory;
import java.util.concurrent.atomic.AtomicLong;

/** Counts reservations, and fails the test if they exceed the capacity. */
public final class CountingMemory implements Memory {
  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public CountingMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public void reserve(long bytes) {
    assertThat(reservedBytes.addAndGet(bytes))
        .as("reservedBytes")
        .isLessThanOrEqualTo(capacityBytes);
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
}
