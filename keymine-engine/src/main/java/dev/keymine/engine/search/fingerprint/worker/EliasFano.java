package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.rpc.ByteSlice;

/**
 * The Elias-Fano code of a non-decreasing list of integers, which takes about {@code 2 + log2(mean
 * gap)} bits for each. A list is its length, the number of low bits, the low bits of all values,
 * and then a bitmap in which value {@code i} sets the bit {@code i + (value >>> lowBits)}.
 */
final class EliasFano {
  private static final int HEADER_BYTES = Integer.BYTES + 1;
  private static final int MAX_LOW_BITS = 28;
  private static final ByteSlice EMPTY = ByteSlice.allocate(0);

  private EliasFano() {}

  /** Encodes the non-negative {@code values} from {@code start} to {@code end}. */
  static ByteSlice encodeValues(int[] values, int start, int end) {
    int count = end - start;
    if (count == 0) {
      return EMPTY;
    }
    int lowBits =
        Math.min(MAX_LOW_BITS, 31 - Integer.numberOfLeadingZeros(values[end - 1] / count | 1));
    int bitmapOffset = getBitmapOffset(count, lowBits);
    ByteSlice list =
        ByteSlice.allocate(
            bitmapOffset + Math.ceilDiv(count + (values[end - 1] >>> lowBits), Byte.SIZE));

    list.setWord(0, count | (long) lowBits << Integer.SIZE);
    if (lowBits > 0) {
      packLowBits(values, start, end, lowBits, list);
    }
    long word = 0;
    int wordStart = 0;
    for (int i = 0; i < count; i++) {
      int bit = i + (values[start + i] >>> lowBits);
      if (bit - wordStart >= Long.SIZE) {
        list.setWord(bitmapOffset + (wordStart >>> 3), word);
        wordStart = bit & -Long.SIZE;
        word = 0;
      }
      word |= 1L << bit;
    }
    list.setWord(bitmapOffset + (wordStart >>> 3), word);
    return list;
  }

  static int getCount(ByteSlice list) {
    return list.length() == 0 ? 0 : (int) list.getWord(0);
  }

  /** Writes the values of {@code list} to {@code values}, from {@code start} on. */
  static void decodeValues(ByteSlice list, int[] values, int start) {
    int count = getCount(list);
    if (count == 0) {
      return;
    }
    int lowBits = list.data()[list.offset() + Integer.BYTES];
    int bitmapOffset = getBitmapOffset(count, lowBits);
    int decodedCount = 0;
    for (int firstBit = 0; decodedCount < count; firstBit += Long.SIZE) {
      long word = list.getWord(bitmapOffset + (firstBit >>> 3));
      // The last word may extend beyond the list.
      int wordEnd = Math.min(count, decodedCount + Long.bitCount(word));
      for (; decodedCount < wordEnd; decodedCount++, word &= word - 1) {
        values[start + decodedCount] = firstBit + Long.numberOfTrailingZeros(word) - decodedCount;
      }
    }
    int lowMask = (1 << lowBits) - 1;
    long bit = HEADER_BYTES * Byte.SIZE;
    for (int i = start; lowBits > 0 && i < start + count; i++, bit += lowBits) {
      int low = (int) (list.getWord((int) (bit >>> 3)) >>> (bit & 7)) & lowMask;
      values[i] = values[i] << lowBits | low;
    }
  }

  private static int getBitmapOffset(int count, int lowBits) {
    return HEADER_BYTES + (int) Math.ceilDiv((long) count * lowBits, Byte.SIZE);
  }

  /** Joins two values for each store, which holds 56 new bits. */
  private static void packLowBits(int[] values, int start, int end, int lowBits, ByteSlice list) {
    int lowMask = (1 << lowBits) - 1;
    long pending = 0;
    int pendingBits = 0;
    int position = HEADER_BYTES;
    for (int i = start; i < end; i += 2) {
      long second = i + 1 < end ? values[i + 1] & lowMask : 0;
      pending |= ((values[i] & lowMask) | second << lowBits) << pendingBits;
      pendingBits += 2 * lowBits;
      list.setWord(position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }
}
