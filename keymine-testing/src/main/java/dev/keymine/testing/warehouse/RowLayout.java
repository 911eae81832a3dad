package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Hashing;
import java.util.SplittableRandom;

/**
 * Maps a row index to its header and line in constant time. Each block of {@link #BLOCK_ROW_COUNT}
 * rows holds the same number of headers, and a hash of the block index selects their lengths.
 */
final class RowLayout {
  static final int BLOCK_ROW_COUNT = 64;
  private static final int PATTERN_COUNT = 4096;

  record Position(long rowIndex, long headerIndex, int lineIndex) {}

  private final long salt;
  private final int headersPerBlock;
  private final long blocksPerDay;

  /** Bit {@code i} of a pattern is set if row {@code i} of the block starts a header. */
  private final long[] patterns = new long[PATTERN_COUNT];

  RowLayout(long salt, int headersPerBlock, long blocksPerDay) {
    this.salt = salt;
    this.headersPerBlock = headersPerBlock;
    this.blocksPerDay = blocksPerDay;
    SplittableRandom random = new SplittableRandom(salt);
    for (int index = 0; index < PATTERN_COUNT; index++) {
      patterns[index] = 1;
      while (Long.bitCount(patterns[index]) < headersPerBlock) {
        patterns[index] |= 1L << random.nextInt(BLOCK_ROW_COUNT);
      }
    }
  }

  Position locateRow(long rowIndex) {
    long block = rowIndex / BLOCK_ROW_COUNT;
    long precedingStarts = getPattern(block) << (63 - (int) (rowIndex % BLOCK_ROW_COUNT));
    long headerIndex = block * headersPerBlock + Long.bitCount(precedingStarts) - 1;
    return new Position(rowIndex, headerIndex, Long.numberOfLeadingZeros(precedingStarts));
  }

  long getFirstRowIndex(long headerIndex) {
    long block = headerIndex / headersPerBlock;
    long pattern = getPattern(block);
    for (long skipped = headerIndex % headersPerBlock; skipped > 0; skipped--) {
      pattern &= pattern - 1;
    }
    return block * BLOCK_ROW_COUNT + Long.numberOfTrailingZeros(pattern);
  }

  int getHeadersPerBlock() {
    return headersPerBlock;
  }

  long getBlocksPerDay() {
    return blocksPerDay;
  }

  private long getPattern(long block) {
    return patterns[(int) Hashing.toRange(Hashing.hashValue(salt, block), PATTERN_COUNT)];
  }
}
