package dev.keymine.engine.encoding;

import dev.keymine.common.Compute;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the rows of one column of a shard in one wave of its dictionary. Used once. */
final class RowResolver {
  private final RunState run;
  private final StagedShard staged;
  private final ColumnPlan.WavePlan plan;
  private final DictionaryWave wave;
  private final @Nullable StoredShard earlierCodes;
  private final BitSet skippedPartitions;
  private final ColumnWriter writer;

  /**
   * Creates a resolver. Rows of other waves and of {@code skippedPartitions} keep their codes in
   * the only column of {@code earlierCodes}.
   */
  RowResolver(
      RunState run,
      StagedShard staged,
      ColumnPlan.WavePlan plan,
      @Nullable StoredShard earlierCodes,
      BitSet skippedPartitions,
      ColumnWriter writer) {
    this.run = run;
    this.staged = staged;
    this.plan = plan;
    this.earlierCodes = earlierCodes;
    this.skippedPartitions = skippedPartitions;
    this.writer = writer;
    wave = plan.wave();
  }

  /** Resolves the rows in segments as large as memory allows; each is deduplicated as a whole. */
  void resolveRows() {
    List<StagedShard.Chunk> chunks = staged.chunks();
    int from = 0;
    while (from < chunks.size()) {
      int to = from;
      long bytes = 0;
      do {
        bytes += estimateBytes(chunks.get(to++));
      } while (to < chunks.size()
          && bytes + estimateBytes(chunks.get(to)) <= run.getMaxSegmentBytes());
      int segmentStart = from;
      int segmentEnd = to;
      run.runWithSegmentMemory(bytes, () -> resolveSegment(segmentStart, segmentEnd));
      from = to;
    }
  }

  /** Counts the sorted values, and the tables and messages of the partitions in flight. */
  private long estimateBytes(StagedShard.Chunk chunk) {
    long valueBytes = chunk.countValueBytes(wave.columnIndex());
    long sortedBytes =
        valueBytes + (long) chunk.countRunRows() * PartitionedValues.VALUE_OVERHEAD_BYTES;
    double inFlightShare =
        Math.min(1, 2.0 * run.getCompute().getThreadCount() / wave.partitionCount());
    return (long) (sortedBytes * (1 + 2 * inFlightShare)) / wave.waveCount()
        + (long) Integer.BYTES * wave.partitionCount();
  }

  private void resolveSegment(int from, int to) {
    Compute compute = run.getCompute();
    PartitionedValues[] inputs = new PartitionedValues[to - from];
    compute.runAll(inputs.length, i -> inputs[i] = partitionChunk(staged.chunks().get(from + i)));
    DictionaryClient.resolveCodes(run, plan, List.of(inputs));
    ColumnWriter.runForChunks(
        compute,
        from,
        to,
        chunkIndex ->
            writer.writeChunk(
                chunkIndex, compute.call(() -> packChunk(chunkIndex, inputs[chunkIndex - from]))));
  }

  private PartitionedValues partitionChunk(StagedShard.Chunk chunk) {
    int columnIndex = wave.columnIndex();
    ValueBuffer values = new ValueBuffer(chunk.countRunRows(), chunk.countValueBytes(columnIndex));
    for (StagedRows rows : chunk.rowRuns()) {
      staged
          .getColumn(columnIndex)
          .restoreValues(rows.readColumn(columnIndex, staged.store()), values);
    }
    return new PartitionedValues(values, wave, skippedPartitions, run.getHasher());
  }

  private byte[] packChunk(int chunkIndex, PartitionedValues resolved) {
    StagedShard.Chunk chunk = staged.chunks().get(chunkIndex);
    long[] codes = new long[chunk.countRunRows()];
    if (earlierCodes != null) {
      BitPacking.unpack(
          earlierCodes.readBlock(chunkIndex, 0), chunk.rowCount(), codes, chunk.firstRow());
    }
    resolved.writeCodes(codes);
    return writer.packCodes(chunkIndex, codes);
  }
}
