package dev.keymine.engine.encoding.dictionary;

import dev.keymine.common.PrefixCodes;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A prefix code for the bytes of one dictionary's values. Two values are equal exactly if their
 * compressed forms are, so values are hashed, sent, compared and saved in that form, and are never
 * decompressed.
 */
public final class HuffmanCode {
  public static final int SYMBOL_COUNT = 1 << Byte.SIZE;

  /** The code lengths of a dictionary whose values are not compressed. */
  public static final byte[] NO_CODE_LENGTHS = {};

  /** Four codes and the bits of an incomplete byte fit one word. */
  private static final int MAX_CODE_BITS = 14;

  /** From this size on, values pay for a table with an entry for each two bytes. */
  private static final int MIN_PAIRED_BYTES = 512 << 10;

  private static final int GROUP_BYTES = 4;
  private static final int END_ENTRY = 1 << Byte.SIZE | 1;

  /** The largest ratio of compressed to original bytes that pays for the compression. */
  private static final double MAX_SIZE_RATIO = 0.85;

  /** By byte: its code, with the first bit lowest, above one byte that has the code's length. */
  private final int[] entries;

  private final boolean identity;

  /** Creates the canonical code with {@code codeLengths}, or the identity if there are none. */
  public HuffmanCode(byte[] codeLengths) {
    identity = codeLengths.length == 0;
    entries = PrefixCodes.createEntries(codeLengths);
  }

  /**
   * Returns a code length for every byte, also for those whose count is 0, or {@link
   * #NO_CODE_LENGTHS} if the code would save too little.
   */
  public static byte[] computeCodeLengths(long[] byteCounts) {
    long totalCount = Arrays.stream(byteCounts).sum();
    if (totalCount == 0) {
      return NO_CODE_LENGTHS;
    }
    long[] weights = Arrays.stream(byteCounts).map(count -> Math.max(1, count)).toArray();
    byte[] lengths = PrefixCodes.computeLengths(weights, MAX_CODE_BITS);
    return computeSizeRatio(lengths, byteCounts) <= MAX_SIZE_RATIO ? lengths : NO_CODE_LENGTHS;
  }

  /** Returns the ratio of compressed to original bytes for values with {@code byteCounts}. */
  public static double computeSizeRatio(byte[] codeLengths, long[] byteCounts) {
    if (codeLengths.length == 0) {
      return 1;
    }
    double bitCount = 0;
    for (int i = 0; i < byteCounts.length; i++) {
      bitCount += (double) byteCounts[i] * codeLengths[i];
    }
    return bitCount / Byte.SIZE / Math.max(1, Arrays.stream(byteCounts).sum());
  }

  /**
   * Returns the compressed {@code values}, in {@code buffers} unless this is the identity. NULL
   * stays NULL.
   */
  ColumnValues.Bytes compressValues(ValueBuffer values, LookupBuffers buffers) {
    ColumnValues.Bytes source = values.getValues();
    if (identity) {
      return source;
    }
    int count = values.getCount();
    long[] pairs =
        values.getDataBytes() < MIN_PAIRED_BYTES
            ? null
            : fillPairEntries(buffers.getLongs(SYMBOL_COUNT * SYMBOL_COUNT));
    long maxBytes = (long) values.getDataBytes() * MAX_CODE_BITS / Byte.SIZE + count;
    ColumnValues.Bytes target = buffers.getCompressedValues(count, Math.toIntExact(maxBytes));
    int position = 0;
    for (int i = 0; i < count; i++) {
      int length = source.lengths()[i];
      target.starts()[i] = position;
      if (length >= 0) {
        length =
            writeShorterForm(
                pairs, source.data(), source.starts()[i], length, target.data(), position);
        position += length;
      }
      target.lengths()[i] = length;
    }
    return target;
  }

  /**
   * Writes the compressed value or, if that is longer, the original and a zero byte, with which no
   * compressed value ends. Returns the number of bytes.
   */
  private int writeShorterForm(
      long @Nullable [] pairs, byte[] source, int start, int length, byte[] target, int position) {
    int compressedLength = compressValue(pairs, source, start, length, target, position);
    if (compressedLength <= length + 1) {
      return compressedLength;
    }
    System.arraycopy(source, start, target, position, length);
    target[position + length] = 0;
    return length + 1;
  }

  /** Writes the codes, a 1 bit that marks their end, and 0 bits. Returns the number of bytes. */
  private int compressValue(
      long @Nullable [] pairs,
      byte[] source,
      int start,
      int length,
      byte[] target,
      int targetStart) {
    int[] table = entries;
    int position = targetStart;
    long pending = 0;
    int pendingBits = 0;
    int tailStart = start + (length & -GROUP_BYTES);
    for (int i = start; i < tailStart; i += GROUP_BYTES) {
      int word = (int) Words.get(source, i);
      long first =
          pairs == null
              ? joinEntries(table[word & 0xff], table[word >>> 8 & 0xff])
              : pairs[word & 0xffff];
      long second =
          pairs == null
              ? joinEntries(table[word >>> 16 & 0xff], table[word >>> 24])
              : pairs[word >>> 16];
      pending |= joinCodes(first, second) << pendingBits;
      pendingBits += (int) (first + second) & 0xff;
      Words.set(target, position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    int word = (int) Words.get(source, tailStart);
    int tailBytes = length & (GROUP_BYTES - 1);
    int first = table[word & 0xff] & -tailBytes >> 31;
    int second = table[word >>> 8 & 0xff] & (1 - tailBytes) >> 31;
    int third = table[word >>> 16 & 0xff] & (2 - tailBytes) >> 31;
    pending |=
        (joinCodes(first, second) | joinCodes(third, END_ENTRY) << (first + second)) << pendingBits;
    pendingBits += (first + second + third) & 0xff;
    Words.set(target, position, pending);
    return position + (pendingBits >>> 3) + 1 - targetStart;
  }

  /** A shift uses only the low bits of its distance, which are an entry's length. */
  private static long joinCodes(long first, long second) {
    return first >>> Byte.SIZE | second >>> Byte.SIZE << first;
  }

  private static long joinEntries(int first, int second) {
    return joinCodes(first, second) << Byte.SIZE | ((first + second) & 0xff);
  }

  private long[] fillPairEntries(long[] pairs) {
    for (int second = 0; second < SYMBOL_COUNT; second++) {
      for (int first = 0; first < SYMBOL_COUNT; first++) {
        pairs[second * SYMBOL_COUNT + first] = joinEntries(entries[first], entries[second]);
      }
    }
    return pairs;
  }
}
