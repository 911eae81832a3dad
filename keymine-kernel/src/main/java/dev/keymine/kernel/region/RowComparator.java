package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;

/**
 * Reads and compares the records of a wide stream. A pair of rows is one word with the offsets of
 * both records. Immutable.
 */
final class RowComparator {
  final RecordLayout layout;
  final boolean aligned;
  final int recordWordCount;
  final int setWordCount;
  final boolean nullsDistinct;
  private final KernelSelector kernels;

  // By bit.
  private final int[] offsets;
  private final int[] codeBits;

  /** By word of a column set. */
  private final FieldMasks[] masks;

  /**
   * The columns that an aligned record does not have in its first block. A pair is compared on them
   * only if the others leave it open. There are none in sets of several words.
   */
  final long trailingColumns;

  private final FieldMasks leadingMasks;
  private final FieldMasks trailingMasks;

  /** Creates a comparator of the task's records or, if {@code aligned}, of their copies. */
  RowComparator(KernelSelector kernels, RoundTask task, boolean aligned) {
    this.kernels = kernels;
    this.aligned = aligned;
    layout = aligned ? task.layout().alignFields() : task.layout();
    long[] sent = task.sentColumns().words();
    recordWordCount =
        aligned ? RecordAligner.countPaddedWords(task.layout()) : layout.getWordCount();
    setWordCount = sent.length;
    nullsDistinct = task.nullsDistinct();
    offsets = new int[setWordCount * Long.SIZE];
    codeBits = new int[offsets.length];
    int[] bits = task.sentColumns().toArray();
    for (int field = 0; field < bits.length; field++) {
      offsets[bits[field]] = layout.offsets()[field];
      codeBits[bits[field]] = task.layout().getCodeBits(field);
    }
    masks = new FieldMasks[setWordCount];
    for (int w = 0, field = 0; w < setWordCount; field += Long.bitCount(sent[w++])) {
      long compared = sent[w] | task.region().path().words()[w];
      masks[w] = FieldMasks.create(layout, field, sent[w], compared, aligned);
    }
    int leadingCount = 0;
    int[] alignedOffsets = layout.alignFields().offsets();
    while (leadingCount < Long.bitCount(sent[0])
        && alignedOffsets[leadingCount + 1] <= SearchKernel.BLOCK_WORD_COUNT * Long.SIZE) {
      leadingCount++;
    }
    long leading = Long.expand(RecordLayout.createMask(leadingCount), sent[0]);
    trailingColumns = nullsDistinct || setWordCount > 1 ? 0 : sent[0] & ~leading;
    leadingMasks =
        FieldMasks.create(layout, 0, sent[0] & ~trailingColumns, masks[0].comparedColumns, aligned);
    trailingMasks =
        FieldMasks.create(layout, leadingCount, trailingColumns, trailingColumns, aligned);
  }

  /** Returns whether two rows can agree on all {@code columns}. */
  boolean canAgree(ColumnSet columns) {
    long missing = 0;
    for (int w = 0; w < setWordCount; w++) {
      missing |= columns.words()[w] & ~masks[w].comparedColumns;
    }
    return missing == 0;
  }

  int getOffset(int column) {
    return offsets[column];
  }

  int getCodeBits(int column) {
    return codeBits[column];
  }

  /** Writes the code of {@code column} in {@code count} of {@code rows}, from {@code start}. */
  void readCodes(long[] records, int[] rows, int start, int count, int column, long[] codes) {
    int offset = offsets[column];
    long mask = RecordLayout.createMask(codeBits[column]);
    if (offset % Long.SIZE + codeBits[column] <= Long.SIZE) {
      int word = offset / Long.SIZE;
      for (int i = 0; i < count; i++) {
        codes[i] = records[rows[start + i] + word] >>> offset & mask;
      }
    } else {
      for (int i = 0; i < count; i++) {
        codes[i] = RecordLayout.readBits(records, rows[start + i], offset) & mask;
      }
    }
  }

  /** Writes the agree set of two rows. */
  void compareRows(long[] records, int first, int second, long[] agreeSet) {
    for (int w = 0; w < setWordCount; w++) {
      FieldMasks fields = masks[w];
      long differing = nullsDistinct ? findNulls(records, first, fields) : 0;
      for (int i = 0, word = fields.startWord; i < fields.columns.length; i++, word++) {
        differing |= fields.findNonZero(records[first + word] ^ records[second + word], i);
      }
      agreeSet[w] = fields.comparedColumns & ~differing;
    }
  }

  /** Writes the agree sets of {@code pairs} from {@code start} on. Their last array is the rows. */
  void comparePairs(long[] records, SetBuffer pairs, int start) {
    long[] rows = pairs.words[setWordCount];
    for (int w = 0; w < setWordCount; w++) {
      long[] sets = pairs.words[w];
      kernels.getKernel().comparePairs(records, rows, start, pairs.size, masks[w], sets);
      for (int i = start; nullsDistinct && i < pairs.size; i++) {
        sets[i] &= ~findNulls(records, (int) rows[i], masks[w]);
      }
    }
  }

  /** As {@link #comparePairs}, but the sets have all {@link #trailingColumns}. */
  void compareLeadingColumns(long[] records, SetBuffer pairs, int start) {
    if (trailingColumns == 0) {
      comparePairs(records, pairs, start);
    } else {
      kernels
          .getKernel()
          .comparePairs(records, pairs.words[1], start, pairs.size, leadingMasks, pairs.words[0]);
    }
  }

  /** Completes the sets of {@link #compareLeadingColumns}. */
  void compareTrailingColumns(long[] records, SetBuffer pairs, int start) {
    kernels
        .getKernel()
        .removeDiffering(records, pairs.words[1], start, pairs.size, trailingMasks, pairs.words[0]);
  }

  /**
   * Returns the columns on which the rows from {@code start} to {@code end} all agree.
   *
   * @param differences scratch space for a record
   */
  ColumnSet findConstants(long[] records, int[] rows, int start, int end, long[] differences) {
    kernels.getKernel().uniteDifferences(records, rows, start, end, recordWordCount, differences);
    long[] constants = new long[setWordCount];
    for (int w = 0; w < setWordCount; w++) {
      FieldMasks fields = masks[w];
      long differing = nullsDistinct ? findNulls(records, rows[start], fields) : 0;
      for (int i = 0; i < fields.columns.length; i++) {
        differing |= fields.findNonZero(differences[fields.startWord + i], i);
      }
      constants[w] = fields.comparedColumns & ~differing;
    }
    return new ColumnSet(constants);
  }

  private static long findNulls(long[] records, int row, FieldMasks fields) {
    long columns = 0;
    long nonNull = 0;
    for (int i = 0; i < fields.columns.length; i++) {
      columns |= fields.columns[i];
      nonNull |= fields.findNonZero(records[row + fields.startWord + i], i);
    }
    return columns & ~nonNull;
  }
}
