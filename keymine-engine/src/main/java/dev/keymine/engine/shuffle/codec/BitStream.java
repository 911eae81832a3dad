package dev.keymine.engine.shuffle.codec;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;

/**
 * Bits that are either written or read in order, the lowest first. A list of values has a fixed
 * width, or is a list of <em>numbers</em>: each is the prefix code of its bit length, and then its
 * bits below the highest. Each such list starts with the lengths of its own prefix code.
 */
final class BitStream {
  /** A value and the bits of an incomplete byte fit one word. */
  static final int MAX_VALUE_BITS = 56;

  private static final int MAX_PREFIX_BITS = 8;
  static final int MAX_NUMBER_BITS = MAX_VALUE_BITS - MAX_PREFIX_BITS;

  private static final int TABLE_SIZE = 1 << MAX_PREFIX_BITS;
  private static final int BIT_LENGTH_BITS = 6;
  private static final int PREFIX_LENGTH_BITS = 4;

  /** The codes of a list are in this many runs, which a reader follows side by side. */
  private static final int RUN_COUNT = 3;

  private static final int RUN_SIZE_BITS = 18;

  /** The most numbers of a list. */
  static final int MAX_LIST_SIZE = 8192;

  private byte[] data;
  private long position;

  // By bit length.
  private final int[] prefixLengths = new int[Long.SIZE];
  private final int[] prefixes = new int[Long.SIZE];

  /** What replaces the highest bit of a shifted number with its prefix. */
  private final long[] addends = new long[TABLE_SIZE];

  /** By bit length for writing, and by the next bits for reading. */
  private final int[] entries = new int[TABLE_SIZE];

  /** Creates a stream for writing. */
  BitStream(int initialBytes) {
    data = new byte[initialBytes];
  }

  /** Creates a stream for reading. */
  BitStream(ByteSlice source) {
    data = source.data();
    position = (long) source.offset() * Byte.SIZE;
  }

  /** Returns the written bytes. */
  ByteSlice toSlice() {
    reserveValues(0);
    return new ByteSlice(data, 0, (int) Math.ceilDiv(position, Byte.SIZE));
  }

  void writeValue(long value, int bits) {
    reserveValues(1);
    insertBits(position, value);
    position += bits;
  }

  long readValue(int bits) {
    position += bits;
    return peekBits(data, position - bits) & RecordLayout.createMask(bits);
  }

