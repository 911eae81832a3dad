package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.region.GroupStack.Group;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;

/**
 * One thread's reduction of groups with few partners. Of the other rows, it keeps one for each
 * <em>signature</em>: the codes of the allowed columns and of those that the task excludes, with
 * one code for all that no partner has. Rows with one signature agree with each partner on the same
 * of those columns. On sparse columns, a group of any size has few signatures.
 *
 * <p>The kept row may agree with a partner on an earlier branch, although a dropped one does not.
 * That branch then finds an agree set that contains the dropped pair's.
 */
final class RowCombiner {
  /** The words of {@link #cache} for each row of a chunk. */
  private static final int CACHE_WORDS_PER_CHUNK_ROW = 8;

  private static final int BATCH_SIZE = 256;

  /**
   * A column's filter has 32 to 64 bits for each partner, within half the cache's words for all.
   */
  private static final int SPARE_FILTER_BITS = 5;

  /** The share of the rows after which the combiner ends, unless it drops most of them. */
  private static final int PILOT_DIVISOR = 8;

  /** In compared pairs, for a row and for each of its varying columns. */
  private static final double ROW_COST = 1.5;

  private static final double COLUMN_COST = 0.1;

  private final int setWordCount;
  private final int maxCacheWordCount;
  private final long[] differences;
  private final long[] codes = new long[BATCH_SIZE];
  private final long[] hashes = new long[BATCH_SIZE];

  /** The agree sets of a batch with the first partner, each followed by its rows. */
  private final SetBuffer pairs;

  /** The signatures of a batch, word-major. The first words are those of {@link #pairs}. */
  private long[][] signatures;

  private int signatureWordCount;

  /** The last signature of each slot. One that is replaced only lets a further row stay. */
  private long[] cache = {};

  /** The columns in which the partners differ, and for each a filter of their codes. */
  private int[] varyingColumns = {};

  private long[] filters = {};
  private int filterBits;

  /** In compared pairs. */
  long workCount;

  RowCombiner(RowComparator alignedComparator, RoundLimits limits) {
    setWordCount = alignedComparator.setWordCount;
    maxCacheWordCount = CACHE_WORDS_PER_CHUNK_ROW * limits.chunkRowCount();
    differences = new long[alignedComparator.recordWordCount + 2];
    pairs = new SetBuffer(setWordCount + 1);
    pairs.reserveSets(BATCH_SIZE + SearchKernel.BLOCK_WORD_COUNT);
    signatures = Arrays.copyOf(pairs.words, setWordCount);
  }

