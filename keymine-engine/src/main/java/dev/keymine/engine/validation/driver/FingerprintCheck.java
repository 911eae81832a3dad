package dev.keymine.engine.validation.driver;

import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.engine.validation.protocol.FingerprintOutcome;
import dev.keymine.engine.validation.protocol.FingerprintPlan;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One plan, and what its finished waves have found. Not thread-safe. */
public final class FingerprintCheck {
  final FingerprintPlan plan;
  final int reducerCount;

  /** The estimated memory of the busiest worker, for all partitions together. */
  final double memoryBytes;

  /** Whether the sample has too few equal keys to show that conflicts are rare. */
  final boolean needsPilot;

  int pendingPartitionCount;

  /** Null for all rows. */
  @Nullable NewRowScope scope;

  private final int conflictLimit;
  private final SortedSet<Long> conflictingKeys = new TreeSet<>();
  private boolean overflowed;
  private long distinctCount;

  FingerprintCheck(
      FingerprintPlan plan,
      int reducerCount,
      double memoryBytes,
      boolean needsPilot,
      int conflictLimit) {
    this.plan = plan;
    this.reducerCount = reducerCount;
    this.memoryBytes = memoryBytes;
    this.needsPilot = needsPilot;
    this.conflictLimit = conflictLimit;
    pendingPartitionCount = plan.getPartitionCount();
  }

  /** Limits the check, before it runs, and so all that it reports, to the rows of {@code scope}. */
  public void setScope(NewRowScope scope) {
    this.scope = scope;
  }

  public boolean hasScope() {
    return scope != null;
  }

  public FingerprintPlan getPlan() {
    return plan;
  }

  /** Returns whether the item holds, because all partitions are checked and none has a conflict. */
  public boolean isVerified() {
    return pendingPartitionCount == 0 && !overflowed && conflictingKeys.isEmpty();
  }

  /** Returns whether there are more conflicts than {@link #listConflictingKeys} has. */
  public boolean hasOverflowed() {
    return overflowed;
  }

  public long[] listConflictingKeys(int limit) {
    long[] keys = new long[Math.min(limit, conflictingKeys.size())];
    int count = 0;
    for (long key : conflictingKeys) {
      if (count < keys.length) {
        keys[count++] = key;
      }
    }
    return keys;
  }

  /** Returns the distinct keys, in which a NULL that equals nothing counts once for each row. */
  public long getDistinctCount() {
    return distinctCount;
  }

  /** Adds the outcomes of all senders and reducers for {@code partitionCount} partitions. */
  void addOutcomes(int partitionCount, Iterable<FingerprintOutcome> outcomes, long distinctCount) {
    for (FingerprintOutcome outcome : outcomes) {
      overflowed |= outcome.overflowed();
      for (long key : outcome.conflictingKeys()) {
        if (conflictingKeys.add(key) && conflictingKeys.size() > conflictLimit) {
          conflictingKeys.removeLast();
          overflowed = true;
        }
      }
    }
    this.distinctCount += distinctCount;
    pendingPartitionCount -= partitionCount;
    // The remaining partitions are skipped if they would almost surely overflow.
    int checkedCount = plan.getPartitionCount() - pendingPartitionCount;
    overflowed |=
        (long) conflictingKeys.size() * plan.getPartitionCount()
            > 2L * conflictLimit * checkedCount;
  }
}
