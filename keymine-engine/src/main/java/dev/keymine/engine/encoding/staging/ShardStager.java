package dev.keymine.engine.encoding.staging;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Parses one shard file on all compute threads, and stages its columns. Used once. */
public final class ShardStager {
  public static final int MAX_BLOCK_ROW_COUNT = 8192;

  private static final int MAX_CHUNK_ROW_COUNT = 32_768;
  private static final int MAX_CHUNK_COLUMN_BYTES = 2 << 20;

  /** Shards are cut into about this many chunks or more, so that all threads have work. */
  private static final int TARGET_CHUNK_COUNT = 64;

  private final TableSchema schema;
  private final BlockStore store;
  private final MemoryAccount tableMemory;
  private final Map<Integer, StagedColumn> columns = new HashMap<>();
  private final Map<Integer, List<StagedRows>> rowRangesBySplit =
      Collections.synchronizedMap(new TreeMap<>());
  private final LongAdder computeNanos = new LongAdder();

  /** Held until a split is admitted, so that a file has at most one that is not. */
  private final Semaphore readPermit = new Semaphore(1);

  ShardStager(
      TableSchema schema,
      int[] columnIndexes,
      ValueHasher hasher,
      BlockStore store,
      MemoryAccount tableMemory,
      long tableBudgetBytes,
      BooleanSupplier budgetExhausted) {
    this.schema = schema;
    this.store = store;
    this.tableMemory = tableMemory;
    long maxTableBytes = tableBudgetBytes / 2 / Math.max(1, schema.columns().size());
    for (int columnIndex : columnIndexes) {
      columns.put(
          columnIndex, new StagedColumn(hasher, tableMemory, maxTableBytes, budgetExhausted));
    }
  }

  StagedShard stageShard(
      ShardReader reader, Compute compute, String accountName, SplitScheduler scheduler) {
    List<Integer> readerIndexes =
        IntStream.rangeClosed(0, compute.getThreadCount()).boxed().toList();
    List<BatchStager> lastStagers;
    try {
      Futures.runForEach(
          readerIndexes,
          readerIndexes.size(),
          _ -> {
            boolean hasSplit = true;
            while (hasSplit) {
              hasSplit = stageNextSplit(reader, compute, accountName, scheduler);
            }
          });
    } finally {
      lastStagers = scheduler.removeStagers(this);
    }
    lastStagers.forEach(BatchStager::publishStatistics);
    columns.values().forEach(StagedColumn::finishStaging);
    List<StagedRows> rowRanges = new ArrayList<>();
    rowRangesBySplit.values().forEach(rowRanges::addAll);
    long rowCount = 0;
    for (StagedRows rows : rowRanges) {
      rowCount += rows.rowCount();
    }
    return new StagedShard(
        new ScanShard.Result(
            reader.getSizeBytes(), reader.getChecksum(), rowCount, reader.getTextEvidence()),
        new ConcurrentHashMap<>(columns),
        groupIntoChunks(rowRanges, rowCount),
        store,
        tableMemory,
        columns.size() < schema.columns().size()
            ? 0
            : computeNanos.doubleValue()
                / compute.getThreadCount()
                / Math.max(1, reader.getSizeBytes()));
  }

  private boolean stageNextSplit(
      ShardReader reader, Compute compute, String accountName, SplitScheduler scheduler) {
    ShardReader.Split split;
    BufferLimiter.Lease lease;
    Futures.acquirePermits(readPermit, 1);
    try {
      split = reader.readSplit();
      if (split == null) {
        return false;
      }
      lease = scheduler.admitSplit(accountName, split.estimateHeapBytes());
    } finally {
      readPermit.release();
    }
    try (lease) {
      stageSplit(split, compute, scheduler);
    }
    return true;
  }

  private void stageSplit(ShardReader.Split split, Compute compute, SplitScheduler scheduler) {
    // A small shard's runs are no larger than its chunks.
    int maxRangeRowCount =
        split.getIndex() < TARGET_CHUNK_COUNT
            ? EncodedShard.MIN_CHUNK_ROW_COUNT
            : MAX_BLOCK_ROW_COUNT;
    compute.runAll(
        1,
        _ -> {
          long startNanos = System.nanoTime();
          BatchStager stager =
              scheduler.takeStager(
                  this, retired -> new BatchStager(this, schema, columns, store, retired));
          rowRangesBySplit.put(split.getIndex(), stager.stageSplit(split, maxRangeRowCount));
          scheduler.returnStager(stager);
          computeNanos.add(System.nanoTime() - startNanos);
        });
  }

  private static List<StagedShard.Chunk> groupIntoChunks(
      List<StagedRows> rowRanges, long shardRowCount) {
    int maxRowCount =
        Math.clamp(
            shardRowCount / TARGET_CHUNK_COUNT,
            EncodedShard.MIN_CHUNK_ROW_COUNT,
            MAX_CHUNK_ROW_COUNT);
    List<StagedShard.Chunk> chunks = new ArrayList<>();
    List<StagedRows> chunkRuns = new ArrayList<>();
    int rowCount = 0;
    long columnBytes = 0;
    for (StagedRows rows : rowRanges) {
      int runColumnBytes = 0;
      for (int valueBytes : rows.valueBytes()) {
        runColumnBytes = Math.max(runColumnBytes, valueBytes);
      }
      if (rowCount > 0
          && (rowCount + rows.rowCount() > maxRowCount
              || columnBytes + runColumnBytes > MAX_CHUNK_COLUMN_BYTES)) {
        chunks.add(new StagedShard.Chunk(0, rowCount, chunkRuns));
        chunkRuns = new ArrayList<>();
        rowCount = 0;
        columnBytes = 0;
      }
      chunkRuns.add(rows);
      rowCount += rows.rowCount();
      columnBytes += runColumnBytes;
    }
    if (rowCount > 0) {
      chunks.add(new StagedShard.Chunk(0, rowCount, chunkRuns));
    }
    return chunks;
  }
}
