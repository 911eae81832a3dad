package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The splits of other workers that one job keeps in this worker's memory. Thread-safe. */
final class GatheredSplits implements JobRegistry.Resource {
  /** The header of a block's array, and the reference to it. */
  private static final int BLOCK_OVERHEAD_BYTES = 24;

  private final WorkerContext context;
  private final MemoryAccount memory;
  private final Map<String, Split> splitsByKey = new ConcurrentHashMap<>();

  /** {@code positionByColumn} is the index of each table column's block, or -1. */
  private record Split(GatherSplits.PackedSplit packed, int[] positionByColumn)
      implements EncodedShard {
    @Override
    public long getFirstRow() {
      return packed.firstRow();
    }

    @Override
    public int getChunkCount() {
      return packed.rowCounts().length;
    }

    @Override
    public int getRowCount(int chunkIndex) {
      return packed.rowCounts()[chunkIndex];
    }

    @Override
    public void readCodes(int chunkIndex, int columnIndex, long[] codes) {
      BitPacking.unpack(getBlock(chunkIndex, columnIndex), getRowCount(chunkIndex), codes, 0);
    }

    @Override
    public void gatherCodes(
        int chunkIndex, int columnIndex, int[] rowIndexes, int count, long[] codes) {
      BitPacking.gatherValues(getBlock(chunkIndex, columnIndex), rowIndexes, count, codes);
    }

    long countBytes() {
      return Arrays.stream(packed.blocks())
          .flatMap(Arrays::stream)
          .mapToLong(block -> block.length + BLOCK_OVERHEAD_BYTES)
          .sum();
    }

    private byte[] getBlock(int chunkIndex, int columnIndex) {
      return packed.blocks()[chunkIndex][positionByColumn[columnIndex]];
    }
  }

  GatheredSplits(WorkerContext context, MemoryAccount memory) {
    this.context = context;
    this.memory = memory;
  }

  /** Answers {@code request} on a source, whose splits {@code getSplit} returns. */
  static List<GatherSplits.PackedSplit> packSplits(
      GatherSplits.ReadSplits request, IntFunction<EncodedShard> getSplit, Compute compute) {
    return Arrays.stream(request.splitIds())
        .mapToObj(id -> packSplit(id, getSplit.apply(id), request.columnIndexes(), compute))
        .toList();
  }

  private static GatherSplits.PackedSplit packSplit(
      int splitId, EncodedShard split, int[] columnIndexes, Compute compute) {
    int[] rowCounts = IntStream.range(0, split.getChunkCount()).map(split::getRowCount).toArray();
    byte[][][] blocks = new byte[rowCounts.length][columnIndexes.length][];
    compute.runAll(
        rowCounts.length,
        chunk -> {
          long[] codes = new long[rowCounts[chunk]];
          for (int i = 0; i < columnIndexes.length; i++) {
            split.readCodes(chunk, columnIndexes[i], codes);
            blocks[chunk][i] = BitPacking.pack(codes, codes.length);
          }
        });
    return new GatherSplits.PackedSplit(splitId, split.getFirstRow(), rowCounts, blocks);
  }

  /** Drops the splits of other encodings, and fetches those of {@code request} that are missing. */
  GatherSplits.Reply gatherSplits(GatherSplits request) {
    splitsByKey.forEach((key, split) -> {
      if (!key.equals(createKey(request.encodingId(), split.packed.splitId()))) {
        releaseSplit(splitsByKey.remove(key));
      }
    });
    int[] positionByColumn = new int[Arrays.stream(request.columnIndexes()).max().orElse(0) + 1];
    Arrays.fill(positionByColumn, -1);
    for (int i = 0; i < request.columnIndexes().length; i++) {
      positionByColumn[request.columnIndexes()[i]] = i;
    }
    LongAdder receivedBytes = new LongAdder();
    Futures.runForEach(
        request.sources(),
        context.config().getCallConcurrency(),
        source -> {
          for (GatherSplits.PackedSplit packed : fetchMissingSplits(request, source)) {
            Split split = new Split(packed, positionByColumn);
            memory.reserve(split.countBytes());
            receivedBytes.add(split.countBytes());
            releaseSplit(splitsByKey.put(createKey(request.encodingId(), packed.splitId()), split));
          }
        });
    return new GatherSplits.Reply(receivedBytes.sum());
  }

  @Nullable EncodedShard findSplit(String encodingId, int splitId) {
    return splitsByKey.get(createKey(encodingId, splitId));
  }

  @Override
  public void release() {
    memory.close();
    splitsByKey.clear();
  }

  private List<GatherSplits.PackedSplit> fetchMissingSplits(
      GatherSplits request, GatherSplits.Source source) {
    int[] missingIds =
        Arrays.stream(source.splitIds())
            .filter(id -> findSplit(request.encodingId(), id) == null)
            .toArray();
    GatherSplits.ReadSplits read =
        new GatherSplits.ReadSplits(
            request.tag(), request.encodingId(), request.columnIndexes(), missingIds);
    try {
      return missingIds.length == 0 ? List.of() : context.transport().call(source.workerId(), read);
    } catch (KeymineException e) {
      throw e.attributeToPeer(source.workerId());
    }
  }

  private void releaseSplit(@Nullable Split split) {
    memory.release(split == null ? 0 : split.countBytes());
  }

  private static String createKey(String encodingId, int splitId) {
    return splitId + " " + encodingId;
  }
}
