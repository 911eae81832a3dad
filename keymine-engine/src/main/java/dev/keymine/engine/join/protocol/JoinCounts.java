package dev.keymine.engine.join.protocol;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The join of two keys on some of their values. The counts of disjoint values can be merged.
 *
 * @param resultRowCount as {@link BigInteger#toByteArray}, since it can exceed 2^63
 * @param heaviestValues those with the most result rows
 */
public record JoinCounts(Side left, Side right, byte[] resultRowCount, List<Value> heaviestValues) {
  public static final int LISTED_VALUE_COUNT = 10;
  public static final JoinCounts EMPTY =
      new JoinCounts(Side.EMPTY, Side.EMPTY, new byte[1], List.of());

  /**
   * The rows of one key.
   *
   * @param maxMatchedRowCount the most rows of one value that the other key has too
   */
  public record Side(
      long matchedRowCount,
      long matchedValueCount,
      long orphanRowCount,
      long orphanValueCount,
      long maxMatchedRowCount,
      List<Value> heaviestOrphans) {
    static final Side EMPTY = new Side(0, 0, 0, 0, 0, List.of());

    Side merge(Side other) {
      return new Side(
          matchedRowCount + other.matchedRowCount,
          matchedValueCount + other.matchedValueCount,
          orphanRowCount + other.orphanRowCount,
          orphanValueCount + other.orphanValueCount,
          Math.max(maxMatchedRowCount, other.maxMatchedRowCount),
          selectHeaviest(heaviestOrphans, other.heaviestOrphans));
    }
  }

  /** A value of a {@link JoinKey}. Its weight is the number of its rows in a full outer join. */
  public record Value(byte[] bytes, long leftRowCount, long rightRowCount) {
    /** Compares the weight of this value with that of a value with the given counts. */
    public int compareWeight(long otherLeftCount, long otherRightCount) {
      long left = Math.max(1, leftRowCount);
      long right = Math.max(1, rightRowCount);
      long otherLeft = Math.max(1, otherLeftCount);
      long otherRight = Math.max(1, otherRightCount);
      int order =
          Long.compare(Math.multiplyHigh(left, right), Math.multiplyHigh(otherLeft, otherRight));
      return order != 0 ? order : Long.compareUnsigned(left * right, otherLeft * otherRight);
    }
  }

  JoinCounts merge(JoinCounts other) {
    return new JoinCounts(
        left.merge(other.left),
        right.merge(other.right),
        new BigInteger(resultRowCount).add(new BigInteger(other.resultRowCount)).toByteArray(),
        selectHeaviest(heaviestValues, other.heaviestValues));
  }

  /** Equal weights are ordered by their bytes, so that the list does not depend on the reducers. */
  public static List<Value> selectHeaviest(List<Value> first, List<Value> second) {
    Comparator<Value> byWeight =
        (one, other) -> other.compareWeight(one.leftRowCount, one.rightRowCount);
    return Stream.concat(first.stream(), second.stream())
        .sorted(byWeight.thenComparing(Value::bytes, Arrays::compareUnsigned))
        .limit(LISTED_VALUE_COUNT)
        .toList();
  }
}
