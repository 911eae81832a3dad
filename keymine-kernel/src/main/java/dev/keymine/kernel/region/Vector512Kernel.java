package dev.keymine.kernel.region;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The loops on vectors of 512 bits. Only {@link KernelSelector} may name this class. */
final class Vector512Kernel extends ScalarKernel {
  private static final VectorSpecies<Long> WORDS = LongVector.SPECIES_512;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final int LANE_COUNT = FieldMasks.BLOCK_WORD_COUNT;

  private static final long[] LANE_INDEXES = {0, 1, 2, 3, 4, 5, 6, 7};

  /** A constructor call would make the verifier of the caller load this class. */
  static SearchKernel create() {
    return new Vector512Kernel();
  }

  @Override
  public boolean isSupported() {
    return ByteVector.SPECIES_PREFERRED.length() >= BYTES.length();
  }

  @Override
  public void comparePairs(
      long[] records, long[] rows, int start, int end, FieldMasks masks, long[] sets) {
    Arrays.fill(sets, start, end, masks.comparedColumns);
    for (int i = start; i < end; i++) {
      int to = end;
      for (int word = 0; word < masks.lowBits.length; word += 2 * LANE_COUNT) {
        to =
            word + LANE_COUNT < masks.lowBits.length
                ? compareTwoBlocks(records, rows, i, to, masks, word, sets)
                : compareBlock(records, rows, i, to, masks, word, sets);
      }
      i = to;
      if (i < end) {
        super.comparePairs(records, rows, i, i + 1, masks, sets);
      }
    }
  }

  /**
   * Removes the columns that differ in one block: a byte shuffle moves the high bit of each piece
   * to the lane of its column. Returns {@code end}, or the first pair from whose rows a vector
   * would reach beyond the array.
   */
  private static int compareBlock(
      long[] records, long[] rows, int start, int end, FieldMasks masks, int word, long[] sets) {
    int lane = word / LANE_COUNT * 2 * Long.SIZE;
    LongVector lowBits = LongVector.fromArray(WORDS, masks.lowBits, word);
    ByteVector bytes0 = ByteVector.fromArray(BYTES, masks.flagBytes, lane);
    ByteVector bits0 = ByteVector.fromArray(BYTES, masks.flagBits, lane);
    ByteVector bytes1 = ByteVector.fromArray(BYTES, masks.flagBytes, lane + Long.SIZE);
    ByteVector bits1 = ByteVector.fromArray(BYTES, masks.flagBits, lane + Long.SIZE);
    int lastRow = records.length - masks.startWord - masks.lowBits.length;
    int offset = masks.startWord + word;
    for (int i = start; i < end; i++) {
      int first = (int) (rows[i] >>> 32);
      int second = (int) rows[i];
      if (((lastRow - first) | (lastRow - second)) < 0) {
        return i;
      }
      LongVector difference =
          LongVector.fromArray(WORDS, records, first + offset)
              .lanewise(VectorOperators.XOR, LongVector.fromArray(WORDS, records, second + offset));
      ByteVector flags = difference.and(lowBits).add(lowBits).or(difference).reinterpretAsBytes();
      sets[i] &=
          bytes0
              .selectFrom(flags)
              .and(bits0)
              .or(bytes1.selectFrom(flags).and(bits1))
              .eq((byte) 0)
              .toLong();
    }
    return end;
  }

