package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Memory;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.kernel.record.RecordLayout;
import org.jspecify.annotations.Nullable;

/** The records of {@link RetainRows}, read by column. */
final class RetainedShard implements EncodedShard, JobRegistry.Resource {
  private static final int CHUNK_ROW_COUNT = 8192;

  private final RecordLayout layout;
  private final long[] records;
  private final int rowCount;
  private final Runnable releaseMemory;

  RetainedShard(WorkerContext context, RetainRows request, long[] records) {
    layout = request.input().layout();
    rowCount = Math.toIntExact(request.recordCount());
    this.records = records;
    long bytes = (long) records.length * Long.BYTES;
    Memory memory = context.getMemory(request.tag());
    memory.reserve(bytes);
    releaseMemory = () -> memory.release(bytes);
  }

  @Override
  public int getChunkCount() {
    return Math.ceilDiv(rowCount, CHUNK_ROW_COUNT);
  }

  @Override
  public int getRowCount(int chunkIndex) {
    return Math.min(CHUNK_ROW_COUNT, rowCount - chunkIndex * CHUNK_ROW_COUNT);
  }

  @Override
  public void readCodes(int chunkIndex, int columnIndex, long[] codes) {
    readFields(chunkIndex, columnIndex, null, getRowCount(chunkIndex), codes);
  }

  @Override
  public void gatherCodes(
      int chunkIndex, int columnIndex, int[] rowIndexes, int count, long[] codes) {
    readFields(chunkIndex, columnIndex, rowIndexes, count, codes);
  }

  @Override
  public void release() {
    releaseMemory.run();
  }

  private void readFields(
      int chunkIndex, int columnIndex, int @Nullable [] rowIndexes, int count, long[] codes) {
    int field = layout.findField(columnIndex);
    int offset = layout.offsets()[field];
    long mask = RecordLayout.createMask(layout.getCodeBits(field));
    int wordCount = layout.getWordCount();
    for (int i = 0; i < count; i++) {
      int row = chunkIndex * CHUNK_ROW_COUNT + (rowIndexes == null ? i : rowIndexes[i]);
      codes[i] = RecordLayout.readBits(records, row * wordCount, offset) & mask;
    }
  }
}
