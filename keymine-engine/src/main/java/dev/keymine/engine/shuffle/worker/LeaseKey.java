package dev.keymine.engine.shuffle.worker;

import org.jspecify.annotations.Nullable;

/** The key in the job registry of what a worker keeps until a {@code ReleaseLease}. */
public record LeaseKey(long leaseId) {
  // Generated equals and hashCode methods would cost tens of milliseconds at startup.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LeaseKey key && key.leaseId == leaseId;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(leaseId);
  }
}
