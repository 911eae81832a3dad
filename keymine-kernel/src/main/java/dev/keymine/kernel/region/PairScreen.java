package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides the last branches of a node for nearly all pairs of a group, in a few instructions each.
 * Splitting by such unselective columns would hardly lower the number of pairs.
 *
 * <p>A row's <em>signature</em> is one word. It has a field with the low bits of the code of each
 * of a few columns, so the fields on which two signatures differ are columns on which the rows
 * differ. A table has, for each such pattern, the right-hand sides that are unrefuted if the rows
 * agree on all other columns. Those are a byte: a bit for each of the seven that are open most
 * often, which are the columns that rarely differ, and one for the rest. The low byte of a
 * signature marks those on which the row differs from the first of its group.
 */
final class PairScreen {
  static final int MAX_COLUMN_COUNT = 14;

  private static final int MAX_FIELD_BITS = 8;
  private static final int RECENT_PAIR_COUNT = 1 << 16;
  private static final int MIN_RECORDED_PASS_COUNT = 128;

  /** The first branch of the node that this screen decides. */
  final int branchIndex;

  /** Whether it reads aligned records. */
  final boolean aligned;

  /** The share of the recent pairs that has passed. Threads may lose each other's updates. */
  float passRate;

  /** By record word, the bits that a signature takes. */
  private final long[] recordBits;

  final long lowBits;
  final long highBits;

  /** The right-hand sides that have a bit in the table. The key bit stands for all others. */
  private final long markedRhs;

  private final byte[] table;

  /** By the low byte of a signature, how many differing fields rule out all that it marks. */
  private final byte[] distanceLimits = new byte[1 << Byte.SIZE];

  /**
   * Creates a screen.
   *
   * @param offsets the bit offsets of the columns in a record, ascending
   * @param openRhs by the subset of the columns on which a pair differs, the first word of what it
   *     may violate
   * @param samples compared pairs of {@code records}
   */
  PairScreen(
      int branchIndex,
      int[] offsets,
      int[] codeBits,
      long[] openRhs,
      long[] records,
      boolean aligned,
      SetBuffer samples) {
    this.aligned = aligned;
    this.branchIndex = branchIndex;
    int[] widths = chooseWidths(codeBits);
    BitSet taken = new BitSet();
    long high = 0;
    int end = Byte.SIZE;
    for (int i = 0; i < codeBits.length; i++) {
      taken.set(offsets[i], offsets[i] + widths[i]);
      end += widths[i];
      high |= 1L << (end - 1);
    }
    recordBits = taken.toLongArray();
    highBits = high;
    lowBits = RecordLayout.createMask(end) & ~high & -(1 << Byte.SIZE);
    long[] sampledRhs = lookUpSamples(openRhs, records, samples);
    markedRhs = chooseMarkedRhs(sampledRhs);
    table = new byte[openRhs.length];
    int[] marksByDistance = new int[codeBits.length + 1];
    for (int pattern = 0; pattern < table.length; pattern++) {
      table[pattern] = (byte) markRhs(openRhs[pattern]);
      marksByDistance[Integer.bitCount(pattern)] |= table[pattern];
    }
    for (int marks = 0; marks < distanceLimits.length; marks++) {
      int limit = marksByDistance.length;
      while (limit > 0 && (marksByDistance[limit - 1] & marks) == 0) {
        limit--;
      }
      distanceLimits[marks] = (byte) limit;
    }
    int passCount = 0;
    for (int i = 0; i < samples.size; i++) {
      // Another pair stands for the differences from the group's first row.
      long differing = ~(samples.words[0][i] & samples.words[0][(i + 1) % samples.size]);
      passCount += (markRhs(sampledRhs[i]) & markRhs(differing)) == 0 ? 0 : 1;
    }
    passRate = (float) passCount / samples.size;
  }

  void updatePassRate(double passCount, double pairCount) {
    // Most small groups leave the cache line alone.
    if (Math.max(passCount, passRate * pairCount) > MIN_RECORDED_PASS_COUNT) {
      passRate =
          (float) ((passRate * RECENT_PAIR_COUNT + passCount) / (RECENT_PAIR_COUNT + pairCount));
    }
  }

  int getByteCount() {
    return table.length;
  }

