package dev.keymine.engine.encoding;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.OffsetPlan;
import dev.keymine.engine.encoding.EncodingProtocol.TemplatePlan;
import dev.keymine.engine.encoding.StagedColumn.CodeMapping;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns one staged shard into the codes of one encoding, column by column. */
final class ShardEncoder {
  private static final int COLUMN_CONCURRENCY = 16;
  private static final long[] NO_CODES = {};

  private final RunState run;
  private final StagedShard staged;
  private final List<StagedShard.Chunk> chunks;
  private final BlockStore output;

  private final BlockCache blockCache;

  /** By wave key: the codes of a column until its next wave has ended. Guarded by this. */
  private final Map<Long, BlockStore> partialOutputs = new HashMap<>();

  /** By chunk, then column. Each column is written by one request at a time. */
  private final BlockStore.Block[] blocks;

  private final Map<Integer, TemplateRegistration> registrations = new ConcurrentHashMap<>();
  private final Map<Integer, long[]> partialValueCodes = new ConcurrentHashMap<>();
  private final Set<Integer> finishedColumns = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private boolean committed;

  ShardEncoder(RunState run, StagedShard staged, BlockStore output, BlockCache blockCache) {
    this.run = run;
    this.staged = staged;
    this.output = output;
    this.blockCache = blockCache;
    chunks = staged.chunks();
    blocks = new BlockStore.Block[Math.multiplyExact(chunks.size(), staged.columns().size())];
  }

  EncodingProtocol.ShardSummary summarizeShard() {
    return new EncodingProtocol.ShardSummary(
        staged.columns().stream().map(StagedColumn::getSummary).toList());
  }

  void registerTemplates(List<TemplatePlan> plans) {
    Futures.runForEach(
        plans,
        COLUMN_CONCURRENCY,
        plan ->
            registrations.put(
                plan.columnIndex(),
                TemplateRegistration.register(
                    run, staged.columns().get(plan.columnIndex()), plan)));
  }

  void encodeDirectColumns(List<OffsetPlan> offsets, List<TemplatePlan> templates) {
    Map<Integer, CodeMapping> mappings = new ConcurrentHashMap<>();
    for (OffsetPlan plan : offsets) {
      mappings.put(
          plan.columnIndex(), new CodeMapping(NO_CODES, new long[] {0, 1 - plan.minimum()}));
    }
    Futures.runForEach(
        templates,
        COLUMN_CONCURRENCY,
        plan ->
            mappings.put(
                plan.columnIndex(),
                Objects.requireNonNull(registrations.get(plan.columnIndex())).fetchMapping(run)));
    registrations.clear();
    writeMappedColumns(mappings);
  }

  void encodeDictionaryColumns(List<DictionaryWave> waves) {
    Map<Integer, CodeMapping> mappings = new ConcurrentHashMap<>();
    Futures.runForEach(
        waves,
        COLUMN_CONCURRENCY,
        wave -> {
          StagedColumn column = staged.columns().get(wave.columnIndex());
          if (column.getSummary().form() != ColumnSummary.Form.VALUES) {
            resolveRows(wave);
            return;
          }
          long[] valueCodes = resolveValueTable(column.getValues(), wave);
          if (wave.isLast()) {
            partialValueCodes.remove(wave.columnIndex());
            mappings.put(wave.columnIndex(), new CodeMapping(valueCodes, NO_CODES));
          }
        });
    writeMappedColumns(mappings);
  }

