package dev.keymine.engine.search.fingerprint.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintOutcome;
import dev.keymine.lattice.SetList;

/** The conflicting keys of one plan on one worker, up to a limit. Thread-safe. */
final class ConflictCollector {
  private final int limit;

  @GuardedBy("this")
  private final SetList keys = new SetList(1);

  private volatile boolean overflowed;

  ConflictCollector(int limit) {
    this.limit = limit;
  }

  synchronized void addKey(long key) {
    if (keys.size() < limit) {
      keys.add(new long[] {key});
    } else {
      overflowed = true;
    }
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  synchronized FingerprintOutcome createOutcome(
      long nullRowCount, long recordCount, long repeatCount) {
    return new FingerprintOutcome(
        keys.toArrays()[0], overflowed, nullRowCount, recordCount, repeatCount);
  }
}
