package dev.keymine.engine.encoding.values;

import java.util.Arrays;

/**
 * Frame-of-reference bit packing. A block is one byte of width, the minimum, each value's
 * difference from the minimum, and one word of padding. It does not store the value count.
 */
public final class BitPacking {
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** The widest value that one unaligned word holds at any bit offset. Wider ones take 64 bits. */
  private static final int MAX_PACKED_BITS = 56;

  private BitPacking() {}

  public static byte[] pack(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    return pack(values, count, minimum, maximum - minimum);
  }

  /** Packs values that start near 0, without the cost of finding their minimum and maximum. */
  public static byte[] packIndexes(long[] values, int count) {
    long usedBits = 0;
    for (int i = 0; i < count; i++) {
      usedBits |= values[i];
    }
    return pack(values, count, 0, usedBits);
  }

  private static byte[] pack(long[] values, int count, long minimum, long range) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(range);
    if (width > MAX_PACKED_BITS) {
      width = Long.SIZE;
    }
    byte[] block = new byte[HEADER_BYTES + (int) (((long) count * width + 7) >>> 3) + Long.BYTES];
    block[0] = (byte) width;
    Words.set(block, 1, minimum);
    if (width == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        Words.set(block, HEADER_BYTES + i * Long.BYTES, values[i] - minimum);
      }
    } else if (width > 0) {
      packDifferences(values, count, minimum, width, block);
    }
    return block;
  }

  public static byte[] pack(int[] values, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = values[i];
    }
    return pack(scratch, count);
  }

  /** Joins neighbouring values while they fit one word, which saves most of the stores. */
  private static void packDifferences(
      long[] values, int count, long minimum, int width, byte[] block) {
    int groupSize = getGroupSize(width);
    int groupBits = groupSize * width;
    long pending = 0;
    int pendingBits = 0;
    int position = HEADER_BYTES;
    int i = 0;
    for (; i + groupSize <= count; i += groupSize) {
      long group = values[i] - minimum;
      if (groupSize > 1) {
        group |= (values[i + 1] - minimum) << width;
      }
      if (groupSize > 2) {
        group |= ((values[i + 2] - minimum) | (values[i + 3] - minimum) << width) << (2 * width);
      }
      pending |= group << pendingBits;
      pendingBits += groupBits;
      Words.set(block, position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    for (; i < count; i++, pendingBits += width) {
      pending |= (values[i] - minimum) << pendingBits;
    }
    Words.set(block, position, pending);
  }

  private static int getGroupSize(int width) {
    return 4 * width <= MAX_PACKED_BITS ? 4 : 2 * width <= MAX_PACKED_BITS ? 2 : 1;
  }

  /** Writes {@code count} values to {@code values}, starting at {@code offset}. */
  public static void unpack(byte[] block, int count, long[] values, int offset) {
    int width = block[0];
    long minimum = Words.get(block, 1);
    int end = offset + count;
    if (width == 0) {
      Arrays.fill(values, offset, end, minimum);
      return;
    }
    long mask = -1L >>> -width;
    int groupSize = getGroupSize(width);
    long bit = 0;
    int i = offset;
    if (groupSize == 4) {
      for (; i < end - 3; i += 4, bit += 4L * width) {
        long group = readBits(block, bit);
        values[i] = minimum + (group & mask);
        values[i + 1] = minimum + ((group >>> width) & mask);
        group >>>= 2 * width;
        values[i + 2] = minimum + (group & mask);
        values[i + 3] = minimum + ((group >>> width) & mask);
      }
    } else if (groupSize == 2) {
      for (; i < end - 1; i += 2, bit += 2L * width) {
        long group = readBits(block, bit);
        values[i] = minimum + (group & mask);
        values[i + 1] = minimum + ((group >>> width) & mask);
      }
    }
    for (; i < end; i++, bit += width) {
      values[i] = minimum + (readBits(block, bit) & mask);
    }
  }

  public static long[] unpack(byte[] block, int count) {
    long[] values = new long[count];
    unpack(block, count, values, 0);
    return values;
  }

  /** As {@link #unpack(byte[], int, long[], int)}, for values that fit an {@code int}. */
  static void unpackInts(byte[] block, int count, int[] values, int offset) {
    int width = block[0];
    long minimum = Words.get(block, 1);
    long mask = (1L << width) - 1;
    for (int i = 0; i < count; i++) {
      values[offset + i] = (int) (minimum + (readBits(block, (long) i * width) & mask));
    }
  }

  public static void gatherValues(byte[] block, int[] indexes, int count, long[] values) {
    int width = block[0];
    long minimum = Words.get(block, 1);
    long mask = width == 0 ? 0 : -1L >>> -width;
    for (int i = 0; i < count; i++) {
      values[i] = minimum + (readBits(block, (long) indexes[i] * width) & mask);
    }
  }

  private static long readBits(byte[] block, long bit) {
    return Words.get(block, HEADER_BYTES + (int) (bit >>> 3)) >>> (bit & 7);
  }
}
