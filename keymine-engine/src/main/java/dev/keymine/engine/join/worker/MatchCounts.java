package dev.keymine.engine.join.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The rows and values that each key has in common with each other key. Thread-safe. */
final class MatchCounts {
  private final Key[] keys;
  private final long maxBytes;
  private final MemoryAccount memory;
  private final AtomicLong sizeBytes = new AtomicLong();

  /** The arrays are by other key, and empty until the first match. */
  private static final class Key {
    @GuardedBy("this")
    long[] rowCounts = {};

    @GuardedBy("this")
    long[] valueCounts = {};
  }

  MatchCounts(int keyCount, long maxBytes, MemoryAccount memory) {
    keys = Stream.generate(Key::new).limit(keyCount).toArray(Key[]::new);
    this.maxBytes = maxBytes;
    this.memory = memory;
  }

  /** Counts the value of {@code group} as a match of {@code keyIndex} in all of its keys. */
  void addMatches(int keyIndex, ValueGroup group) {
    Key key = keys[keyIndex];
    long rowCount = group.rowCounts[keyIndex];
    synchronized (key) {
      if (key.rowCounts.length == 0) {
        long bytes = CountOverlaps.computeMatchBytes(1, keys.length);
        CountOverlaps.checkMatchBytes(sizeBytes.get() + bytes, maxBytes);
        memory.reserve(bytes);
        sizeBytes.addAndGet(bytes);
        key.valueCounts = new long[keys.length];
        key.rowCounts = new long[keys.length];
      }
      for (int i = 0; i < group.keyCount; i++) {
        key.rowCounts[group.keyIndexes[i]] += rowCount;
        key.valueCounts[group.keyIndexes[i]]++;
      }
    }
  }

  /** Returns a reply that has only the matches. */
  CountOverlaps.Reply getCounts() {
    return new CountOverlaps.Reply(Stream.of(keys).map(MatchCounts::getKeyCounts).toList());
  }

  private static CountOverlaps.KeyCounts getKeyCounts(Key key) {
    synchronized (key) {
      return new CountOverlaps.KeyCounts(
          0, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE, key.rowCounts, key.valueCounts);
    }
  }
}
