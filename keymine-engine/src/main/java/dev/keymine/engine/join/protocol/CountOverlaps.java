package dev.keymine.engine.join.protocol;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes a reducer count the values that each key shares with each other key.
 *
 * @param maxMatchBytes the limit of {@link Reply#countMatchBytes}
 */
public record CountOverlaps(JobTag tag, ReceivedValues values, long maxMatchBytes)
    implements Request<CountOverlaps.Reply> {
  /** Returns the size of the match counts if {@code matchedKeyCount} keys have a match. */
  public static long computeMatchBytes(long matchedKeyCount, int keyCount) {
    return 2L * Long.BYTES * matchedKeyCount * keyCount;
  }

  /** Throws {@code LIMIT_EXCEEDED} if {@code matchBytes} exceeds {@code maxMatchBytes}. */
  public static void checkMatchBytes(long matchBytes, long maxMatchBytes) {
    if (matchBytes > maxMatchBytes) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The counts of the pairs of columns with common values exceed %d bytes, a quarter of the smallest worker's memory; search fewer tables together, or use a larger heap"
              .formatted(maxMatchBytes));
    }
  }

  /** The counts of each key. */
  public record Reply(List<KeyCounts> keys) {
    public static Reply createEmpty(int keyCount) {
      return new Reply(
          Collections.nCopies(
              keyCount,
              new KeyCounts(0, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE, new long[0], new long[0])));
    }

    public long countMatchBytes() {
      return computeMatchBytes(
          keys.stream().filter(key -> key.matchedRowCounts.length > 0).count(), keys.size());
    }

    /** Overwrites the arrays of this reply. The result may share arrays with both replies. */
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
      Arrays.setAll(first, i -> first[i] + second[i]);
      return first;
    }
  }
}