  /** Takes half the time of two calls of {@link #compareBlock}. A helper would box its vectors. */
  private static int compareTwoBlocks(
      long[] records, long[] rows, int start, int end, FieldMasks masks, int word, long[] sets) {
    int lane = word / LANE_COUNT * 2 * Long.SIZE;
    LongVector lowBits = LongVector.fromArray(WORDS, masks.lowBits, word);
    LongVector nextLowBits = LongVector.fromArray(WORDS, masks.lowBits, word + LANE_COUNT);
    ByteVector bytes0 = ByteVector.fromArray(BYTES, masks.flagBytes, lane);
    ByteVector bits0 = ByteVector.fromArray(BYTES, masks.flagBits, lane);
    ByteVector bytes1 = ByteVector.fromArray(BYTES, masks.flagBytes, lane + Long.SIZE);
    ByteVector bits1 = ByteVector.fromArray(BYTES, masks.flagBits, lane + Long.SIZE);
    ByteVector bytes2 = ByteVector.fromArray(BYTES, masks.flagBytes, lane + 2 * Long.SIZE);
    ByteVector bits2 = ByteVector.fromArray(BYTES, masks.flagBits, lane + 2 * Long.SIZE);
    ByteVector bytes3 = ByteVector.fromArray(BYTES, masks.flagBytes, lane + 3 * Long.SIZE);
    ByteVector bits3 = ByteVector.fromArray(BYTES, masks.flagBits, lane + 3 * Long.SIZE);
    int lastRow = records.length - masks.startWord - masks.lowBits.length;
    int offset = masks.startWord + word;
    int nextOffset = offset + LANE_COUNT;
    for (int i = start; i < end; i++) {
      int first = (int) (rows[i] >>> 32);
      int second = (int) rows[i];
      if (((lastRow - first) | (lastRow - second)) < 0) {
        return i;
      }
      LongVector difference =
          LongVector.fromArray(WORDS, records, first + offset)
              .lanewise(VectorOperators.XOR, LongVector.fromArray(WORDS, records, second + offset));
      LongVector next =
          LongVector.fromArray(WORDS, records, first + nextOffset)
              .lanewise(
                  VectorOperators.XOR, LongVector.fromArray(WORDS, records, second + nextOffset));
      ByteVector flags = difference.and(lowBits).add(lowBits).or(difference).reinterpretAsBytes();
      ByteVector nextFlags = next.and(nextLowBits).add(nextLowBits).or(next).reinterpretAsBytes();
      sets[i] &=
          bytes0
              .selectFrom(flags)
              .and(bits0)
              .or(bytes1.selectFrom(flags).and(bits1))
              .or(bytes2.selectFrom(nextFlags).and(bits2))
              .or(bytes3.selectFrom(nextFlags).and(bits3))
              .eq((byte) 0)
              .toLong();
    }
    return end;
  }

  /** Counts the differing fields first, which leaves a fifth of the pairs to the table. */
  @Override
  public int screenPairs(PairScreen screen, Signatures group, int start, int end, long[] pairs) {
    return screen.retainPassing(
        group.words, pairs, listClosePairs(screen, group, start, end, pairs));
  }

  private static int listClosePairs(
      PairScreen screen, Signatures group, int start, int end, long[] pairs) {
    long[] signatures = group.words;
    long[] limits = group.distanceLimits;
    int size = group.size;
    LongVector lowBits = LongVector.broadcast(WORDS, screen.lowBits);
    LongVector highBits = LongVector.broadcast(WORDS, screen.highBits);
    LongVector lanes = LongVector.fromArray(WORDS, LANE_INDEXES, 0);
    int count = 0;
    // The lanes are the earlier rows, so that the inner loop ends only once for eight of them.
    for (int i = start; i < end; i += LANE_COUNT) {
      LongVector rows = LongVector.fromArray(WORDS, signatures, i);
      LongVector rowLimits = LongVector.fromArray(WORDS, limits, i);
      for (int j = i + 1; j < size; j++) {
        LongVector difference =
            rows.lanewise(VectorOperators.XOR, LongVector.broadcast(WORDS, signatures[j]));
        VectorMask<Long> close =
            difference
                .and(lowBits)
                .add(lowBits)
                .or(difference)
                .and(highBits)
                .lanewise(VectorOperators.BIT_COUNT)
                .lt(rowLimits.max(LongVector.broadcast(WORDS, limits[j])));
        lanes
            .add(LongVector.broadcast(WORDS, (long) j << 32 | i))
            .compress(close)
            .intoArray(pairs, count);
        count += close.trueCount();
      }
    }
    return count;
  }

