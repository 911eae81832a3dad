package dev.keymine.engine.join.worker;

import dev.keymine.engine.join.protocol.CountJoins;
import dev.keymine.engine.join.protocol.JoinCounts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One thread's part of {@link CountJoins}. */
final class JoinCounter implements Consumer<ValueGroup> {
  private final List<Side> sides;
  private final List<Result> results;

  private static final class HeaviestValues {
    List<JoinCounts.Value> values = List.of();

    void offerValue(ValueGroup group, long leftCount, long rightCount) {
      int end = group.start + group.length;
      if (values.size() == JoinCounts.LISTED_VALUE_COUNT) {
        JoinCounts.Value last = values.getLast();
        int order = last.compareWeight(leftCount, rightCount);
        if (order > 0
            || (order == 0
                && Arrays.compareUnsigned(
                        last.bytes(), 0, last.bytes().length, group.data, group.start, end)
                    < 0)) {
          return;
        }
      }
      byte[] bytes = Arrays.copyOfRange(group.data, group.start, end);
      values =
          JoinCounts.selectHeaviest(
              values, List.of(new JoinCounts.Value(bytes, leftCount, rightCount)));
    }
  }

  private static final class Side {
    final HeaviestValues orphans = new HeaviestValues();
    long matchedRowCount;
    long matchedValueCount;
    long orphanRowCount;
    long orphanValueCount;
    long maxMatchedRowCount;

    JoinCounts.Side getCounts() {
      return new JoinCounts.Side(
          matchedRowCount,
          matchedValueCount,
          orphanRowCount,
          orphanValueCount,
          maxMatchedRowCount,
          orphans.values);
    }
  }

  private static final class Result {
    final HeaviestValues heaviest = new HeaviestValues();

    /** The halves of a 128-bit row count. */
    long highWord;

    long lowWord;

    void addProduct(long leftCount, long rightCount) {
      long sum = lowWord + leftCount * rightCount;
      highWord +=
          Math.multiplyHigh(leftCount, rightCount)
              + (Long.compareUnsigned(sum, lowWord) < 0 ? 1 : 0);
      lowWord = sum;
    }
  }

  JoinCounter(int keyCount) {
    sides = Stream.generate(Side::new).limit(keyCount).toList();
    results = Stream.generate(Result::new).limit(keyCount / 2).toList();
  }

  @Override
  public void accept(ValueGroup group) {
    for (int i = 0; i < group.keyCount; i++) {
      int key = group.keyIndexes[i];
      long rowCount = group.rowCounts[key];
      long otherCount = group.rowCounts[key ^ 1];
      Side side = sides.get(key);
      if (otherCount == 0) {
        side.orphanRowCount += rowCount;
        side.orphanValueCount++;
        side.orphans.offerValue(group, group.rowCounts[key & ~1], group.rowCounts[key | 1]);
        continue;
      }
      side.matchedRowCount += rowCount;
      side.matchedValueCount++;
      side.maxMatchedRowCount = Math.max(side.maxMatchedRowCount, rowCount);
      if (key % 2 == 0) {
        results.get(key / 2).addProduct(rowCount, otherCount);
        results.get(key / 2).heaviest.offerValue(group, rowCount, otherCount);
      }
    }
  }

  CountJoins.Reply getCounts() {
    List<JoinCounts> joins = new ArrayList<>();
    for (Result result : results) {
      joins.add(
          new JoinCounts(
              sides.get(2 * joins.size()).getCounts(),
              sides.get(2 * joins.size() + 1).getCounts(),
              ByteBuffer.allocate(2 * Long.BYTES)
                  .putLong(result.highWord)
                  .putLong(result.lowWord)
                  .array(),
              result.heaviest.values));
    }
    return new CountJoins.Reply(joins);
  }
}
