package dev.keymine.engine.join.worker;

import dev.keymine.engine.join.protocol.CountOverlaps;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One thread's part of {@link CountOverlaps}. */
final class OverlapCounter implements Consumer<ValueGroup> {
  private static final long NOT_AN_INTEGER = Long.MIN_VALUE;
  private static final int MAX_DIGIT_COUNT = 18;

  private final Key[] keys;
  private final MatchCounts matches;

  private static final class Key {
    long rowCount;
    long valueCount;
    long integerCount;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
  }

  OverlapCounter(int keyCount, MatchCounts matches) {
    this.matches = matches;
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
        matches.addMatches(group.keyIndexes[i], group);
      }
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

  /** Returns the counts without those of {@link #matches}, which other threads may share. */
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
                    new long[0],
                    new long[0]))
            .toList());
  }
}
