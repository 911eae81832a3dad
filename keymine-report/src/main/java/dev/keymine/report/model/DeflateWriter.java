package dev.keymine.report.model;

import dev.keymine.common.BigEndian;
import dev.keymine.common.PrefixCodes;
import java.util.Arrays;

/**
 * Writes a raw DEFLATE stream (RFC 1951) of the sections of a block, each with codes of its own.
 *
 * <p>A literal of a block takes few bits, so only long matches pay, and one probe of a hash table
 * finds most of those. journal/enumeration-of-hard-covers.md compares it with zlib.
 */
final class DeflateWriter {
  /** A section must be followed by this many bytes, whose values do not matter. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final int MIN_MATCH_LENGTH = 6;
  private static final int MAX_MATCH_LENGTH = 258;
  private static final int MAX_DISTANCE = 1 << 15;
  private static final int HASH_BITS = 13;
  private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;

  private static final int END_SYMBOL = 256;
  private static final int LITERAL_SYMBOL_COUNT = 286;
  private static final int DISTANCE_SYMBOL_COUNT = 30;

  /** Four codes and the bits of an incomplete byte fit one word. */
  private static final int MAX_CODE_LENGTH = 14;

  private static final int MAX_HEADER_CODE_LENGTH = 7;
  private static final int MAX_HEADER_BYTES = 320;
  private static final int[] HEADER_SYMBOL_ORDER = {
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15
  };

  private final byte[] input;

  /** By the hash of its first bytes, the last position. */
  private final int[] positions = new int[1 << HASH_BITS];

  /** The position, the length and the distance of each match of the current section. */
  private final int[] matches;

  private int matchEnd;
  private long[] literalCounts = {};
  private long[] distanceCounts = {};

  private final byte[] output;
  private int outputPosition;

  /** The bits of the incomplete byte at {@link #outputPosition}. */
  private long pendingBits;

  private int pendingCount;

  private DeflateWriter(byte[] input, int length, int sectionCount) {
    this.input = input;
    matches = new int[3 * (length / MIN_MATCH_LENGTH + 1)];
    output = new byte[2 * length + MAX_HEADER_BYTES * sectionCount];
  }

  /** Compresses {@code input} up to the last of the ascending {@code sectionEnds}. */
  static byte[] compressSections(byte[] input, int[] sectionEnds) {
    int length = sectionEnds[sectionEnds.length - 1];
    DeflateWriter writer = new DeflateWriter(input, length, sectionEnds.length);
    for (int i = 0; i < sectionEnds.length; i++) {
      int start = i == 0 ? 0 : sectionEnds[i - 1];
      writer.findMatches(start, sectionEnds[i]);
      writer.writeSection(start, sectionEnds[i], i == sectionEnds.length - 1);
    }
    return Arrays.copyOf(
        writer.output, writer.outputPosition + Integer.signum(writer.pendingCount));
  }

  /** Fills {@link #matches} and the counts of the symbols. */
  private void findMatches(int start, int end) {
    literalCounts = new long[LITERAL_SYMBOL_COUNT];
    distanceCounts = new long[DISTANCE_SYMBOL_COUNT];
    // A complete code has two symbols or more.
    literalCounts[0] = literalCounts[END_SYMBOL] = distanceCounts[0] = distanceCounts[1] = 1;
    matchEnd = 0;
    byte[] bytes = input;
    int[] table = positions;
    long[] counts = literalCounts;
    int position = start;
    while (position < end) {
      long word = BigEndian.getLong(bytes, position);
      long prefix = word >>> (Long.SIZE - MIN_MATCH_LENGTH * Byte.SIZE);
      int slot = (int) ((prefix * HASH_FACTOR) >>> (Long.SIZE - HASH_BITS));
      int source = table[slot];
      table[slot] = position;
      if (BigEndian.getLong(bytes, source) >>> (Long.SIZE - MIN_MATCH_LENGTH * Byte.SIZE) == prefix
          && source < position
          && position - source <= MAX_DISTANCE
          && position + MIN_MATCH_LENGTH <= end) {
        position += addMatch(source, position, Math.min(MAX_MATCH_LENGTH, end - position));
      } else {
        counts[(int) (word >>> (Long.SIZE - Byte.SIZE))]++;
        position++;
      }
    }
  }

  /** Returns the length of the match. */
  private int addMatch(int source, int position, int maxLength) {
    int length = 0;
    long difference;
    do {
      difference =
          BigEndian.getLong(input, source + length) ^ BigEndian.getLong(input, position + length);
      length += Long.numberOfLeadingZeros(difference) / Byte.SIZE;
    } while (difference == 0 && length < maxLength);
    length = Math.min(length, maxLength);
    matches[matchEnd++] = position;
    matches[matchEnd++] = length;
    matches[matchEnd++] = position - source;
    literalCounts[getLengthSymbol(length)]++;
    distanceCounts[getSymbol(position - source - 1, 1)]++;
    return length;
  }

