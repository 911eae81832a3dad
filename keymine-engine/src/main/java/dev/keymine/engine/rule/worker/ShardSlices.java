package dev.keymine.engine.rule.worker;

import dev.keymine.engine.encoding.Chunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts disjoint sets of rows from a worker's shards. Each has runs of adjacent rows from all over
 * the shards, because dates are constant within one part of a file, and the lines of an order agree
 * only there.
 */
final class ShardSlices {
  private static final int RUNS_PER_SLICE = 32;

  /** Slices grow from this share of the rows, since a small first one refutes most candidates. */
  private static final int FIRST_SLICE_DIVISOR = 16;

  private record Run(Chunk chunk, int start, int count) {}

  private ShardSlices() {}

  /** Returns about {@code rowLimit} rows, in slices of about {@code maxSliceRowCount} at most. */
  static List<PartitionCodes> cutSlices(List<Chunk> chunks, long rowLimit, int maxSliceRowCount) {
    List<PartitionCodes> slices = new ArrayList<>();
    int[] nextRows = new int[chunks.size()];
    int stride = Math.ceilDiv(chunks.size(), RUNS_PER_SLICE);
    long rowCount = 0;
    for (int firstChunk = 0; firstChunk < stride && rowCount < rowLimit; ) {
      int targetCount =
          Math.clamp(
              Math.min(rowLimit - rowCount, Math.max(rowLimit / FIRST_SLICE_DIVISOR, 3 * rowCount)),
              1,
              maxSliceRowCount);
      int runLength = Math.ceilDiv(targetCount, Math.ceilDiv(chunks.size() - firstChunk, stride));
      List<Run> runs = new ArrayList<>();
      for (int i = firstChunk; i < chunks.size(); i += stride) {
        int count = Math.min(runLength, chunks.get(i).getRowCount() - nextRows[i]);
        if (count > 0) {
          runs.add(new Run(chunks.get(i), nextRows[i], count));
          nextRows[i] += count;
        }
      }
      int sliceRowCount = runs.stream().mapToInt(Run::count).sum();
      if (sliceRowCount == 0) {
        firstChunk++;
      } else {
        slices.add(new Slice(runs, sliceRowCount));
        rowCount += sliceRowCount;
      }
    }
    return slices;
  }

  private record Slice(List<Run> runs, int rowCount) implements PartitionCodes {
    @Override
    public int getRecordCount() {
      return rowCount;
    }

    @Override
    public void readCodes(int column, long[] codes) {
      int position = 0;
      for (Run run : runs) {
        int[] rowIndexes = new int[run.count];
        Arrays.setAll(rowIndexes, i -> run.start + i);
        long[] runCodes = new long[run.count];
        run.chunk
            .shard()
            .gatherCodes(run.chunk.chunkIndex(), column, rowIndexes, run.count, runCodes);
        System.arraycopy(runCodes, 0, codes, position, run.count);
        position += run.count;
      }
    }
  }
}
