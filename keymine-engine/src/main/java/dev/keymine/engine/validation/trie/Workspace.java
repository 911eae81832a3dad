package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.GroupRefiner;
import dev.keymine.engine.validation.protocol.ValidateRows;

/** The buffers of one running task. Their size depends on the chunk size, and on no group's. */
public final class Workspace {
  /** For each row of a chunk: the refiner's tables, the groups at each depth, and row indexes. */
  private static final int BYTES_PER_ROW = 160;

  public final GroupRefiner refiner = new GroupRefiner();
  public final TrieValidator trieValidator;

  /** The partition of the current task. */
  public int partition;

  public final ValidationRound round;
  private final int wordCount;

  private long[] chunk = {};

  Workspace(ValidationRound round) {
    this.round = round;
    wordCount = round.comparator.getWordCount();
    trieValidator = new TrieValidator(round, refiner);
  }

  /** Estimates the size for chunks of {@code rowCount} rows, without the scanner and the joiner. */
  public static long estimateBytes(ValidateRows.Task task, int rowCount) {
    return rowCount * (BYTES_PER_ROW + (long) Long.BYTES * task.input().layout().getWordCount());
  }

  void startTask(int partition) {
    this.partition = partition;
    trieValidator.startTask(partition);
  }

  /** Returns an array that starts with the records {@code rows}. The next call may overwrite it. */
  public long[] gatherRecords(long[] records, int[] rows) {
    int length = rows.length * wordCount;
    if (records.length == length + 1) {
      return records;
    }
    if (chunk.length <= length) {
      chunk = new long[length + length / 8 + 1];
    }
    copyRecords(records, rows, 0, rows.length, wordCount, chunk);
    return chunk;
  }

  static void copyRecords(
      long[] records, int[] rows, int start, int end, int wordCount, long[] target) {
    // One word of every record at a time keeps the most cache misses in flight.
    for (int w = 0; w < wordCount; w++) {
      for (int i = start, position = w; i < end; i++, position += wordCount) {
        target[position] = records[rows[i] + w];
      }
    }
  }
}
