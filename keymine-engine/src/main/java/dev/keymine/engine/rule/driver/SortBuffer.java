package dev.keymine.engine.rule.driver;

import dev.keymine.common.BigEndian;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Byte strings in one array, which it sorts in unsigned order, a few bytes at a time, as primitive
 * words. Each string is then read once for each level, and not for each comparison, which would
 * miss the CPU cache.
 */
final class SortBuffer {
  /** The start, the rank and the sort word of a record, and the copies that a sort makes. */
  private static final int RECORD_OVERHEAD_BYTES = 24;

  private static final int MAX_INSERTION_SORT_COUNT = 8;

  /** Strings that agree on this many bytes are compared, which bounds the recursion. */
  private static final int MAX_OFFSET = 128;

  private final long maxBytes;

  /** The records, and at least a word of padding. */
  private byte[] data = new byte[Long.BYTES];

  /** Record {@code i} ends at {@code starts[i + 1]}. */
  private int[] starts = new int[16];

  private int[] sortedIndexes = {};
  private long[] words = {};
  private int recordCount;

  SortBuffer(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Adds {@code prefix} and a range of {@code source} as one record. Returns false if the buffer is
   * full. An empty one accepts any record.
   */
  boolean tryAddRecord(byte[] prefix, byte[] source, int sourceStart, int length) {
    int start = starts[recordCount];
    long end = (long) start + prefix.length + length;
    if (recordCount > 0 && end + (long) RECORD_OVERHEAD_BYTES * recordCount > maxBytes) {
      return false;
    }
    if (end + Long.BYTES > data.length) {
      data =
          Arrays.copyOf(
              data, Math.toIntExact(Math.max(end, Math.min(maxBytes, 2 * end)) + Long.BYTES));
    }
    if (recordCount + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(prefix, 0, data, start, prefix.length);
    System.arraycopy(source, sourceStart, data, start + prefix.length, length);
    starts[++recordCount] = (int) end;
    return true;
  }

  int getRecordCount() {
    return recordCount;
  }

  void clearRecords() {
    recordCount = 0;
  }

  void sortRecords() {
    if (words.length < recordCount) {
      words = new long[recordCount];
      sortedIndexes = new int[recordCount];
    }
    Arrays.setAll(sortedIndexes, index -> index);
    sortRange(0, recordCount, 0);
  }

  /** Returns the record at {@code rank}, after {@link #sortRecords}. */
  byte[] copyRecord(int rank) {
    int index = sortedIndexes[rank];
    return Arrays.copyOfRange(data, starts[index], starts[index + 1]);
  }

  /** Writes each record after its length, in order, after {@link #sortRecords}. */
  void writeRecords(RecordWriter output) throws IOException {
    for (int rank = 0; rank < recordCount; rank++) {
      int index = sortedIndexes[rank];
      output.writeInt(starts[index + 1] - starts[index]);
      output.write(data, starts[index], starts[index + 1] - starts[index]);
    }
  }

  /** The records of the range agree before {@code offset}, if they are padded with zeros. */
  private void sortRange(int start, int end, int offset) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(start, end);
      return;
    } else if (offset >= MAX_OFFSET) {
      int[] sorted =
          IntStream.range(start, end)
              .mapToObj(rank -> sortedIndexes[rank])
              .sorted(this::compareRecords)
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(sorted, 0, sortedIndexes, start, sorted.length);
      return;
    }
    long varyingBits = 0;
    for (int rank = start; rank < end; rank++) {
      words[rank] = readWord(sortedIndexes[rank], offset);
      varyingBits |= words[rank] ^ words[start];
    }
    if (varyingBits == 0) {
      sortRange(start, end, offset + Long.BYTES);
      return;
    }
    // A word becomes its first four bytes from the first that varies, and the record's index.
    int skippedBytes = Math.min(Integer.BYTES, Long.numberOfLeadingZeros(varyingBits) / Byte.SIZE);
    for (int rank = start; rank < end; rank++) {
      long key = (words[rank] << (skippedBytes * Byte.SIZE)) & (-1L << Integer.SIZE);
      words[rank] = (key | sortedIndexes[rank]) ^ Long.MIN_VALUE;
    }
    Arrays.sort(words, start, end);
    for (int rank = start; rank < end; rank++) {
      sortedIndexes[rank] = (int) words[rank];
    }
    int tieStart = start;
    for (int rank = start + 1; rank <= end; rank++) {
      if (rank == end || (words[rank] ^ words[tieStart]) >>> Integer.SIZE != 0) {
        if (rank - tieStart > 1) {
          sortRange(tieStart, rank, offset + skippedBytes + Integer.BYTES);
        }
        tieStart = rank;
      }
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int next = start + 1; next < end; next++) {
      int index = sortedIndexes[next];
      int rank = next;
      for (; rank > start && compareRecords(sortedIndexes[rank - 1], index) > 0; rank--) {
        sortedIndexes[rank] = sortedIndexes[rank - 1];
      }
      sortedIndexes[rank] = index;
    }
  }

  private int compareRecords(int left, int right) {
    return Arrays.compareUnsigned(
        data, starts[left], starts[left + 1], data, starts[right], starts[right + 1]);
  }

  /** Returns eight bytes of a record, with zeros past its end. */
  private long readWord(int index, int offset) {
    int remainingBytes = starts[index + 1] - starts[index] - offset;
    if (remainingBytes <= 0) {
      return 0;
    }
    long word = BigEndian.getLong(data, starts[index] + offset);
    return remainingBytes >= Long.BYTES ? word : word & ~(-1L >>> (remainingBytes * Byte.SIZE));
  }
}
