package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import dev.keymine.lattice.SetList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws the same sample of a worker's rows on every run. */
final class RowSampler {
  /** One sampled row in this many is also sent with its successor. */
  private static final int ROWS_PER_ADJACENT_PAIR = 8;

  private RowSampler() {}

  static SampleRows.Reply sampleRows(List<Chunk> chunks, SampleRows request, Compute compute) {
    SampleRows.Reply[] samples = new SampleRows.Reply[chunks.size()];
    compute.runAll(chunks.size(), i -> samples[i] = sampleChunk(chunks.get(i), request));
    SetList rows = new SetList(request.columnIndexes().length);
    SetList adjacentRows = new SetList(request.columnIndexes().length);
    for (SampleRows.Reply sample : samples) {
      rows.addAll(sample.codes(), sample.codes()[0].length);
      adjacentRows.addAll(sample.adjacentCodes(), sample.adjacentCodes()[0].length);
    }
    return new SampleRows.Reply(rows.toArrays(), adjacentRows.toArrays());
  }

  /** Takes each row with the requested probability, by drawing the gaps between sampled rows. */
  private static SampleRows.Reply sampleChunk(Chunk chunk, SampleRows request) {
    SplittableRandom random =
        new SplittableRandom((long) chunk.shardIndex() << 32 | chunk.chunkIndex());
    double gapScale = request.rate() >= 1 ? 0 : 1 / Math.log1p(-request.rate());
    IntStream.Builder sampled = IntStream.builder();
    IntStream.Builder adjacent = IntStream.builder();
    for (double row = -1; row < chunk.getRowCount(); ) {
      row += 1 + Math.floor(Math.log1p(-random.nextDouble()) * gapScale);
      if (row < chunk.getRowCount()) {
        sampled.add((int) row);
      }
      if (row + 1 < chunk.getRowCount()
          && (long) row % ROWS_PER_ADJACENT_PAIR == chunk.chunkIndex() % ROWS_PER_ADJACENT_PAIR) {
        adjacent.add((int) row).add((int) row + 1);
      }
    }
    return new SampleRows.Reply(
        gatherRows(chunk, request.columnIndexes(), sampled.build().toArray()),
        gatherRows(chunk, request.columnIndexes(), adjacent.build().toArray()));
  }

  private static long[][] gatherRows(Chunk chunk, int[] columnIndexes, int[] rowIndexes) {
    long[][] codes = new long[columnIndexes.length][rowIndexes.length];
    for (int c = 0; c < codes.length && rowIndexes.length > 0; c++) {
      chunk
          .shard()
          .gatherCodes(
              chunk.chunkIndex(), columnIndexes[c], rowIndexes, rowIndexes.length, codes[c]);
    }
    return codes;
  }
}
