package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;

/**
 * Records for all reducers, which are sorted by reducer only when they are flushed. A sender thus
 * needs one buffer, however many reducers there are.
 */
final class RecordBuffer {

  private static final int SCATTER_BLOCK_SIZE = 1024;

  private final RecordLayout layout;
  private final int reducerCount;

  /** Word-major, so that packing a column is a vectorizable loop. */
  private final long[][] words;

  private short[] reducers = {};
  private int size;

  RecordBuffer(RecordLayout layout, int reducerCount) {
    this.layout = layout;
    this.reducerCount = reducerCount;
    words = new long[layout.getWordCount()][0];
  }

  long getSizeBytes() {
    return (long) size * layout.getByteCount();
  }

  /**
   * Appends the selected rows, merged if the layout has a row count, and returns the records added.
   */
  int append(RowSelection rows, ShuffleKey key, short[] reducerByBucket) {
    int count = rows.getRowCount();
    if (size + count > reducers.length) {
      reducers = Arrays.copyOf(reducers, Math.max(size + count, size * 2));
      Arrays.setAll(words, w -> Arrays.copyOf(words[w], reducers.length));
    }
    if (reducerCount > 1) {
      routeRecords(rows.getKeys(), count, key, reducerByBucket);
    }
    layout.packCodes(rows, words, size);
    int start = size;
    size =
        layout.hasRowCount()
            ? RowCountMerger.removeRepeats(words, reducers, size, size + count)
            : size + count;
    return size - start;
  }

  /** Empties the buffer into one slice for each reducer. */
  ByteSlice[] flush() {
    int recordBytes = layout.getByteCount();
    int[] positions =
        reducerCount == 1 ? new int[] {size * recordBytes} : sumBytesByReducer(recordBytes);
    byte[] data = new byte[size * recordBytes + reducerCount * ByteSlice.PADDING_BYTES];
    ByteSlice[] slices = new ByteSlice[reducerCount];
    int offset = 0;
    for (int reducer = 0; reducer < reducerCount; reducer++) {
      slices[reducer] = new ByteSlice(data, offset, positions[reducer]);
      positions[reducer] = offset;
      offset += slices[reducer].length() + ByteSlice.PADDING_BYTES;
    }
    int[] targets = new int[SCATTER_BLOCK_SIZE];
    for (int start = 0; start < size; start += SCATTER_BLOCK_SIZE) {
      int count = Math.min(SCATTER_BLOCK_SIZE, size - start);
      assignTargets(reducers, start, count, recordBytes, positions, targets);
      // A record's last word overlaps the next record, whose first word must be written later.
      for (int w = words.length - 1; w >= 0; w--) {
        scatterWords(words[w], start, count, targets, w * Long.BYTES, data);
      }
    }
    size = 0;
    return slices;
  }

  private void routeRecords(long[] keys, int count, ShuffleKey key, short[] reducerByBucket) {
    for (int i = 0; i < count; i++) {
      reducers[size + i] = reducerByBucket[key.getBucket(keys[i], reducerByBucket.length)];
    }
  }

  private int[] sumBytesByReducer(int recordBytes) {
    int[] byteCounts = new int[reducerCount];
    for (int i = 0; i < size; i++) {
      byteCounts[reducers[i]] += recordBytes;
    }
    return byteCounts;
  }

  private static void assignTargets(
      short[] reducers, int start, int count, int recordBytes, int[] positions, int[] targets) {
    for (int i = 0; i < count; i++) {
      targets[i] = positions[reducers[start + i]];
      positions[reducers[start + i]] += recordBytes;
    }
  }

  private static void scatterWords(
      long[] source, int start, int count, int[] targets, int offset, byte[] data) {
    for (int i = 0; i < count; i++) {
      Words.set(data, targets[i] + offset, source[start + i]);
    }
  }
}
