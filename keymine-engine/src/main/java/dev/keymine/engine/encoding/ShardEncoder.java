package dev.keymine.engine.encoding;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnPlan.OffsetPlan;
import dev.keymine.engine.encoding.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.ColumnPlan.WavePlan;
import dev.keymine.engine.encoding.StagedColumn.CodeMapping;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Turns the staged columns of one shard into codes, in the steps of one run. */
final class ShardEncoder {
  private static final int COLUMN_CONCURRENCY = 16;
  private static final long[] NO_CODES = {};

  private final RunState run;
  private final WorkerCaches caches;
  private final int shardIndex;
  private final StagedShard staged;
  private final int[] chunkRowCounts;
  private final Map<Integer, TemplateRegistration> registrations = new ConcurrentHashMap<>();

  // By column index: the result of the waves so far.
  private final Map<Integer, long[]> partialValueCodes = new ConcurrentHashMap<>();
  private final Map<Integer, PartialColumn> partialColumns = new ConcurrentHashMap<>();

  private final Queue<BlockStore> scratchStores = new ConcurrentLinkedQueue<>();

  /**
   * The input of a column's next wave.
   *
   * @param hasSavedCodes whether {@code codes} has those of the saved partitions of all waves
   */
  private record PartialColumn(@Nullable StoredShard codes, boolean hasSavedCodes) {}

  /** A column whose codes follow from its staged indexes. */
  private record MappedColumn(ColumnWriter writer, CodeMapping mapping) {}

  ShardEncoder(RunState run, int shardIndex, StagedShard shard) {
    this.run = run;
    this.shardIndex = shardIndex;
    caches = run.getCaches();
    int[] storedRowCounts = caches.shards().findChunkRowCounts(run.getSnapshotId(), shardIndex);
    staged = storedRowCounts == null ? shard : shard.withChunks(storedRowCounts);
    chunkRowCounts = staged.chunks().stream().mapToInt(StagedShard.Chunk::rowCount).toArray();
  }

  void registerTemplates(List<TemplatePlan> plans) {
    Futures.runForEach(
        plans,
        COLUMN_CONCURRENCY,
        plan ->
            registrations.put(
                plan.getColumnIndex(),
                TemplateRegistration.register(run, staged.getColumn(plan.getColumnIndex()), plan)));
  }

  /** Runs {@code plans}, and adds the columns that they finish to the cache as one file. */
  List<EncodedColumn> encodeColumns(List<ColumnPlan> plans, boolean persistent) {
    BlockStore output =
        persistent ? caches.blocks().createPersistentStore() : caches.blocks().createScratchStore();
    boolean stored = false;
    try {
      Map<ColumnVersion, StoredColumn> columns = new HashMap<>();
      for (ColumnWriter writer : writeColumns(plans, output)) {
        StoredColumn column = writer.finishColumn();
        columns.put(column.column().getVersion(), column);
      }
      if (!columns.isEmpty()) {
        ColumnFile file =
            new ColumnFile(run.getSnapshotId(), shardIndex, chunkRowCounts, columns, output);
        if (persistent) {
          file.appendTrailer();
        }
        run.checkActive();
        caches.shards().addFile(file);
        stored = true;
      }
      return columns.values().stream().map(StoredColumn::column).toList();
    } finally {
      if (!stored) {
        output.delete();
      }
    }
  }

  void release() {
    scratchStores.forEach(BlockStore::delete);
  }

  /** Returns the writers of the finished columns. */
  private Collection<ColumnWriter> writeColumns(List<ColumnPlan> plans, BlockStore output) {
    Queue<ColumnWriter> finished = new ConcurrentLinkedQueue<>();
    Queue<MappedColumn> mapped = new ConcurrentLinkedQueue<>();
    Futures.runForEach(
        plans,
        COLUMN_CONCURRENCY,
        plan -> {
          StagedColumn column = staged.getColumn(plan.getColumnIndex());
          ColumnWriter writer = new ColumnWriter(plan.header(), staged.chunks(), output);
          if (plan instanceof WavePlan wavePlan
              && column.getSummary().form() != ColumnSummary.Form.VALUES) {
            if (resolveRows(wavePlan, writer)) {
              finished.add(writer);
            }
            return;
          }
          CodeMapping mapping = fetchMapping(plan, column);
          if (mapping != null) {
            mapped.add(new MappedColumn(writer, mapping));
            finished.add(writer);
          }
        });
    writeMappedColumns(List.copyOf(mapped));
    return finished;
  }

  /** Returns null if the column needs further waves, or a dictionary instead of templates. */
  private @Nullable CodeMapping fetchMapping(ColumnPlan plan, StagedColumn column) {
    return switch (plan) {
      case OffsetPlan _ -> new CodeMapping(NO_CODES, new long[] {0, 1 - plan.header().minimum()});
      case TemplatePlan _ ->
          Objects.requireNonNull(registrations.remove(plan.getColumnIndex())).fetchMapping(run);
      case WavePlan wavePlan -> resolveValueTable(column.getValues(), wavePlan);
    };
  }

