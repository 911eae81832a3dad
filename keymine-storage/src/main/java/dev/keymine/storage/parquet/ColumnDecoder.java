package dev.keymine.storage.parquet;

import dev.keymine.storage.parquet.PageCursor.PageSlice;
import dev.keymine.storage.parquet.codec.RunDecoder;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the columns of a split in turn, each in blocks of rows, into reused arrays. */
final class ColumnDecoder {
  /** In a larger dictionary, too few entries repeat within a block to pay for finding them. */
  private static final int MAX_INDEXED_ENTRY_COUNT = 48 << 10;

  private static final int MIN_ROWS_PER_INDEXED_ENTRY = 4;

  private final ScratchBuffer compressedBuffer = new ScratchBuffer();
  private final ScratchBuffer pageBuffer = new ScratchBuffer();
  private final ScratchBuffer mergeBuffer = new ScratchBuffer();

  // By row of the block.
  private long[] longs = {};
  private boolean[] nulls = {};
  private int[] presence = {};
  private int[] indexes = {};
  private int[] starts = {};
  private int[] lengths = {};

  /** Starts a column, which invalidates the earlier cursors and their blocks. */
  Cursor openColumn(ColumnConverter converter, List<PageSlice> slices, int maxBlockRowCount) {
    if (longs.length < maxBlockRowCount) {
      longs = new long[maxBlockRowCount];
      nulls = new boolean[maxBlockRowCount];
      presence = new int[maxBlockRowCount];
      indexes = new int[maxBlockRowCount];
      starts = new int[maxBlockRowCount];
      lengths = new int[maxBlockRowCount];
    }
    return new Cursor(converter, slices);
  }

  /** The position in one column. A block is valid until the next is read. */
  final class Cursor {
    private final ColumnConverter converter;
    private final List<PageSlice> slices;
    private int sliceIndex;
    private int remainingRowCount;
    private PageReader page;

    /** Held strongly while the column is read. */
    private @Nullable ColumnValues dictionary;

    private Cursor(ColumnConverter converter, List<PageSlice> slices) {
      this.converter = converter;
      this.slices = slices;
      page = openSlice();
    }

    private PageReader openSlice() {
      PageSlice slice = slices.get(sliceIndex);
      remainingRowCount = slice.rowCount();
      return new PageReader(
          converter.getColumn(), slice.loadData(compressedBuffer, pageBuffer), slice.start());
    }

    /**
     * Moves to the page of the block's row {@code from}, and returns where it ends in the block.
     */
    private int takeRows(int from, int rowCount) {
      if (remainingRowCount == 0) {
        sliceIndex++;
        page = openSlice();
      }
      int count = Math.min(remainingRowCount, rowCount - from);
      remainingRowCount -= count;
      return from + count;
    }

    private ColumnValues getDictionary() {
      if (dictionary == null) {
        dictionary = slices.get(sliceIndex).page().getDictionary(converter);
      }
      return dictionary;
    }

    private boolean usesDictionary() {
      return slices.get(sliceIndex).page().usesDictionary();
    }

    /** Returns the dictionary of a variable-width column if all of the next rows refer to it. */
    private ColumnValues.@Nullable Bytes findCommonDictionary(int rowCount) {
      boolean common =
          !converter.getTarget().isFixedWidth() && (remainingRowCount == 0 || usesDictionary());
      for (int i = sliceIndex + 1, count = remainingRowCount; common && count < rowCount; i++) {
        common = slices.get(i).page().usesDictionary();
        count += slices.get(i).rowCount();
      }
      return common ? (ColumnValues.Bytes) getDictionary() : null;
    }

    /** Reads the next rows if they refer to a small dictionary, and otherwise returns null. */
    RowBatch.@Nullable IndexedValues tryReadIndexed(int rowCount) {
      ColumnValues.Bytes entries = findCommonDictionary(rowCount);
      if (entries == null
          || entries.starts().length
              > Math.min(
                  MAX_INDEXED_ENTRY_COUNT,
                  slices.getFirst().page().getChunkRowCount() / MIN_ROWS_PER_INDEXED_ENTRY)) {
        return null;
      }
      for (int from = 0, to; from < rowCount; from = to) {
        to = takeRows(from, rowCount);
        readEntryIndexes(from, to);
      }
      checkIndexes(indexes, rowCount, entries.starts().length);
      return new RowBatch.IndexedValues(entries, indexes);
    }

    ColumnValues readValues(int rowCount) {
      return converter.getTarget().isFixedWidth() ? readLongs(rowCount) : readBytes(rowCount);
    }

