package dev.keymine.engine.encoding.worker;

import dev.keymine.engine.encoding.dictionary.HuffmanCode;
import dev.keymine.engine.encoding.staging.StagedBlock;
import dev.keymine.engine.encoding.staging.StagedColumn;
import dev.keymine.engine.encoding.staging.StagedShard;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.ValueBuffer;
import java.util.List;

/** Counts the bytes in a sample of a staged column, from which the planner derives its code. */
final class ByteSampler {
  private static final int MAX_CHUNK_COUNT = 4;
  private static final int MAX_BYTES_PER_CHUNK = 16 << 10;

  private ByteSampler() {}

  /** Returns the count of each byte, or no counts if the column's values need not be sent. */
  static long[] countBytes(StagedShard staged, int columnIndex) {
    StagedColumn column = staged.getColumn(columnIndex);
    if (column.getSummary().form() != ColumnSummary.Form.RAW) {
      return new long[0];
    }
    long[] counts = new long[HuffmanCode.SYMBOL_COUNT];
    List<StagedShard.Chunk> chunks = staged.chunks();
    ValueBuffer values = new ValueBuffer(0, 0);
    for (int i = 0; i < chunks.size(); i += Math.ceilDiv(chunks.size(), MAX_CHUNK_COUNT)) {
      values.clear();
      for (StagedBlock block :
          chunks.get(i).rowRanges().getFirst().readColumn(columnIndex, staged.store())) {
        if (values.getDataBytes() < MAX_BYTES_PER_CHUNK) {
          column.restoreValues(block, values);
        }
      }
      for (int position = 0; position < values.getDataBytes(); position++) {
        counts[values.getData()[position] & 0xff]++;
      }
    }
    return counts;
  }
}