  /**
   * Replaces the words of {@code group}, which are the agree sets of the rows from {@code start} on
   * with one row, by the signatures of those rows.
   */
  void computeSignatures(long[] records, int[] rows, int start, Signatures group) {
    for (int i = 0; i < group.size; i++) {
      int marks = (int) Long.compress(~group.words[i], markedRhs) | 1;
      group.words[i] = marks;
      group.distanceLimits[i] = distanceLimits[marks];
    }
    addFields(records, rows, start, group.size, group.words);
  }

  /** Appends the passing pairs of row {@code index} and a later one, and returns their end. */
  int addPassing(long[] signatures, int index, int size, long[] pairs, int start) {
    long signature = signatures[index];
    byte[] marks = table;
    long low = lowBits;
    long high = highBits;
    int count = start;
    for (int i = index + 1; i < size; i++) {
      long other = signatures[i];
      if ((marks[findPattern(signature ^ other, low, high)] & 0xFF & (int) (signature | other))
          != 0) {
        pairs[count++] = (long) i << 32 | index;
      }
    }
    return count;
  }

  /**
   * Keeps those of {@code pairs} that pass and have the later row first, and returns their number.
   */
  int retainPassing(long[] signatures, long[] pairs, int pairCount) {
    byte[] marks = table;
    long low = lowBits;
    long high = highBits;
    int count = 0;
    for (int i = 0; i < pairCount; i++) {
      long pair = pairs[i];
      long first = signatures[(int) (pair >>> 32)];
      long second = signatures[(int) pair];
      int open = marks[findPattern(first ^ second, low, high)] & 0xFF & (int) (first | second);
      pairs[count] = pair;
      count += (-open & ((int) pair - (int) (pair >>> 32))) >>> 31;
    }
    return count;
  }

  private static int findPattern(long difference, long low, long high) {
    return (int) Long.compress(((difference & low) + low) | difference, high);
  }

  private void addFields(long[] records, int[] rows, int start, int count, long[] signatures) {
    for (int w = 0, shift = Byte.SIZE;
        w < recordBits.length;
        shift += Long.bitCount(recordBits[w++])) {
      long bits = recordBits[w];
      for (int i = 0; bits != 0 && i < count; i++) {
        signatures[i] |= Long.compress(records[rows[start + i] + w], bits) << shift;
      }
    }
  }

  private int markRhs(long rhs) {
    long others = rhs & ~markedRhs;
    return (int) (Long.compress(rhs, markedRhs) | (others | -others) >>> 63);
  }

  private long[] lookUpSamples(long[] openRhs, long[] records, SetBuffer samples) {
    long[] pairs = samples.words[samples.words.length - 1];
    int[] rows = new int[2 * samples.size];
    Arrays.setAll(rows, i -> (int) (pairs[i / 2] >>> (i % 2 * Integer.SIZE)));
    long[] signatures = new long[rows.length];
    addFields(records, rows, 0, rows.length, signatures);
    long[] sampledRhs = new long[samples.size];
    Arrays.setAll(
        sampledRhs,
        i -> openRhs[findPattern(signatures[2 * i] ^ signatures[2 * i + 1], lowBits, highBits)]);
    return sampledRhs;
  }

  private static long chooseMarkedRhs(long[] sampledRhs) {
    int[] counts = new int[Long.SIZE];
    for (long rhs : sampledRhs) {
      for (long rest = rhs & ~SetBuffer.KEY_SET; rest != 0; rest &= rest - 1) {
        counts[Long.numberOfTrailingZeros(rest)]++;
      }
    }
    long marked = SetBuffer.KEY_SET;
    while (Long.bitCount(marked) < Byte.SIZE) {
      int best = Long.numberOfTrailingZeros(~marked);
      for (int column = best + 1; column < Long.SIZE; column++) {
        best = (marked >>> column & 1) == 0 && counts[column] > counts[best] ? column : best;
      }
      marked |= 1L << best;
    }
    return marked;
  }

  /** Divides the bits of a signature evenly among the columns that can use them. */
  private static int[] chooseWidths(int[] codeBits) {
    int[] widths = new int[codeBits.length];
    int freeCount = Long.SIZE - Byte.SIZE;
    for (int width = 0; width < MAX_FIELD_BITS; width++) {
      for (int i = codeBits.length - 1; i >= 0 && freeCount > 0; i--) {
        if (width < codeBits[i]) {
          widths[i]++;
          freeCount--;
        }
      }
    }
    return widths;
  }
}