  /**
   * Copies the first {@code partnerCount} rows of {@code group} behind it, followed by the other
   * rows to keep, and returns the copies. Returns {@code group} if that would keep most rows.
   *
   * @param columns those of the signature, less any on which all rows agree
   */
  Group combineRows(
      RecordArray records, GroupStack stack, Group group, int partnerCount, ColumnSet columns) {
    int[] rows = stack.reserveCopy(group);
    int partnerEnd = group.start() + partnerCount;
    ColumnSet uniform =
        records
            .comparator
            .findConstants(records.words, rows, group.start(), partnerEnd, differences)
            .intersect(columns);
    varyingColumns = columns.minus(uniform).toArray();
    createFilters(records, rows, group.start(), partnerCount);
    int slotBits = clearCache(records.comparator, group.getSize());
    int pilotEnd = partnerEnd + group.getSize() / PILOT_DIVISOR;
    System.arraycopy(rows, group.start(), rows, group.end(), partnerCount);
    int end = group.end() + partnerCount;
    for (int start = partnerEnd; start < group.end(); start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, group.end() - start);
      computeSignatures(records, rows, group.start(), start, count, uniform);
      int keptCount = copyNewRows(rows, start, count, slotBits, end);
      end += keptCount;
      workCount += (long) (count * (ROW_COST + COLUMN_COST * varyingColumns.length));
      if (start <= pilotEnd
          && pilotEnd < start + count
          && keptCount > count / 2
          && start + count < group.end()) {
        return group;
      }
    }
    return group.selectRows(group.end(), end, 0);
  }

  private void createFilters(RecordArray records, int[] rows, int start, int partnerCount) {
    int maxBitCount = maxCacheWordCount / 2 * Long.SIZE / Math.max(1, varyingColumns.length);
    filterBits =
        Math.clamp(
            Math.getExponent((double) maxBitCount),
            6,
            SPARE_FILTER_BITS + 1 + Math.getExponent((double) partnerCount));
    int wordCount = varyingColumns.length << filterBits >>> 6;
    filters = clearWords(filters, wordCount);
    for (int offset = 0; offset < partnerCount; offset += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, partnerCount - offset);
      for (int index = 0; index < varyingColumns.length; index++) {
        records.readCodes(rows, start + offset, count, varyingColumns[index], codes);
        for (int i = 0; i < count; i++) {
          int bit = findFilterBit(index, codes[i], filterBits);
          filters[bit >>> 6] |= 1L << bit;
        }
      }
    }
  }

  private static int findFilterBit(int columnIndex, long code, int filterBits) {
    return (columnIndex << filterBits) | (int) ((code * Hashes.MULTIPLIER) >>> -filterBits);
  }

  /** Sizes the signatures and the cache, and returns the bits of a slot's index. */
  private int clearCache(RowComparator comparator, int rowCount) {
    int position = 0;
    for (int column : varyingColumns) {
      position = alignField(position, comparator.getCodeBits(column));
      position += comparator.getCodeBits(column);
    }
    signatureWordCount = setWordCount + position / Long.SIZE + 1;
    while (signatures.length < signatureWordCount) {
      signatures = Arrays.copyOf(signatures, signatures.length + 1);
      signatures[signatures.length - 1] = new long[BATCH_SIZE];
    }
    int slotBits =
        Math.max(
            1,
            Math.getExponent(
                (double) Math.min(2L * rowCount, maxCacheWordCount / signatureWordCount)));
    cache = clearWords(cache, signatureWordCount << slotBits);
    return slotBits;
  }

  /** Returns the first position from {@code position} on at which a field is within one word. */
  private static int alignField(int position, int bitCount) {
    return position % Long.SIZE + bitCount > Long.SIZE
        ? (position | (Long.SIZE - 1)) + 1
        : position;
  }

  private static long[] clearWords(long[] words, int count) {
    if (words.length < count) {
      return new long[count];
    }
    Arrays.fill(words, 0, count, 0);
    return words;
  }

  /**
   * A signature starts with the set of the columns in which the row has a partner's code, and the
   * key bit, which an empty slot lacks. The codes of the varying ones among them follow.
   */
  private void computeSignatures(
      RecordArray records, int[] rows, int partner, int start, int count, ColumnSet uniform) {
    pairs.size = count;
    long[] pairRows = pairs.words[setWordCount];
    for (int i = 0; i < count; i++) {
      pairRows[i] = (long) rows[partner] << 32 | rows[start + i];
    }
    records.comparePairs(pairs, 0);
    for (int w = 0; w < setWordCount; w++) {
      maskSets(signatures[w], count, uniform.words()[w], w == 0 ? SetBuffer.KEY_SET : 0);
    }
    for (int w = setWordCount; w < signatureWordCount; w++) {
      Arrays.fill(signatures[w], 0, count, 0);
    }
    for (int index = 0, position = 0; index < varyingColumns.length; index++) {
      int column = varyingColumns[index];
      position = alignField(position, records.comparator.getCodeBits(column));
      records.readCodes(rows, start, count, column, codes);
      addCodes(index, count, signatures[setWordCount + position / Long.SIZE], position);
      position += records.comparator.getCodeBits(column);
    }
  }

  private static void maskSets(long[] sets, int count, long keptColumns, long addedColumns) {
    for (int i = 0; i < count; i++) {
      sets[i] = (sets[i] & keptColumns) | addedColumns;
    }
  }

  /** Adds those {@link #codes} of a varying column that its filter contains. */
  private void addCodes(int columnIndex, int count, long[] fields, int position) {
    long[] source = codes;
    long[] filter = filters;
    int column = varyingColumns[columnIndex];
    long[] sets = signatures[column >>> 6];
    int bitCount = filterBits;
    for (int i = 0; i < count; i++) {
      int bit = findFilterBit(columnIndex, source[i], bitCount);
      long isContained = filter[bit >>> 6] >>> bit & 1;
      sets[i] |= isContained << column;
      fields[i] |= (source[i] & -isContained) << position;
    }
  }

  /** Copies to {@code target} the rows whose signatures the cache lacks, and counts them. */
  private int copyNewRows(int[] rows, int start, int count, int slotBits, int target) {
    Arrays.fill(hashes, 0, count, 0);
    for (int w = 0; w < signatureWordCount; w++) {
      addHashes(signatures[w], count, hashes);
    }
    int wordCount = signatureWordCount;
    long[][] source = signatures;
    long[] slots = cache;
    int end = target;
    for (int i = 0; i < count; i++) {
      int offset = (int) (hashes[i] >>> -slotBits) * wordCount;
      long difference = 0;
      for (int w = 0; w < wordCount; w++) {
        difference |= slots[offset + w] ^ source[w][i];
        slots[offset + w] = source[w][i];
      }
      rows[end] = rows[start + i];
      end += (int) ((difference | -difference) >>> 63);
    }
    return end - target;
  }

  private static void addHashes(long[] words, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = Hashes.addWord(hashes[i], words[i]);
    }
  }
}