  private void writeMappedColumns(List<MappedColumn> columns) {
    // Groups of columns bound the codes that wait for the disk.
    for (int from = 0; from < columns.size(); from += COLUMN_CONCURRENCY) {
      List<MappedColumn> group =
          columns.subList(from, Math.min(columns.size(), from + COLUMN_CONCURRENCY));
      ColumnWriter.runForChunks(
          run.getCompute(),
          0,
          chunkRowCounts.length,
          chunkIndex -> {
            byte[][] packed = run.getCompute().call(() -> mapChunk(chunkIndex, group));
            for (int i = 0; i < packed.length; i++) {
              group.get(i).writer().writeChunk(chunkIndex, packed[i]);
            }
          });
    }
  }

  private byte[][] mapChunk(int chunkIndex, List<MappedColumn> columns) {
    StagedShard.Chunk chunk = staged.chunks().get(chunkIndex);
    long[] codes = new long[chunk.countRunRows()];
    long[] scratch = new long[Math.min(codes.length, ShardStager.MAX_BLOCK_ROW_COUNT)];
    byte[][] packed = new byte[columns.size()][];
    for (int i = 0; i < packed.length; i++) {
      MappedColumn column = columns.get(i);
      int offset = 0;
      for (StagedRows rows : chunk.rowRuns()) {
        StagedBlock block = rows.readColumn(column.writer().getColumnIndex(), staged.store());
        StagedColumn.writeCodes(block, column.mapping(), codes, offset, scratch);
        offset += rows.rowCount();
      }
      packed[i] = column.writer().packCodes(chunkIndex, codes);
    }
    return packed;
  }

  /** Resolves the distinct values of a column that is wholly in form {@code VALUES}. */
  private @Nullable CodeMapping resolveValueTable(ValueBuffer values, WavePlan plan) {
    DictionaryWave wave = plan.wave();
    long[] codes =
        wave.waveIndex() == 0
            ? new long[values.getCount()]
            : Objects.requireNonNull(partialValueCodes.remove(wave.columnIndex()));
    PartitionedValues partitioned =
        run.getCompute()
            .call(() -> new PartitionedValues(values, wave, new BitSet(), run.getHasher()));
    DictionaryClient.resolveCodes(run, plan, List.of(partitioned));
    partitioned.writeCodes(codes);
    if (wave.isLast()) {
      return new CodeMapping(codes, NO_CODES);
    }
    partialValueCodes.put(wave.columnIndex(), codes);
    return null;
  }

  /** Resolves one wave, and returns whether it was the last, which goes to {@code output}. */
  private boolean resolveRows(WavePlan plan, ColumnWriter output) {
    DictionaryWave wave = plan.wave();
    PartialColumn input =
        wave.waveIndex() == 0
            ? findSavedCodes(plan)
            : Objects.requireNonNull(partialColumns.remove(wave.columnIndex()));
    BitSet skippedPartitions =
        input.hasSavedCodes() ? BitSet.valueOf(plan.savedPartitions()) : new BitSet();
    ColumnWriter writer =
        wave.isLast()
            ? output
            : new ColumnWriter(plan.header(), staged.chunks(), createScratchStore());
    new RowResolver(run, staged, plan, input.codes(), skippedPartitions, writer).resolveRows();
    if (wave.waveIndex() > 0) {
      Objects.requireNonNull(input.codes()).columns().getFirst().store().delete();
    }
    if (!wave.isLast()) {
      StoredShard codes = new StoredShard(chunkRowCounts, List.of(writer.finishColumn()), _ -> {});
      partialColumns.put(wave.columnIndex(), new PartialColumn(codes, input.hasSavedCodes()));
    }
    return wave.isLast();
  }

  private PartialColumn findSavedCodes(WavePlan plan) {
    StoredShard codes = null;
    String runId = plan.savedRunId();
    if (runId != null) {
      List<ColumnVersion> versions = List.of(new ColumnVersion(plan.getColumnIndex(), runId));
      codes = caches.shards().findShard(run.getSnapshotId(), shardIndex, versions);
    }
    // A copy from a replica may have replaced the shard's files since this encoder was created.
    return codes != null && Arrays.equals(codes.chunkRowCounts(), chunkRowCounts)
        ? new PartialColumn(codes, true)
        : new PartialColumn(null, false);
  }

  private BlockStore createScratchStore() {
    BlockStore store = caches.blocks().createScratchStore();
    scratchStores.add(store);
    try {
      // The run may have been closed before the store was listed.
      run.checkActive();
    } catch (KeymineException e) {
      store.delete();
      throw e;
    }
    return store;
  }
}
