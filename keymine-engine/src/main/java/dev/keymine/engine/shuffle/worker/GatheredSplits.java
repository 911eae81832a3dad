package dev.keymine.engine.shuffle.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The splits of other workers that one job keeps in this worker's memory. Thread-safe. */
final class GatheredSplits implements JobRegistry.Resource {
  /** The header of a block's array, and the reference to it. */
  private static final int BLOCK_OVERHEAD_BYTES = 24;

  private final WorkerContext context;
  private final GatheredMemory memory;

  @GuardedBy("this")
  private final Map<String, Split> splitsByKey = new HashMap<>();

  @GuardedBy("this")
  private boolean released;

  /** {@code positionByColumn} is the index of each table column's block, or -1. */
  private record Split(String encodingId, GatherSplits.PackedSplit packed, int[] positionByColumn)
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

  GatheredSplits(WorkerContext context, GatheredMemory memory) {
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
    var _ = dropSplits(encodingId -> !encodingId.equals(request.encodingId()));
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
            Split split = new Split(request.encodingId(), packed, positionByColumn);
            memory.reserveBytes(split.countBytes());
            memory.releaseBytes(putSplit(split) ? 0 : split.countBytes());
            receivedBytes.add(split.countBytes());
          }
        });
    return new GatherSplits.Reply(receivedBytes.sum());
  }

  synchronized @Nullable EncodedShard findSplit(String encodingId, int splitId) {
    return splitsByKey.get(createKey(encodingId, splitId));
  }

  synchronized long countBytes() {
    return splitsByKey.values().stream().mapToLong(Split::countBytes).sum();
  }

  /** Drops the splits of the encodings that {@code filter} accepts, and returns their bytes. */
  synchronized long dropSplits(Predicate<String> filter) {
    long previousBytes = countBytes();
    splitsByKey.values().removeIf(split -> filter.test(split.encodingId));
    long droppedBytes = previousBytes - countBytes();
    memory.releaseBytes(droppedBytes);
    return droppedBytes;
  }

  @Override
  public synchronized void release() {
    released = true;
    memory.removeOwner(this);
    var _ = dropSplits(_ -> true);
  }

  private synchronized boolean putSplit(Split split) {
    if (released) {
      return false;
    }
    memory.addOwner(this);
    return splitsByKey.putIfAbsent(createKey(split.encodingId, split.packed.splitId()), split)
        == null;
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

  private static String createKey(String encodingId, int splitId) {
    return splitId + " " + encodingId;
  }
}
