package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws the same sample of a shard's rows on every run, wherever its chunks end. */
final class RowSampler {
  /** One sampled row in this many is also sent with its successor. */
  private static final int ROWS_PER_ADJACENT_PAIR = 8;

  /** Each block of this many rows of a shard has its own random sequence. */
  private static final int BLOCK_ROW_COUNT = 4096;

  private RowSampler() {}

  static SampleRows.Reply sampleRows(List<Chunk> chunks, SampleRows request, Compute compute) {
    SampleRows.ChunkSample[] samples = new SampleRows.ChunkSample[chunks.size()];
    long[] firstRows = Chunk.listFirstRows(chunks);
    compute.runAll(
        chunks.size(), i -> samples[i] = sampleChunk(chunks.get(i), firstRows[i], request));
    return new SampleRows.Reply(
        Arrays.stream(samples)
            .filter(sample -> sample.codes()[0].length + sample.adjacentCodes()[0].length > 0)
            .toList());
  }

  /** Takes each row with the requested probability, by drawing the gaps between sampled rows. */
  private static SampleRows.ChunkSample sampleChunk(
      Chunk chunk, long firstRow, SampleRows request) {
    double gapScale = request.rate() >= 1 ? 0 : 1 / Math.log1p(-request.rate());
    IntStream.Builder sampled = IntStream.builder();
    IntStream.Builder adjacent = IntStream.builder();
    for (long start = -(firstRow % BLOCK_ROW_COUNT);
        start < chunk.getRowCount();
        start += BLOCK_ROW_COUNT) {
      long blockIndex = (firstRow + start) / BLOCK_ROW_COUNT;
      SplittableRandom random = new SplittableRandom((long) chunk.shardIndex() << 32 | blockIndex);
      double end = (double) Math.min(start + BLOCK_ROW_COUNT, chunk.getRowCount());
      for (double row = start - 1.0; row < end; ) {
        row += 1 + Math.floor(Math.log1p(-random.nextDouble()) * gapScale);
        if (row >= 0 && row < end) {
          sampled.add((int) row);
        }
        if (row >= -1 && row < end && startsPair((int) (row - start), blockIndex)) {
          // A pair can span two chunks, each of which then sends its own row.
          IntStream.of((int) row, (int) row + 1)
              .filter(member -> member >= 0 && member < chunk.getRowCount())
              .forEach(adjacent);
        }
      }
    }
    return new SampleRows.ChunkSample(
        chunk.shardIndex(),
        firstRow,
        gatherRows(chunk, request.columnIndexes(), sampled.build().toArray()),
        gatherRows(chunk, request.columnIndexes(), adjacent.build().toArray()));
  }

  /** Returns whether a sampled row is sent with its successor, which is in the same block. */
  private static boolean startsPair(int rowInBlock, long blockIndex) {
    return rowInBlock + 1 < BLOCK_ROW_COUNT
        && rowInBlock % ROWS_PER_ADJACENT_PAIR == blockIndex % ROWS_PER_ADJACENT_PAIR;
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
