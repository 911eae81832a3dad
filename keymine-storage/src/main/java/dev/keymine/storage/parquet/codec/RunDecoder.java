package dev.keymine.storage.parquet.codec;

import java.util.Arrays;
import java.util.Objects;

/**
 * Reads Parquet's hybrid of run-length encoding and bit packing, in pieces. Hardwood's decoder
 * cannot skip to a row, or tell that a range has no NULL without writing its levels.
 */
public final class RunDecoder {
  private final byte[] data;
  private final int end;
  private final int bitWidth;

  /** The next bit of a bit-packed run, or of the header that follows the current run. */
  private long bitOffset;

  private long remainingCount;
  private boolean packed;
  private int repeatedValue;

  /** At least 8 bytes of {@code data} follow {@code end}. */
  public RunDecoder(byte[] data, int start, int end, int bitWidth) {
    this.data = data;
    this.end = end;
    this.bitWidth = Objects.checkIndex(bitWidth, Integer.SIZE + 1);
    bitOffset = (long) start * Byte.SIZE;
  }

  /** Returns a decoder of plain booleans, which are one bit-packed run without a header. */
  public static RunDecoder ofBits(byte[] data, int start, int end) {
    RunDecoder decoder = new RunDecoder(data, start, end, 1);
    decoder.packed = true;
    decoder.remainingCount = Long.MAX_VALUE;
    return decoder;
  }

  /** Writes the next values, plus {@code addend}, to {@code output[from..to)}. */
  public void readInts(int[] output, int from, int to, int addend) {
    for (int start = from; start < to; ) {
      int count = startRun(to - start);
      long firstBit = bitOffset;
      advanceInRun(count);
      if (packed) {
        unpackValues(firstBit, output, start, start + count, addend);
      } else {
        Arrays.fill(output, start, start + count, repeatedValue + addend);
      }
      start += count;
    }
  }

  /** Skips the next {@code count} values if they are in one run of {@code value}. */
  public boolean trySkipRepeats(int value, int count) {
    if (startRun(count) < count || packed || repeatedValue != value) {
      return false;
    }
    advanceInRun(count);
    return true;
  }

  public void skipValues(int skippedCount) {
    for (int missingCount = skippedCount; missingCount > 0; ) {
      int count = startRun(missingCount);
      advanceInRun(count);
      missingCount -= count;
    }
  }

  /** Skips {@code skippedCount} values, and returns how many equal the positive {@code value}. */
  public int skipAndCount(int value, int skippedCount) {
    int matchCount = 0;
    for (int missingCount = skippedCount; missingCount > 0; ) {
      int count = startRun(missingCount);
      count = packed ? Math.min(count, bitWidth == 1 ? Long.SIZE - Byte.SIZE : 1) : count;
      long firstBit = bitOffset;
      advanceInRun(count);
      long bits =
          packed ? readBits(data, firstBit) & ((1L << (count * bitWidth)) - 1) : repeatedValue;
      matchCount += packed && bitWidth == 1 ? Long.bitCount(bits) : bits == value ? count : 0;
      missingCount -= count;
    }
    return matchCount;
  }

  /** Reads a header if a run has ended, and returns the run's values, up to {@code maxCount}. */
  private int startRun(int maxCount) {
    while (remainingCount == 0) {
      long header = 0;
      int next;
      int shift = 0;
      do {
        next = readByte();
        header |= (next & 0x7fL) << Objects.checkIndex(shift, Integer.SIZE);
        shift += 7;
      } while (next >= 0x80);
      packed = (header & 1) != 0;
      remainingCount = (header >>> 1) * (packed ? Byte.SIZE : 1);
      repeatedValue = 0;
      for (int bit = 0; !packed && bit < bitWidth; bit += Byte.SIZE) {
        repeatedValue |= readByte() << bit;
      }
    }
    return (int) Math.min(remainingCount, maxCount);
  }

  private int readByte() {
    advanceBits(Byte.SIZE);
    return data[(int) (bitOffset >>> 3) - 1] & 0xff;
  }

  private void advanceInRun(int count) {
    remainingCount -= count;
    advanceBits(packed ? (long) count * bitWidth : 0);
  }

  private void advanceBits(long bitCount) {
    bitOffset += bitCount;
    if (bitOffset > (long) end * Byte.SIZE) {
      throw PlainDecoder.createTruncationError();
    }
  }

  private void unpackValues(long firstBit, int[] output, int from, int to, int addend) {
    byte[] bytes = data;
    int width = bitWidth;
    int mask = (int) ((1L << width) - 1);
    long bit = firstBit;
    int i = from;
    if (4 * width <= Long.SIZE - Byte.SIZE) {
      for (; i < to - 3; i += 4, bit += 4L * width) {
        long word = readBits(bytes, bit);
        output[i] = ((int) word & mask) + addend;
        output[i + 1] = ((int) (word >>> width) & mask) + addend;
        output[i + 2] = ((int) (word >>> (2 * width)) & mask) + addend;
        output[i + 3] = ((int) (word >>> (3 * width)) & mask) + addend;
      }
    }
    for (; i < to; i++, bit += width) {
      output[i] = ((int) readBits(bytes, bit) & mask) + addend;
    }
  }

  private static long readBits(byte[] bytes, long bit) {
    return PlainDecoder.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7);
  }
}