    private ColumnValues readLongs(int rowCount) {
      boolean hasNull = false;
      for (int from = 0, to; from < rowCount; from = to) {
        to = takeRows(from, rowCount);
        int valueEnd = from + page.readPresence(presence, from, to);
        RunDecoder runs = page.getRunValues();
        if (runs == null) {
          converter.readLongs(page.getPlainValues(), longs, from, valueEnd);
        } else if (valueEnd > from) {
          runs.readInts(indexes, from, valueEnd, 0);
          gatherLongs(
              usesDictionary()
                  ? ((ColumnValues.Longs) getDictionary()).values()
                  : new long[] {0, 1},
              indexes,
              longs,
              from,
              valueEnd);
        }
        if (valueEnd < to) {
          if (!hasNull) {
            Arrays.fill(nulls, 0, rowCount, false);
            hasNull = true;
          }
          spreadLongs(longs, nulls, presence, from, valueEnd, to);
        }
      }
      return new ColumnValues.Longs(longs, hasNull ? nulls : null);
    }

    /** The values stay in their page or dictionary, unless the block has several of those. */
    private ColumnValues readBytes(int rowCount) {
      boolean commonDictionary = findCommonDictionary(rowCount) != null;
      byte[] data = {};
      int mergedBytes = 0;
      for (int from = 0, to; from < rowCount; from = to) {
        to = takeRows(from, rowCount);
        data = usesDictionary() ? readEntries(from, to) : readPlainBytes(from, to);
        if (!commonDictionary && to - from < rowCount) {
          int firstByte = data.length;
          int endByte = 0;
          for (int i = from; i < to; i++) {
            firstByte = lengths[i] < 0 ? firstByte : Math.min(firstByte, starts[i]);
            endByte = lengths[i] < 0 ? endByte : Math.max(endByte, starts[i] + lengths[i]);
          }
          firstByte = Math.min(firstByte, endByte);
          for (int i = from; i < to; i++) {
            starts[i] = lengths[i] < 0 ? 0 : starts[i] - firstByte + mergedBytes;
          }
          data = mergeBuffer.appendBytes(mergedBytes, data, firstByte, endByte);
          mergedBytes += endByte - firstByte;
        }
      }
      return new ColumnValues.Bytes(data, starts, lengths);
    }

    private byte[] readPlainBytes(int from, int to) {
      int valueEnd = from + page.readPresence(presence, from, to);
      byte[] data = converter.readBytes(page.getPlainValues(), starts, lengths, from, valueEnd);
      spreadInts(starts, 0, presence, valueEnd, to);
      spreadInts(lengths, -1, presence, valueEnd, to);
      return data;
    }

    private byte[] readEntries(int from, int to) {
      readEntryIndexes(from, to);
      ColumnValues.Bytes entries = (ColumnValues.Bytes) getDictionary();
      new RowBatch.IndexedValues(entries, indexes).locateValues(starts, lengths, from, to);
      return entries.data();
    }

    private void readEntryIndexes(int from, int to) {
      int valueEnd = from + page.readPresence(presence, from, to);
      Objects.requireNonNull(page.getRunValues()).readInts(indexes, from, valueEnd, 1);
      spreadInts(indexes, 0, presence, valueEnd, to);
    }
  }

  private static void checkIndexes(int[] indexes, int count, int entryCount) {
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= indexes[i] | (entryCount - 1 - indexes[i]);
    }
    if (signs < 0) {
      throw new IllegalArgumentException("a page refers to an entry that its dictionary lacks");
    }
  }

  private static void gatherLongs(long[] entries, int[] indexes, long[] output, int from, int to) {
    for (int i = from; i < to; i++) {
      output[i] = entries[indexes[i]];
    }
  }

  /** Moves the values that end at {@code valueEnd} to their rows, which end at {@code to}. */
  private static void spreadInts(
      int[] values, int nullValue, int[] presence, int valueEnd, int to) {
    int source = valueEnd;
    for (int i = to - 1; i >= source; i--) {
      int present = presence[i];
      source -= present;
      values[i] = ((values[source] ^ nullValue) & -present) ^ nullValue;
    }
  }

  private static void spreadLongs(
      long[] values, boolean[] nulls, int[] presence, int from, int valueEnd, int to) {
    int source = valueEnd;
    for (int i = to - 1; i >= from; i--) {
      int present = presence[i];
      source -= present;
      values[i] = values[source];
      nulls[i] = present == 0;
    }
  }
}