  @Override
  public int copyMatching(
      long[][] source, int start, int end, Filter filter, long[][] target, int targetStart) {
    long[] sets = source[0];
    long[] rows = source[source.length - 1];
    long[] targetSets = target[0];
    long[] targetRows = target[source.length - 1];
    boolean hasRows = source.length > 1;
    LongVector path = LongVector.broadcast(WORDS, filter.path());
    LongVector fixed = LongVector.broadcast(WORDS, filter.fixed());
    LongVector rhs = LongVector.broadcast(WORDS, filter.rhs());

    int count = targetStart;
    int i = start;
    for (; i <= end - LANE_COUNT; i += LANE_COUNT) {
      LongVector set = LongVector.fromArray(WORDS, sets, i);
      VectorMask<Long> accepted =
          set.and(fixed).eq(path).and(set.and(rhs).compare(VectorOperators.NE, rhs));
      if (hasRows) {
        LongVector.fromArray(WORDS, rows, i).compress(accepted).intoArray(targetRows, count);
      }
      set.compress(accepted).intoArray(targetSets, count);
      count += accepted.trueCount();
    }
    return super.copyMatching(source, i, end, filter, target, count);
  }

  @Override
  public int findRefuter(long[] sets, int start, int end, long lhs, long rhs) {
    LongVector lhsLanes = LongVector.broadcast(WORDS, lhs);
    LongVector rhsLanes = LongVector.broadcast(WORDS, rhs);
    int i = start;
    for (; i <= end - LANE_COUNT; i += LANE_COUNT) {
      LongVector set = LongVector.fromArray(WORDS, sets, i);
      long refuters =
          set.and(lhsLanes)
              .eq(lhsLanes)
              .and(set.and(rhsLanes).compare(VectorOperators.NE, rhsLanes))
              .toLong();
      if (refuters != 0) {
        return i + Long.numberOfTrailingZeros(refuters);
      }
    }
    return super.findRefuter(sets, i, end, lhs, rhs);
  }

  @Override
  public long removeRefuted(long[] sets, long[] refuted, int start, int end, int column, long rhs) {
    LongVector bit = LongVector.broadcast(WORDS, 1L << column);
    long remaining = rhs;
    int i = start;
    for (; i <= end - 4 * LANE_COUNT && remaining != 0; i += 4 * LANE_COUNT) {
      LongVector union = LongVector.zero(WORDS);
      for (int j = i; j < i + 4 * LANE_COUNT; j += LANE_COUNT) {
        union =
            union.lanewise(
                VectorOperators.OR,
                LongVector.fromArray(WORDS, refuted, j),
                LongVector.fromArray(WORDS, sets, j).and(bit).eq(bit));
      }
      remaining &= ~union.reduceLanes(VectorOperators.OR);
    }
    return super.removeRefuted(sets, refuted, i, end, column, remaining);
  }

  @Override
  public int retainRefuters(
      long[] sets, long[] refuted, int start, int end, int column, long closure, int targetStart) {
    LongVector bit = LongVector.broadcast(WORDS, 1L << column);
    LongVector closureLanes = LongVector.broadcast(WORDS, closure);
    int count = targetStart;
    int i = start;
    for (; i <= end - LANE_COUNT; i += LANE_COUNT) {
      LongVector set = LongVector.fromArray(WORDS, sets, i);
      LongVector kept =
          LongVector.fromArray(WORDS, refuted, i)
              .lanewise(VectorOperators.AND, closureLanes, set.and(bit).eq(0));
      VectorMask<Long> refuting = kept.compare(VectorOperators.NE, 0);
      set.compress(refuting).intoArray(sets, count);
      kept.compress(refuting).intoArray(refuted, count);
      count += refuting.trueCount();
    }
    return super.retainRefuters(sets, refuted, i, end, column, closure, count);
  }
}
