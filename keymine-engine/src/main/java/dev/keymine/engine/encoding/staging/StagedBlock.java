package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.ColumnSummary;

/**
 * One column of a row range, in a lossless form that does not depend on other shards.
 *
 * @param head bit-packed indexes, or lengths in form {@code RAW}
 * @param body bit-packed numbers, or bytes in form {@code RAW}; empty in form {@code VALUES}
 */
public record StagedBlock(
    ColumnSummary.Form form, int rowCount, int valueBytes, byte[] head, byte[] body) {
  /** Returns the placeholder of a column that is not staged. */
  static StagedBlock createOmitted(int rowCount) {
    return new StagedBlock(ColumnSummary.Form.RAW, rowCount, 0, new byte[0], new byte[0]);
  }
}