  /** Hands the encoded shard over to {@code cache}. */
  void commitShard(
      String snapshotId, int shardIndex, List<Encoding.Column> columns, EncodedShardCache cache) {
    if (finishedColumns.size() != columns.size()) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Shard %d has %d encoded columns, expected %d"
              .formatted(shardIndex, finishedColumns.size(), columns.size()));
    }
    int[] rowCounts = new int[chunks.size()];
    Arrays.setAll(rowCounts, i -> chunks.get(i).rowCount());
    ShardMetadata metadata =
        new ShardMetadata(snapshotId, run.getEncodingId(), shardIndex, columns, rowCounts, blocks);
    if (output.isPersistent()) {
      metadata.appendTo(output.getFile());
    }
    synchronized (this) {
      run.checkOpen();
      cache.commitShard(metadata, output);
      committed = true;
    }
  }

  synchronized void release() {
    partialOutputs.values().forEach(BlockStore::delete);
    if (!committed) {
      output.delete();
    }
  }

  /** Runs {@code action} on virtual threads, so that a slow disk never blocks a compute thread. */
  private void runForChunks(int from, int to, Consumer<Integer> action) {
    Futures.runForEach(
        IntStream.range(from, to).boxed().toList(), run.getCompute().getThreadCount() + 1, action);
  }

  private void writeMappedColumns(Map<Integer, CodeMapping> mappings) {
    // Groups of columns bound the codes that wait for the disk.
    List<Integer> columnIndexes = List.copyOf(mappings.keySet());
    for (int from = 0; from < columnIndexes.size(); from += COLUMN_CONCURRENCY) {
      List<Integer> group =
          columnIndexes.subList(from, Math.min(columnIndexes.size(), from + COLUMN_CONCURRENCY));
      runForChunks(
          0,
          chunks.size(),
          chunkIndex -> {
            byte[][] packed =
                run.getCompute().call(() -> mapChunk(chunks.get(chunkIndex), group, mappings));
            for (int i = 0; i < packed.length; i++) {
              blocks[getBlockIndex(chunkIndex, group.get(i))] = output.append(packed[i]);
            }
          });
    }
    finishedColumns.addAll(columnIndexes);
  }

  private byte[][] mapChunk(
      StagedShard.Chunk chunk, List<Integer> columnIndexes, Map<Integer, CodeMapping> mappings) {
    long[] codes = new long[chunk.rowCount()];
    long[] scratch = new long[Math.min(codes.length, ShardStager.MAX_BLOCK_ROW_COUNT)];
    byte[][] packed = new byte[columnIndexes.size()][];
    for (int i = 0; i < packed.length; i++) {
      CodeMapping mapping = Objects.requireNonNull(mappings.get(columnIndexes.get(i)));
      int offset = 0;
      for (StagedRows rows : chunk.rowRuns()) {
        StagedColumn.writeCodes(
            rows.readColumn(columnIndexes.get(i), staged.store()), mapping, codes, offset, scratch);
        offset += rows.rowCount();
      }
      packed[i] = BitPacking.pack(codes, codes.length);
    }
    return packed;
  }

  /** Resolves the distinct values of a column that is wholly in form {@code VALUES}. */
  private long[] resolveValueTable(ValueBuffer values, DictionaryWave wave) {
    long[] codes =
        partialValueCodes.computeIfAbsent(wave.columnIndex(), _ -> new long[values.getCount()]);
    PartitionedValues partitioned =
        run.getCompute().call(() -> new PartitionedValues(values, wave, run.getHasher()));
    DictionaryClient.resolveCodes(run, wave, List.of(partitioned));
    partitioned.writeCodes(codes);
    return codes;
  }

  /** Resolves the rows in segments as large as memory allows; each is deduplicated as a whole. */
  private void resolveRows(DictionaryWave wave) {
    int from = 0;
    while (from < chunks.size()) {
      int to = from;
      long bytes = 0;
      do {
        bytes += estimateBytes(chunks.get(to++), wave);
      } while (to < chunks.size()
          && bytes + estimateBytes(chunks.get(to), wave) <= run.getMaxSegmentBytes());
      int segmentStart = from;
      int segmentEnd = to;
      run.runWithSegmentMemory(bytes, () -> resolveSegment(wave, segmentStart, segmentEnd));
      from = to;
    }
    if (wave.waveIndex() > 0) {
      deletePartialOutput(wave.getKey() - 1);
    }
    if (wave.isLast()) {
      finishedColumns.add(wave.columnIndex());
    }
  }

  /** Counts the sorted values, and the tables and messages of the partitions in flight. */
  private long estimateBytes(StagedShard.Chunk chunk, DictionaryWave wave) {
    long valueBytes = chunk.countValueBytes(wave.columnIndex());
    long sortedBytes =
        valueBytes + (long) chunk.rowCount() * PartitionedValues.VALUE_OVERHEAD_BYTES;
    double inFlightShare =
        Math.min(1, 2.0 * run.getCompute().getThreadCount() / wave.partitionCount());
    return (long) (sortedBytes * (1 + 2 * inFlightShare)) / wave.waveCount()
        + (long) Integer.BYTES * wave.partitionCount();
  }

  private void resolveSegment(DictionaryWave wave, int from, int to) {
    Compute compute = run.getCompute();
    PartitionedValues[] inputs = new PartitionedValues[to - from];
    compute.runAll(inputs.length, i -> inputs[i] = partitionChunk(chunks.get(from + i), wave));
    DictionaryClient.resolveCodes(run, wave, List.of(inputs));
    BlockStore target = wave.isLast() ? output : getPartialOutput(wave.getKey());
    runForChunks(
        from,
        to,
        chunkIndex -> {
          byte[] packed =
              compute.call(() -> packResolvedChunk(chunkIndex, wave, inputs[chunkIndex - from]));
          blocks[getBlockIndex(chunkIndex, wave.columnIndex())] = target.append(packed);
        });
  }

  private PartitionedValues partitionChunk(StagedShard.Chunk chunk, DictionaryWave wave) {
    int columnIndex = wave.columnIndex();
    ValueBuffer values = new ValueBuffer(chunk.rowCount(), chunk.countValueBytes(columnIndex));
    for (StagedRows rows : chunk.rowRuns()) {
      staged
          .columns()
          .get(columnIndex)
          .restoreValues(rows.readColumn(columnIndex, staged.store()), values);
    }
    return new PartitionedValues(values, wave, run.getHasher());
  }

  private byte[] packResolvedChunk(
      int chunkIndex, DictionaryWave wave, PartitionedValues resolved) {
    int blockIndex = getBlockIndex(chunkIndex, wave.columnIndex());
    long[] codes = new long[chunks.get(chunkIndex).rowCount()];
    if (wave.waveIndex() > 0) {
      BitPacking.unpack(
          getPartialOutput(wave.getKey() - 1).read(blocks[blockIndex]), codes.length, codes, 0);
    }
    resolved.writeCodes(codes);
    return BitPacking.pack(codes, codes.length);
  }

  private synchronized BlockStore getPartialOutput(long waveKey) {
    run.checkOpen();
    return partialOutputs.computeIfAbsent(waveKey, _ -> blockCache.createScratchStore());
  }

  private synchronized void deletePartialOutput(long waveKey) {
    getPartialOutput(waveKey).delete();
    partialOutputs.remove(waveKey);
  }

  private int getBlockIndex(int chunkIndex, int columnIndex) {
    return chunkIndex * staged.columns().size() + columnIndex;
  }
}
