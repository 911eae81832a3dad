package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.GroupStack.Group;
import org.jspecify.annotations.Nullable;

/**
 * One thread's copies of groups. A copy is contiguous, and pads each field to whole bytes, so that
 * one vector instruction compares many columns.
 */
final class RecordAligner {
  /** The records that are copied word by word, which must stay in the first-level cache. */
  private static final int BATCH_SIZE = 64;

  private final RowComparator comparator;
  private final int maxRowCount;
  private final int packedWordCount;

  // By word of a copied record: the bits that hold codes, and the packed offset of the first.
  private final long[] codeMasks;
  private final int[] sourceOffsets;

  /** Keeps the compiler from removing {@link #loadRecords}. */
  long loadedBits;

  private long[] words = {};
  private int[] partitionRows = {};
  private @Nullable RecordArray lastCopy;

  RecordAligner(RecordLayout packed, RowComparator alignedComparator, int maxRowCount) {
    comparator = alignedComparator;
    this.maxRowCount = maxRowCount;
    packedWordCount = packed.getWordCount();
    int[] offsets = comparator.layout.offsets();
    codeMasks = new long[comparator.layout.getWordCount()];
    for (int field = 0; field < offsets.length - 1; field++) {
      int word = offsets[field] / Long.SIZE;
      long mask = RecordLayout.createMask(packed.getCodeBits(field));
      if (mask != 0) {
        codeMasks[word] |= mask << offsets[field];
        codeMasks[Math.min(word + 1, codeMasks.length - 1)] |= mask >>> 1 >>> ~offsets[field];
      }
    }
    sourceOffsets = new int[codeMasks.length];
    sourceOffsets[0] = packed.offsets()[0];
    for (int w = 1; w < codeMasks.length; w++) {
      sourceOffsets[w] = sourceOffsets[w - 1] + Long.bitCount(codeMasks[w - 1]);
    }
  }

  /** Returns the words of a copied record, which is padded to span as few cache lines as it can. */
  static int countPaddedWords(RecordLayout packed) {
    int wordCount = packed.alignFields().getWordCount();
    return wordCount < SearchKernel.BLOCK_WORD_COUNT
        ? Integer.highestOneBit(2 * wordCount - 1)
        : Math.ceilDiv(wordCount, SearchKernel.BLOCK_WORD_COUNT) * SearchKernel.BLOCK_WORD_COUNT;
  }

  /** Returns the rows by which a copy of {@code size} rows exceeds the memory that it can reuse. */
  int countExcessRows(int size) {
    return Math.max(0, size - Math.max(maxRowCount, getReusableRowCount()));
  }

  private int getReusableRowCount() {
    return lastCopy != null && lastCopy.shared ? 0 : partitionRows.length;
  }

  /** Copies the records of {@code group} over the previous copy, and returns the group there. */
  Group copyGroup(SearchKernel kernel, long[] partition, GroupStack stack, Group group) {
    int size = group.getSize();
    int wordCount = comparator.recordWordCount;
    if (size > getReusableRowCount()) {
      int capacity = Math.max(size, Math.min(maxRowCount, size + size / 4));
      words = new long[capacity * wordCount + 2 * SearchKernel.BLOCK_WORD_COUNT];
      partitionRows = new int[capacity];
    }
    int firstRow = kernel.findFirstBlock(words) % wordCount;
    int[] rows = stack.reserveCopy(group);
    System.arraycopy(rows, group.start(), partitionRows, 0, size);
    int newCount = group.newEnd() == 0 ? 0 : moveNewRowsFirst(size, group.newEnd());
    for (int start = 0; start < size; start += BATCH_SIZE) {
      loadRecords(partition, start, Math.min(size, start + BATCH_SIZE));
      for (int w = 0; w < codeMasks.length; w++) {
        copyWords(partition, start, Math.min(size, start + BATCH_SIZE), w, firstRow);
      }
    }
    for (int i = 0; i < size; i++) {
      rows[group.end() + i] = firstRow + i * wordCount;
    }
    lastCopy = new RecordArray(words, comparator, partitionRows);
    return stack.startCopy(lastCopy, group, newCount * wordCount);
  }

  /** Reads each cache line of some records in a short loop, so that many misses overlap. */
  private void loadRecords(long[] partition, int start, int end) {
    int[] rows = partitionRows;
    long union = 0;
    for (int word = 0; word < packedWordCount; word += SearchKernel.BLOCK_WORD_COUNT) {
      int lastWord = Math.min(word + SearchKernel.BLOCK_WORD_COUNT, packedWordCount) - 1;
      for (int i = start; i < end; i++) {
        union |= partition[rows[i] + word] | partition[rows[i] + lastWord];
      }
    }
    loadedBits |= union;
  }

  private void copyWords(long[] partition, int start, int end, int word, int firstRow) {
    long[] target = words;
    int[] rows = partitionRows;
    long mask = codeMasks[word];
    int offset = sourceOffsets[word];
    int wordCount = comparator.recordWordCount;
    for (int i = start; i < end; i++) {
      target[firstRow + i * wordCount + word] =
          Long.expand(RecordLayout.readBits(partition, rows[i], offset), mask);
    }
  }

  private int moveNewRowsFirst(int size, int newEnd) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      int row = partitionRows[i];
      if (row < newEnd) {
        partitionRows[i] = partitionRows[count];
        partitionRows[count++] = row;
      }
    }
    return count;
  }
}
