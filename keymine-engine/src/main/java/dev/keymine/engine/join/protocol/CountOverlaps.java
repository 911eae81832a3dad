package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a reducer count the values that each key shares with each other key. */
public record CountOverlaps(JobTag tag, ReceivedValues values)
    implements Request<CountOverlaps.Reply> {
  /** The counts of each key. */
  public record Reply(List<KeyCounts> keys) {
    public static Reply createEmpty(int keyCount) {
      return new Reply(
          Collections.nCopies(
              keyCount,
              new KeyCounts(0, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE, new long[0], new long[0])));
    }

    public Reply merge(Reply other) {
      return new Reply(
          IntStream.range(0, keys.size())
              .mapToObj(i -> keys.get(i).merge(other.keys.get(i)))
              .toList());
    }
  }

  /**
   * The rows of one key that are not NULL.
   *
   * @param integerCount the values that are integers of at most 18 digits, from {@code minimum} to
   *     {@code maximum}
   * @param matchedRowCounts by other key, the rows whose value it has; empty if all are 0
   * @param matchedValueCounts the same for values
   */
  public record KeyCounts(
      long rowCount,
      long valueCount,
      long integerCount,
      long minimum,
      long maximum,
      long[] matchedRowCounts,
      long[] matchedValueCounts) {
    public long getMatchedRowCount(int otherKey) {
      return matchedRowCounts.length == 0 ? 0 : matchedRowCounts[otherKey];
    }

    KeyCounts merge(KeyCounts other) {
      return new KeyCounts(
          rowCount + other.rowCount,
          valueCount + other.valueCount,
          integerCount + other.integerCount,
          Math.min(minimum, other.minimum),
          Math.max(maximum, other.maximum),
          addCounts(matchedRowCounts, other.matchedRowCounts),
          addCounts(matchedValueCounts, other.matchedValueCounts));
    }

    private static long[] addCounts(long[] first, long[] second) {
      if (first.length == 0 || second.length == 0) {
        return first.length == 0 ? second : first;
      }
      return IntStream.range(0, first.length).mapToLong(i -> first[i] + second[i]).toArray();
    }
  }
}
