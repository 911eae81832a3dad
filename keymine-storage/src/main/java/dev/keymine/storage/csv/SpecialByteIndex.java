package dev.keymine.storage.csv;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Two bits for every byte, computed a window ahead of the parser: whether it is the ASCII
 * delimiter, and whether it is another special byte, that is a quote, a backslash, or at most CR.
 * The text is copied to a {@code long[]} because the JIT compiler vectorizes loops over such
 * arrays, and because a {@code VarHandle} is slow until it is fully compiled.
 */
final class SpecialByteIndex {
  private static final int WINDOW_BYTES = 8 << 10;

  /** Sets the high bit of every seven-bit byte above CR when added. */
  private static final long ABOVE_CR = (0x7f - '\r') * CsvBytes.ONES;

  /** Moves the high bits of a word's bytes to its top byte when multiplied. */
  private static final long GATHER = 0x0002040810204081L;

  private final long delimiters;
  private final long[] words = new long[WINDOW_BYTES / Long.BYTES];
  private final long[] wordBits = new long[WINDOW_BYTES / Long.BYTES];
  private final long[] delimiterMasks = new long[WINDOW_BYTES / CsvBytes.BLOCK_BYTES];
  private final long[] specialMasks = new long[WINDOW_BYTES / CsvBytes.BLOCK_BYTES];
  private LongBuffer text = LongBuffer.allocate(0);
  private int windowStart;

  SpecialByteIndex(byte delimiter) {
    delimiters = delimiter * CsvBytes.ONES;
  }

  void setText(byte[] data) {
    text = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    loadWindow(0);
  }

  /** Returns the index of 64 bytes. {@code blockStart} is a multiple of 64, and never decreases. */
  int loadBlock(int blockStart) {
    if (blockStart - windowStart >= WINDOW_BYTES) {
      loadWindow(blockStart);
    }
    return (blockStart - windowStart) >>> 6;
  }

  long getDelimiterMask(int blockIndex) {
    return delimiterMasks[blockIndex];
  }

  long getSpecialMask(int blockIndex) {
    return specialMasks[blockIndex];
  }

  /** Returns the offset of the first special byte from {@code offset}. There must be one. */
  int findSpecial(int offset) {
    int blockStart = offset & -CsvBytes.BLOCK_BYTES;
    long mask = getSpecialMask(loadBlock(blockStart)) & (-1L << offset);
    while (mask == 0) {
      blockStart += CsvBytes.BLOCK_BYTES;
      mask = getSpecialMask(loadBlock(blockStart));
    }
    return blockStart + Long.numberOfTrailingZeros(mask);
  }

  private void loadWindow(int start) {
    windowStart = start;
    int wordCount = Math.min(words.length, text.limit() - start / Long.BYTES);
    text.get(start / Long.BYTES, words, 0, wordCount);
    markDelimiters(words, wordCount, delimiters, wordBits);
    markSpecials(words, wordCount, wordBits);
    for (int i = 0; i < wordCount / 8; i++) {
      long low = joinFour(wordBits, 8 * i);
      long high = joinFour(wordBits, 8 * i + 4);
      long delimiterMask = (low & 0xffffffffL) | (high << 32);
      delimiterMasks[i] = delimiterMask;
      specialMasks[i] = ((low >>> 32) | (high & -1L << 32)) & ~delimiterMask;
    }
  }

  private static void markDelimiters(long[] words, int count, long delimiters, long[] bits) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      bits[i] =
          gatherZeroBits(word | (((word & CsvBytes.LOW_BITS) ^ delimiters) + CsvBytes.LOW_BITS));
    }
  }

  /** Adds the eight bits of each word to the high half of {@code bits}. */
  private static void markSpecials(long[] words, int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long low = word & CsvBytes.LOW_BITS;
      long ordinary =
          ((low ^ CsvBytes.QUOTES) + CsvBytes.LOW_BITS)
              & ((low ^ CsvBytes.BACKSLASHES) + CsvBytes.LOW_BITS)
              & (low + ABOVE_CR);
      bits[i] |= gatherZeroBits(ordinary | word) << 32;
    }
  }

  /** Returns a bit for each byte of {@code word} whose high bit is zero. */
  private static long gatherZeroBits(long word) {
    return ((~word & CsvBytes.HIGH_BITS) * GATHER) >>> 56;
  }

  private static long joinFour(long[] bits, int first) {
    return bits[first] | (bits[first + 1] << 8) | (bits[first + 2] << 16) | (bits[first + 3] << 24);
  }
}
