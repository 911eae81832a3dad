package dev.keymine.engine.encoding.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.staging.StagedShard;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.StoredColumn;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.ColumnSummary;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Collects the codes of one column of a shard. Different chunks may be written concurrently. */
final class ColumnWriter {
  private final ColumnHeader header;
  private final List<StagedShard.Chunk> chunks;
  private final BlockStore store;
  private final BlockStore.Block[] blocks;
  private final AtomicLong maxCode = new AtomicLong(1);

  ColumnWriter(ColumnHeader header, List<StagedShard.Chunk> chunks, BlockStore store) {
    this.header = header;
    this.chunks = chunks;
    this.store = store;
    blocks = new BlockStore.Block[chunks.size()];
  }

  /** Runs {@code action} on virtual threads, so that a slow disk never blocks a compute thread. */
  static void runForChunks(Compute compute, int from, int to, Consumer<Integer> action) {
    Futures.runForEach(
        IntStream.range(from, to).boxed().toList(), 2 * compute.getThreadCount(), action);
  }

  int getColumnIndex() {
    return header.version().columnIndex();
  }

  /** Packs a chunk, given the {@code codes} of all rows of its runs. It overwrites them. */
  byte[] packCodes(int chunkIndex, long[] codes) {
    StagedShard.Chunk chunk = chunks.get(chunkIndex);
    int rowCount = chunk.rowCount();
    if (chunk.firstRow() > 0) {
      System.arraycopy(codes, chunk.firstRow(), codes, 0, rowCount);
    }
    long minimum = codes[0];
    long maximum = minimum;
    for (int i = 0; i < rowCount; i++) {
      minimum = Math.min(minimum, codes[i]);
      maximum = Math.max(maximum, codes[i]);
    }
    maxCode.accumulateAndGet(maximum, Math::max);
    return BitPacking.pack(codes, rowCount, minimum, maximum);
  }

  /** Packs a chunk that has only NULLs. */
  byte[] packNulls(int chunkIndex) {
    return BitPacking.pack(new long[0], chunks.get(chunkIndex).rowCount(), 0, 0);
  }

  void writeChunk(int chunkIndex, byte[] packed) {
    blocks[chunkIndex] = store.append(packed);
  }

  /** Returns the column, once every chunk is written. */
  StoredColumn finishColumn(ColumnSummary summary) {
    int codeBits = Long.SIZE - Long.numberOfLeadingZeros(maxCode.get());
    return new StoredColumn(
        new EncodedColumn(
            header,
            new Encoding.Column(
                codeBits, summary.nullCount(), summary.valueBytes(), summary.maxValueBytes())),
        store,
        blocks);
  }
}
