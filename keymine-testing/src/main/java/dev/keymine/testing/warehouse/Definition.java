package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.GappedSequence;
import dev.keymine.testing.warehouse.values.Hashing;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** How a bulk row computes the value of one column. Parents precede their children in a schema. */
sealed interface Definition {
  long NULL = Long.MIN_VALUE;

  /** Computes the value from {@code position} and the preceding columns in {@code values}. */
  long computeValue(RowLayout.Position position, long[] values);

  /** A column with exactly one parent. */
  sealed interface Child extends Definition {
    int parent();
  }

  /** A unique column. */
  record RowId() implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return position.rowIndex();
    }
  }

  record HeaderId(GappedSequence sequence) implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return sequence.getBulkValue(position.headerIndex());
    }
  }

  /** A column that is computed from the position alone. */
  record Independent(ToLongFunction<RowLayout.Position> sampler) implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return sampler.applyAsLong(position);
    }
  }

  /** An independent number whose gap values let planted rows override a {@link Formula}. */
  record Measure(ToLongFunction<RowLayout.Position> sampler, GappedSequence sequence)
      implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return sequence.getBulkValue(sampler.applyAsLong(position));
    }
  }

  /** The root of a dimension hierarchy. */
  record EntityId(
      ToLongFunction<RowLayout.Position> sampler, GappedSequence sequence, long cardinality)
      implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return sequence.getBulkValue(sampler.applyAsLong(position));
    }
  }

  /** An inner node of a dimension hierarchy. */
  record Level(
      int parent,
      long salt,
      LongUnaryOperator distribution,
      GappedSequence sequence,
      long cardinality)
      implements Child {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return sequence.getBulkValue(
          distribution.applyAsLong(Hashing.hashValue(salt, values[parent])));
    }
  }

  /** A leaf of a dimension hierarchy. */
  record Attribute(int parent, long salt, LongUnaryOperator distribution) implements Child {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return distribution.applyAsLong(Hashing.hashValue(salt, values[parent]));
    }
  }

  /** The value of {@code parent} in another format: a natural id beside a surrogate id. */
  record Alias(int parent) implements Child {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return values[parent];
    }
  }

  /** A function that planted rows also obey, such as the month of a date. */
  record Derived(int parent, LongUnaryOperator function) implements Child {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return function.applyAsLong(values[parent]);
    }
  }

  /**
   * A function of two or three columns. If {@code parents[0]} is a {@link Measure} and holds a gap
   * value, a planted row may override the result.
   */
  record Formula(int[] parents, ToLongFunction<long[]> function) implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      return function.applyAsLong(values);
    }
  }

  /**
   * A number that is unique among the rows or headers with equal {@code scope} columns. One scope
   * column identifies a period, and {@code ordinal} is the offset in that period. The number is the
   * ordinal with gaps, rotated by a hash of the scope, so no proper subset of the scope is
   * sufficient. It occupies {@code digitCount} adjacent columns; with two, the second is the number
   * modulo {@code radix}.
   */
  record Serial(
      int[] scope,
      ToLongFunction<RowLayout.Position> ordinal,
      GappedSequence sequence,
      long modulus,
      int radix,
      int digitCount) {
    long computeRotation(long[] values) {
      long hash = sequence.salt();
      for (int column : scope) {
        hash = Hashing.hashValue(hash, values[column]);
      }
      return Hashing.toRange(hash, modulus);
    }

    long extractDigit(long number, int digitIndex) {
      if (digitCount == 1) {
        return number;
      }
      return digitIndex == 0 ? number / radix : number % radix;
    }
  }

  record SerialDigit(Serial serial, int digitIndex) implements Definition {
    @Override
    public long computeValue(RowLayout.Position position, long[] values) {
      long offset = serial.sequence().getBulkValue(serial.ordinal().applyAsLong(position));
      return serial.extractDigit(
          (offset + serial.computeRotation(values)) % serial.modulus(), digitIndex);
    }
  }
}
