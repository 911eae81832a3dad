package dev.keymine.storage.csv;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * A bit for every byte that is a quote, a backslash, the ASCII delimiter, or at most CR, computed a
 * window ahead of the parser. The text is copied to a {@code long[]} because the JIT compiler
 * vectorizes loops over such arrays, and because a {@code VarHandle} is slow until it is fully
 * compiled.
 */
final class SpecialByteIndex {
  private static final int WINDOW_BYTES = 8 << 10;

  /** Sets the high bit of every seven-bit byte above CR when added. */
  private static final long ABOVE_CR = (0x7f - '\r') * CsvBytes.ONES;

  /** Moves the high bits of a word's bytes to its top byte when multiplied. */
  private static final long GATHER = 0x0002040810204081L;

  private final long delimiters;
  private final long[] words = new long[WINDOW_BYTES / Long.BYTES];
  private final long[] masks = new long[WINDOW_BYTES / CsvBytes.BLOCK_BYTES];
  private LongBuffer text = LongBuffer.allocate(0);
  private int windowStart;

  SpecialByteIndex(byte delimiter) {
    delimiters = delimiter * CsvBytes.ONES;
  }

  void setText(byte[] data) {
    text = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    loadWindow(0);
  }

  /** Returns the bits of 64 bytes. {@code blockStart} is a multiple of 64, and never decreases. */
  long getMask(int blockStart) {
    if (blockStart - windowStart >= WINDOW_BYTES) {
      loadWindow(blockStart);
    }
    return masks[(blockStart - windowStart) >>> 6];
  }

  private void loadWindow(int start) {
    windowStart = start;
    int wordCount = Math.min(words.length, text.limit() - start / Long.BYTES);
    text.get(start / Long.BYTES, words, 0, wordCount);
    classifyWords(words, wordCount, delimiters);
    for (int i = 0; i < wordCount / 8; i++) {
      int first = 8 * i;
      masks[i] =
          words[first]
              | (words[first + 1] << 8)
              | (words[first + 2] << 16)
              | (words[first + 3] << 24)
              | (words[first + 4] << 32)
              | (words[first + 5] << 40)
              | (words[first + 6] << 48)
              | (words[first + 7] << 56);
    }
  }

  /** Replaces each word with the eight bits of its bytes. */
  private static void classifyWords(long[] words, int count, long delimiters) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long low = word & CsvBytes.LOW_BITS;
      long ordinary =
          ((low ^ delimiters) + CsvBytes.LOW_BITS)
              & ((low ^ CsvBytes.QUOTES) + CsvBytes.LOW_BITS)
              & ((low ^ CsvBytes.BACKSLASHES) + CsvBytes.LOW_BITS)
              & (low + ABOVE_CR);
      words[i] = ((~(ordinary | word) & CsvBytes.HIGH_BITS) * GATHER) >>> 56;
    }
  }
}
