package dev.keymine.engine.join.worker;

import dev.keymine.engine.join.protocol.CountOverlaps;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One thread's part of {@link CountOverlaps}. */
final class OverlapCounter implements Consumer<ValueGroup> {
  private static final long NOT_AN_INTEGER = Long.MIN_VALUE;
  private static final int MAX_DIGIT_COUNT = 18;

  private final Key[] keys;
  private final MemoryAccount memory;

  private static final class Key {
    long rowCount;
    long valueCount;
    long integerCount;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long[] matchedRowCounts = {};
    long[] matchedValueCounts = {};
  }

  OverlapCounter(int keyCount, MemoryAccount memory) {
    this.memory = memory;
    keys = Stream.generate(Key::new).limit(keyCount).toArray(Key[]::new);
  }

  @Override
  public void accept(ValueGroup group) {
    long integer = parseInteger(group);
    for (int i = 0; i < group.keyCount; i++) {
      Key key = keys[group.keyIndexes[i]];
      long rowCount = group.rowCounts[group.keyIndexes[i]];
      key.rowCount += rowCount;
      key.valueCount++;
      if (integer != NOT_AN_INTEGER) {
        key.integerCount++;
        key.minimum = Math.min(key.minimum, integer);
        key.maximum = Math.max(key.maximum, integer);
      }
      if (group.keyCount > 1) {
        addMatches(key, rowCount, group);
      }
    }
  }

  private void addMatches(Key key, long rowCount, ValueGroup group) {
    if (key.matchedRowCounts.length == 0) {
      memory.reserve(2L * Long.BYTES * keys.length);
      key.matchedRowCounts = new long[keys.length];
      key.matchedValueCounts = new long[keys.length];
    }
    for (int i = 0; i < group.keyCount; i++) {
      key.matchedRowCounts[group.keyIndexes[i]] += rowCount;
      key.matchedValueCounts[group.keyIndexes[i]]++;
    }
  }

  private static long parseInteger(ValueGroup group) {
    int signLength = group.length > 1 && group.data[group.start] == '-' ? 1 : 0;
    if (group.length == 0 || group.length - signLength > MAX_DIGIT_COUNT) {
      return NOT_AN_INTEGER;
    }
    long value = 0;
    for (int i = signLength; i < group.length; i++) {
      int digit = group.data[group.start + i] - '0';
      if (digit < 0 || digit > 9) {
        return NOT_AN_INTEGER;
      }
      value = 10 * value + digit;
    }
    return signLength == 0 ? value : -value;
  }

  CountOverlaps.Reply getCounts() {
    return new CountOverlaps.Reply(
        Stream.of(keys)
            .map(key ->
                new CountOverlaps.KeyCounts(
                    key.rowCount,
                    key.valueCount,
                    key.integerCount,
                    key.minimum,
                    key.maximum,
                    key.matchedRowCounts,
                    key.matchedValueCounts))
            .toList());
  }
}