  private void writeSection(int start, int end, boolean isLast) {
    byte[] literalLengths = PrefixCodes.computeLengths(literalCounts, MAX_CODE_LENGTH);
    byte[] distanceLengths = PrefixCodes.computeLengths(distanceCounts, MAX_CODE_LENGTH);
    // The type of the block is 2: dynamic codes.
    writeBits(isLast ? 0b101 : 0b100, 3);
    writeCodeLengths(literalLengths, distanceLengths);
    int[] literalEntries = PrefixCodes.createEntries(literalLengths);
    int[] distanceEntries = PrefixCodes.createEntries(distanceLengths);
    int position = start;
    for (int i = 0; i < matchEnd; i += 3) {
      writeLiterals(position, matches[i], literalEntries);
      int length = matches[i + 1];
      int distance = matches[i + 2];
      writeCode(
          literalEntries[getLengthSymbol(length)],
          length - 3,
          length == MAX_MATCH_LENGTH ? 0 : countExtraBits(length - 3, 2));
      writeCode(
          distanceEntries[getSymbol(distance - 1, 1)],
          distance - 1,
          countExtraBits(distance - 1, 1));
      position = matches[i] + length;
    }
    writeLiterals(position, end, literalEntries);
    writeCode(literalEntries[END_SYMBOL], 0, 0);
  }

  /** Writes every length by itself, without the symbols for repetitions. */
  private void writeCodeLengths(byte[] literalLengths, byte[] distanceLengths) {
    byte[] lengths = Arrays.copyOf(literalLengths, LITERAL_SYMBOL_COUNT + DISTANCE_SYMBOL_COUNT);
    System.arraycopy(distanceLengths, 0, lengths, LITERAL_SYMBOL_COUNT, DISTANCE_SYMBOL_COUNT);
    long[] counts = new long[HEADER_SYMBOL_ORDER.length];
    for (byte length : lengths) {
      counts[length]++;
    }
    byte[] headerLengths = PrefixCodes.computeLengths(counts, MAX_HEADER_CODE_LENGTH);
    writeBits(LITERAL_SYMBOL_COUNT - END_SYMBOL - 1, 5);
    writeBits(DISTANCE_SYMBOL_COUNT - 1, 5);
    writeBits(HEADER_SYMBOL_ORDER.length - 4, 4);
    for (int symbol : HEADER_SYMBOL_ORDER) {
      writeBits(headerLengths[symbol], 3);
    }
    int[] entries = PrefixCodes.createEntries(headerLengths);
    for (byte length : lengths) {
      writeCode(entries[length], 0, 0);
    }
  }

  private void writeLiterals(int start, int end, int[] entries) {
    for (int position = start; position < end; position += 4) {
      // Bytes past the end get no bits, since a branch on their number is unpredictable.
      int bytes = BigEndian.getInt(input, position);
      int first = entries[bytes >>> 24];
      int second = entries[bytes >>> 16 & 0xFF] & (position + 1 - end) >> 31;
      int third = entries[bytes >>> 8 & 0xFF] & (position + 2 - end) >> 31;
      int fourth = entries[bytes & 0xFF] & (position + 3 - end) >> 31;
      // A shift reads only the low bits of an entry, which are its length.
      long bits = (long) (fourth >>> Byte.SIZE) << third | third >>> Byte.SIZE;
      bits = bits << second | second >>> Byte.SIZE;
      bits = bits << first | first >>> Byte.SIZE;
      writeBits(bits, (first + second + third + fourth) & 0xFF);
    }
  }

  /** Writes the code of {@code entry}, and then the low {@code extraBitCount} bits of a value. */
  private void writeCode(int entry, int value, int extraBitCount) {
    long extraBits = value & ((1 << extraBitCount) - 1);
    writeBits(extraBits << entry | entry >>> Byte.SIZE, (entry & 0xFF) + extraBitCount);
  }

  /** Writes at most 56 bits, the lowest first. */
  private void writeBits(long bits, int count) {
    long word = pendingBits | bits << pendingCount;
    int bitCount = pendingCount + count;
    BigEndian.setLong(output, outputPosition, Long.reverseBytes(word));
    outputPosition += bitCount >>> 3;
    pendingBits = word >>> (bitCount & -Byte.SIZE);
    pendingCount = bitCount & 7;
  }

  private static int getLengthSymbol(int length) {
    return length == MAX_MATCH_LENGTH
        ? LITERAL_SYMBOL_COUNT - 1
        : END_SYMBOL + 1 + getSymbol(length - 3, 2);
  }

  /** A symbol has the exponent of {@code value}, and {@code mantissaBitCount} further bits. */
  private static int getSymbol(int value, int mantissaBitCount) {
    int extraBitCount = countExtraBits(value, mantissaBitCount);
    return (extraBitCount << mantissaBitCount) + (value >>> extraBitCount);
  }

  private static int countExtraBits(int value, int mantissaBitCount) {
    return 31 - mantissaBitCount - Integer.numberOfLeadingZeros(value | 1 << mantissaBitCount);
  }
}
