package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The loops on the processor's widest vectors. Only {@link KernelSelector} may name this class. */
final class VectorKernel extends ScalarKernel {
  private static final VectorSpecies<Long> WORDS =
      LongVector.SPECIES_PREFERRED.length() > BLOCK_WORD_COUNT
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = WORDS.length();
  private static final VectorSpecies<Integer> ROWS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(LANE_COUNT * Integer.SIZE));

  /** Two lanes gain nothing on loops that compress vectors, and NEON has no such instruction. */
  private static final boolean COMPRESSES = LANE_COUNT > 2;

  /** A constructor call would make the verifier of the caller load this class. */
  static SearchKernel create() {
    return new VectorKernel();
  }

  @Override
  public boolean isSupported() {
    return LANE_COUNT > 1;
  }

  @Override
  public boolean prefersAlignedRecords() {
    return true;
  }

  @Override
  public void listPairs(
      int[] rows, int partnerStart, int partnerEnd, int start, int end, long[] pairs, int offset) {
    int count = offset;
    for (int partner = partnerStart; partner < partnerEnd; partner++) {
      LongVector first = LongVector.broadcast(WORDS, (long) rows[partner] << 32);
      int from = Math.max(start, partner + 1);
      int i = from;
      do {
        first
            .or(IntVector.fromArray(ROWS, rows, i).convertShape(VectorOperators.I2L, WORDS, 0))
            .intoArray(pairs, count + i - from);
        i += LANE_COUNT;
      } while (i < end);
      count += end - from;
    }
  }

  @Override
  public void comparePairs(
      long[] records, long[] rows, int start, int end, FieldMasks masks, long[] sets) {
    FieldMasks byteMasks = masks.byteMasks;
    if (byteMasks == null) {
      super.comparePairs(records, rows, start, end, masks, sets);
      return;
    }
    Arrays.fill(sets, start, end, byteMasks.comparedColumns);
    int block = 0;
    for (; block + 1 < byteMasks.columns.length; block += 2) {
      compareTwoBlocks(records, rows, start, end, byteMasks, block, sets);
    }
    if (block < byteMasks.columns.length) {
      compareBlock(records, rows, start, end, byteMasks, block, sets);
    }
  }

  private static void compareBlock(
      long[] records, long[] rows, int start, int end, FieldMasks masks, int block, long[] sets) {
    int word = masks.startWord + block * BLOCK_WORD_COUNT;
    long lowBits = masks.lowBits[block];
    long highBits = masks.highBits[block];
    long columns = masks.columns[block];
    for (int i = start; i < end; i++) {
      long differing = ~findEqualBytes(records, rows[i], word);
      sets[i] &= ~RecordLayout.findNonZero(differing, lowBits, highBits, columns);
    }
  }

  private static void compareTwoBlocks(
      long[] records, long[] rows, int start, int end, FieldMasks masks, int block, long[] sets) {
    int word = masks.startWord + block * BLOCK_WORD_COUNT;
    long lowBits = masks.lowBits[block];
    long highBits = masks.highBits[block];
    long columns = masks.columns[block];
    long nextLowBits = masks.lowBits[block + 1];
    long nextHighBits = masks.highBits[block + 1];
    long nextColumns = masks.columns[block + 1];
    for (int i = start; i < end; i++) {
      long pair = rows[i];
      long differing = ~findEqualBytes(records, pair, word);
      long next = ~findEqualBytes(records, pair, word + BLOCK_WORD_COUNT);
      sets[i] &=
          ~(RecordLayout.findNonZero(differing, lowBits, highBits, columns)
              | RecordLayout.findNonZero(next, nextLowBits, nextHighBits, nextColumns));
    }
  }

  @Override
  public int retainPairs(
      long[] sets, long[] rows, int start, int end, Filter filter, long required) {
    if (!COMPRESSES) {
      return super.retainPairs(sets, rows, start, end, filter, required);
    }
    LongVector path = LongVector.broadcast(WORDS, filter.path());
    LongVector fixed = LongVector.broadcast(WORDS, filter.fixed());
    LongVector rhs = LongVector.broadcast(WORDS, filter.rhs());
    LongVector requiredLanes = LongVector.broadcast(WORDS, required);
    // Lanes beyond the end differ on no RHS.
    LongVector.broadcast(WORDS, -1).intoArray(sets, end);
    int count = start;
    for (int i = start; i < end; i += LANE_COUNT) {
      LongVector set = LongVector.fromArray(WORDS, sets, i);
      VectorMask<Long> accepted =
          set.and(fixed)
              .eq(path)
              .and(set.and(rhs).compare(VectorOperators.NE, rhs))
              .and(set.or(SetBuffer.KEY_SET).and(requiredLanes).compare(VectorOperators.NE, 0));
      LongVector.fromArray(WORDS, rows, i).compress(accepted).intoArray(rows, count);
      set.compress(accepted).intoArray(sets, count);
      count += accepted.trueCount();
    }
    return count;
  }

  /** Returns a bit for each equal byte in the block at {@code word} of a pair of records. */
  private static long findEqualBytes(long[] records, long pair, int word) {
    int first = (int) (pair >>> 32) + word;
    int second = (int) pair + word;
    long equal = 0;
    for (int w = 0; w < BLOCK_WORD_COUNT; w += LANE_COUNT) {
      equal |=
          LongVector.fromArray(WORDS, records, first + w)
                  .reinterpretAsBytes()
                  .eq(LongVector.fromArray(WORDS, records, second + w).reinterpretAsBytes())
                  .toLong()
              << (w * Long.BYTES);
    }
    return equal;
  }

  @Override
  public void uniteDifferences(
      long[] records, int[] rows, int start, int end, int wordCount, long[] differences) {
    if (wordCount < LANE_COUNT) {
      super.uniteDifferences(records, rows, start, end, wordCount, differences);
      return;
    }
    // The last vectors overlap, so that none reaches beyond its record.
    for (int word = 0; word < wordCount; word += 2 * LANE_COUNT) {
      int low = Math.min(word, wordCount - LANE_COUNT);
      int high = Math.min(word + LANE_COUNT, wordCount - LANE_COUNT);
      LongVector firstLow = LongVector.fromArray(WORDS, records, rows[start] + low);
      LongVector firstHigh = LongVector.fromArray(WORDS, records, rows[start] + high);
      LongVector lowUnion = LongVector.zero(WORDS);
      LongVector highUnion = lowUnion;
      for (int i = start + 1; i < end; i++) {
        int row = rows[i];
        lowUnion =
            LongVector.fromArray(WORDS, records, row + low)
                .lanewise(VectorOperators.XOR, firstLow)
                .or(lowUnion);
        highUnion =
            LongVector.fromArray(WORDS, records, row + high)
                .lanewise(VectorOperators.XOR, firstHigh)
                .or(highUnion);
      }
      lowUnion.intoArray(differences, low);
      highUnion.intoArray(differences, high);
    }
  }

  @Override
  public void scorePairs(
      BitPlanes planes,
      int start,
      int end,
      int threshold,
      int firstWord,
      int endWord,
      long[] masks) {
    for (int w = firstWord & -LANE_COUNT; w < endWord; w += LANE_COUNT) {
      scoreWords(planes, start, end, w, ScoreFilter.MAX_THRESHOLD - threshold, masks);
    }
  }

  private static void scoreWords(
      BitPlanes planes, int start, int end, int w, long initialCount, long[] masks) {
    long[] words = planes.words;
    for (int row = start; row < end; row++) {
      LongVector ones = LongVector.broadcast(WORDS, -(initialCount & 1));
      LongVector twos = LongVector.broadcast(WORDS, -(initialCount >> 1 & 1));
      LongVector fours = LongVector.broadcast(WORDS, -(initialCount >> 2 & 1));
      LongVector eights = LongVector.broadcast(WORDS, -(initialCount >> 3 & 1));
      LongVector sixteens = LongVector.broadcast(WORDS, -(initialCount >> 4 & 1));
      LongVector passing = LongVector.broadcast(WORDS, -(initialCount >> 5));
      int input = 0;
      for (; input < planes.additionEnd; input += ScoreFilter.STEP_SIZE) {
        LongVector first = LongVector.fromArray(WORDS, words, planes.findPlane(input, row) + w);
        LongVector second =
            LongVector.fromArray(WORDS, words, planes.findPlane(input + 1, row) + w);
        LongVector two = LongVector.fromArray(WORDS, words, planes.findPlane(input + 2, row) + w);
        LongVector four = LongVector.fromArray(WORDS, words, planes.findPlane(input + 3, row) + w);
        LongVector odd = first.lanewise(VectorOperators.XOR, second);
        LongVector carry = first.and(second).or(odd.and(ones));
        ones = ones.lanewise(VectorOperators.XOR, odd);
        odd = carry.lanewise(VectorOperators.XOR, two);
        carry = carry.and(two).or(odd.and(twos));
        twos = twos.lanewise(VectorOperators.XOR, odd);
        odd = carry.lanewise(VectorOperators.XOR, four);
        carry = carry.and(four).or(odd.and(fours));
        fours = fours.lanewise(VectorOperators.XOR, odd);
        LongVector highCarry = carry.and(eights);
        eights = eights.lanewise(VectorOperators.XOR, carry);
        passing = passing.or(highCarry.and(sixteens));
        sixteens = sixteens.lanewise(VectorOperators.XOR, highCarry);
      }
      for (; input < planes.ruleEnd; input += ScoreFilter.STEP_SIZE) {
        LongVector rhs = LongVector.fromArray(WORDS, words, planes.findPlane(input + 3, row) + w);
        passing =
            LongVector.fromArray(WORDS, words, planes.findPlane(input, row) + w)
                .and(LongVector.fromArray(WORDS, words, planes.findPlane(input + 1, row) + w))
                .and(LongVector.fromArray(WORDS, words, planes.findPlane(input + 2, row) + w))
                .and(rhs.lanewise(VectorOperators.XOR, -1L))
                .or(passing);
      }
      for (; input < planes.inputEnd; input++) {
        LongVector excluded = LongVector.fromArray(WORDS, words, planes.findPlane(input, row) + w);
        passing = passing.and(excluded.lanewise(VectorOperators.XOR, -1L));
      }
      passing
          .and(
              LongVector.fromArray(
                  WORDS, words, BitPlanes.FULL_PLANE * BitPlanes.TILE_WORD_COUNT + w))
          .intoArray(masks, row % Long.SIZE * BitPlanes.TILE_WORD_COUNT + w);
    }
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
    for (; COMPRESSES && i <= end - LANE_COUNT; i += LANE_COUNT) {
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
    for (; COMPRESSES && i <= end - LANE_COUNT; i += LANE_COUNT) {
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