  void writeValues(long[] values, int count, int bits) {
    reserveValues(count);
    byte[] target = data;
    int index = (int) (position >>> 3);
    int pendingBits = (int) (position & 7);
    long pending = target[index] & 0xFF;

    for (int i = 0; i < count; i++) {
      pending |= values[i] << pendingBits;
      pendingBits += bits;
      Words.set(target, index, pending);
      index += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    position += (long) count * bits;
  }

  void readValues(long[] values, int count, int bits) {
    byte[] source = data;
    long mask = RecordLayout.createMask(bits);
    long next = position;
    for (int i = 0; i < count; i++, next += bits) {
      values[i] = peekBits(source, next) & mask;
    }
    position = next;
  }

  /** {@code count} is positive, and each number has at most {@link #MAX_NUMBER_BITS}. */
  void writeNumbers(long[] numbers, int count) {
    int end = findLengthEnd(numbers, count);
    choosePrefixLengths(numbers, count, end);
    writeValue(end, BIT_LENGTH_BITS);
    for (int length = 0; length < end; length++) {
      writeValue(prefixLengths[length], PREFIX_LENGTH_BITS);
    }

    assignPrefixes(end);
    for (int length = 0; length < end; length++) {
      entries[length] = createEntry(length);
      addends[length] = prefixes[length] - (1L << length >>> 1 << prefixLengths[length]);
    }

    // The sizes of the first runs precede them.
    long sizePosition = position;
    position += (RUN_COUNT - 1) * RUN_SIZE_BITS;
    reserveValues(count);
    int runLength = count / RUN_COUNT;
    for (int run = 0; run < RUN_COUNT - 1; run++, sizePosition += RUN_SIZE_BITS) {
      long start = position;
      writeCodes(numbers, run * runLength, (run + 1) * runLength);
      insertBits(sizePosition, position - start);
    }
    writeCodes(numbers, (RUN_COUNT - 1) * runLength, count);
  }

  void readNumbers(long[] numbers, int count) {
    int end = (int) readValue(BIT_LENGTH_BITS);
    for (int length = 0; length < end; length++) {
      prefixLengths[length] = (int) readValue(PREFIX_LENGTH_BITS);
    }

    assignPrefixes(end);
    for (int length = 0; length < end; length++) {
      int prefixBits = prefixLengths[length];
      for (int i = prefixes[length]; i < TABLE_SIZE; i += 1 << prefixBits) {
        entries[i] = length << 16 | createEntry(length);
      }
    }
    readCodes(numbers, count);
  }

  static int countBits(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  /** Returns the bits of a whole code, and in the next byte those of its prefix. */
  private int createEntry(int bitLength) {
    return prefixLengths[bitLength] << 8 | (prefixLengths[bitLength] + Math.max(0, bitLength - 1));
  }

  /** Returns one more than the largest bit length. */
  private static int findLengthEnd(long[] numbers, int count) {
    long union = 0;
    for (int i = 0; i < count; i++) {
      union |= numbers[i];
    }
    return countBits(union) + 1;
  }

  /**
   * Gives each bit length its share of the table, by a sample and rounded down to a power of two.
   * The shares that have lost the most are then doubled, as far as they fit.
   */
  private void choosePrefixLengths(long[] numbers, int count, int end) {
    int[] shares = new int[Long.SIZE];
    int stride = Math.ceilDiv(count, TABLE_SIZE) | 1;
    for (int i = 0; i < count; i += stride) {
      shares[countBits(numbers[i])]++;
    }

    int sampleSize = Math.ceilDiv(count, stride);
    int freeCount = TABLE_SIZE;
    for (int length = 0; length < end; length++) {
      shares[length] = 1 + shares[length] * (TABLE_SIZE - end) / sampleSize;
      prefixLengths[length] = MAX_PREFIX_BITS + 1 - countBits(shares[length]);
      freeCount -= TABLE_SIZE >>> prefixLengths[length];
    }

    for (int eighths = 14; eighths >= 0 && freeCount > 0; eighths -= 2) {
      for (int length = 0; length < end; length++) {
        int size = TABLE_SIZE >>> prefixLengths[length];
        if (size <= freeCount && 8 * (shares[length] - 1) >= eighths * size) {
          freeCount -= size;
          prefixLengths[length]--;
        }
      }
    }
  }

  /** Assigns the canonical prefixes, each with its first bit lowest. */
  private void assignPrefixes(int end) {
    int[] starts = new int[MAX_PREFIX_BITS + 2];
    for (int length = 0; length < end; length++) {
      starts[prefixLengths[length] + 1] += TABLE_SIZE >>> prefixLengths[length];
    }
    for (int i = 1; i <= MAX_PREFIX_BITS; i++) {
      starts[i] += starts[i - 1];
    }
    for (int length = 0; length < end; length++) {
      prefixes[length] = Integer.reverse(starts[prefixLengths[length]]) >>> -MAX_PREFIX_BITS;
      starts[prefixLengths[length]] += TABLE_SIZE >>> prefixLengths[length];
    }
  }

  private void writeCodes(long[] numbers, int start, int end) {
    byte[] target = data;
    int[] table = entries;
    long[] lengthAddends = addends;
    int index = (int) (position >>> 3);
    int pendingBits = (int) (position & 7);
    long pending = target[index] & 0xFF;

    for (int i = start; i < end; i++) {
      long number = numbers[i];
      int length = countBits(number);
      int entry = table[length];
      pending |= ((number << (entry >>> 8)) + lengthAddends[length]) << pendingBits;
      pendingBits += entry & 0xFF;
      Words.set(target, index, pending);
      index += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    position = (long) index * Byte.SIZE + pendingBits;
  }

  private void readCodes(long[] numbers, int count) {
    int firstSize = (int) readValue(RUN_SIZE_BITS);
    int secondSize = (int) readValue(RUN_SIZE_BITS);
    byte[] source = data;
    int[] table = entries;
    long first = position;
    long second = first + firstSize;
    long third = second + secondSize;

    int runLength = count / RUN_COUNT;
    for (int i = 0; i < runLength; i++) {
      first = readCode(source, first, table, numbers, i);
      second = readCode(source, second, table, numbers, i + runLength);
      third = readCode(source, third, table, numbers, i + 2 * runLength);
    }
    for (int i = RUN_COUNT * runLength; i < count; i++) {
      third = readCode(source, third, table, numbers, i);
    }
    position = third;
  }

  /** Returns the position of the next code. */
  private static long readCode(byte[] source, long start, int[] table, long[] numbers, int index) {
    long bits = peekBits(source, start);
    int entry = table[(int) bits & (table.length - 1)];
    numbers[index] = (bits & ~(-1L << entry)) >>> (entry >>> 8) | 1L << (entry >>> 16) >>> 1;
    return start + (entry & 0xFF);
  }

  /** The stream has only zeros in the place of {@code value}. */
  private void insertBits(long bitIndex, long value) {
    int index = (int) (bitIndex >>> 3);
    Words.set(data, index, Words.get(data, index) | value << (bitIndex & 7));
  }

  private static long peekBits(byte[] source, long bitIndex) {
    return Words.get(source, (int) (bitIndex >>> 3)) >>> (bitIndex & 7);
  }

  private void reserveValues(int count) {
    long length = (position >>> 3) + (count + 2L) * Long.BYTES;
    if (length > data.length) {
      data = Arrays.copyOf(data, Math.toIntExact(length + data.length / 2));
    }
  }
}
