package dev.keymine.engine.encoding.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.dictionary.PartitionedValues;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.LookupMode;
import dev.keymine.engine.encoding.protocol.ColumnPlan.OffsetPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.encoding.staging.ShardStager;
import dev.keymine.engine.encoding.staging.StagedBlock;
import dev.keymine.engine.encoding.staging.StagedColumn;
import dev.keymine.engine.encoding.staging.StagedRows;
import dev.keymine.engine.encoding.staging.StagedShard;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.ColumnFile;
import dev.keymine.engine.encoding.store.ShardKey;
import dev.keymine.engine.encoding.store.StoredColumn;
import dev.keymine.engine.encoding.store.StoredShard;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueBuffer;
import java.util.ArrayList;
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
  private static final long MEAN_CODE_BYTES = 2;

  private final RunState run;
  private final WorkerCaches caches;
  private final int shardIndex;
  private final ShardContent content;
  private final StagedShard staged;
  private final int[] chunkRowCounts;
  private final TemplateClient templates;

  // By column index: the result of the passes so far.
  private final Map<Integer, long[]> partialValueCodes = new ConcurrentHashMap<>();
  private final Map<Integer, PartialColumn> partialColumns = new ConcurrentHashMap<>();

  private final Queue<BlockStore> scratchStores = new ConcurrentLinkedQueue<>();

  /**
   * The input of a column's next pass.
   *
   * @param hasSavedCodes whether {@code codes} has those of the saved partitions of all passes
   */
  private record PartialColumn(@Nullable StoredShard codes, boolean hasSavedCodes) {}

  /** A column whose codes follow from its staged indexes. */
  private record MappedColumn(ColumnWriter writer, ColumnMapping mapping, boolean hasOnlyNulls) {}

  ShardEncoder(RunState run, int shardIndex, String lookupKey, StagedShard shard) {
    content = new ShardContent(lookupKey, shard.file());
    this.run = run;
    this.shardIndex = shardIndex;
    caches = run.caches;
    int[] storedRowCounts = caches.shards().findChunkRowCounts(run.getSnapshotId(), shardIndex);
    staged = storedRowCounts == null ? shard : shard.withChunks(storedRowCounts);
    chunkRowCounts = staged.chunks().stream().mapToInt(StagedShard.Chunk::rowCount).toArray();
    templates = new TemplateClient(run, staged);
  }

  void registerTemplates(List<TemplatePlan> plans) {
    templates.registerTemplates(plans);
  }

  /** Runs {@code plans}, and adds the columns that they finish to the cache as one file. */
  List<EncodedColumn> encodeColumns(List<ColumnPlan> plans, boolean persistent) {
    caches.staging().enforceHeapLimit(run::estimateHeapBytes);
    BlockStore output =
        persistent
            ? caches
                .blocks()
                .createPersistentStore(MEAN_CODE_BYTES * staged.file().rowCount() * plans.size())
            : caches.blocks().createScratchStore();
    boolean stored = false;
    try {
      Map<ColumnVersion, StoredColumn> columns = new HashMap<>();
      for (ColumnWriter writer : writeColumns(plans, output)) {
        StoredColumn column = finishColumn(writer);
        columns.put(column.column().getVersion(), column);
      }
      if (!columns.isEmpty()) {
        ColumnFile file = new ColumnFile(content, chunkRowCounts, columns, output);

        run.checkActive();
        caches.shards().addFile(new ShardKey(run.getSnapshotId(), shardIndex), file);
        stored = true;
      }
      return columns.values().stream().map(StoredColumn::column).toList();
    } finally {
      if (!stored) {
        output.delete();
      }
    }
  }

  private ColumnWriter createWriter(ColumnPlan plan, BlockStore output) {
    return new ColumnWriter(run.internHeader(plan.header()), staged.chunks(), output);
  }

  private StoredColumn finishColumn(ColumnWriter writer) {
    return writer.finishColumn(staged.getColumn(writer.getColumnIndex()).getSummary());
  }

  void release() {
    scratchStores.forEach(BlockStore::delete);
  }

  /** Returns the writers of the finished columns. */
  private Collection<ColumnWriter> writeColumns(List<ColumnPlan> plans, BlockStore output) {
    Queue<ColumnWriter> finished = new ConcurrentLinkedQueue<>();
    List<ColumnPlan> mappedPlans = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> {
      List<MappedColumn> columns = fetchMappings(mappedPlans, output);
      writeMappedColumns(columns);
      columns.forEach(column -> finished.add(column.writer()));
    });
    for (ColumnPlan plan : plans) {
      if (plan instanceof PassPlan passPlan
          && staged.getColumn(plan.getColumnIndex()).getSummary().form()
              != ColumnSummary.Form.VALUES) {
        tasks.add(() -> {
          ColumnWriter writer = createWriter(plan, output);
          if (resolveRows(passPlan, writer)) {
            finished.add(writer);
          }
        });
      } else {
        mappedPlans.add(plan);
      }
    }
    Futures.runForEach(tasks, COLUMN_CONCURRENCY, Runnable::run);
    return finished;
  }

  /** Leaves out the columns that need further passes, or a dictionary instead of templates. */
  private List<MappedColumn> fetchMappings(List<ColumnPlan> plans, BlockStore output) {
    Map<Integer, ColumnMapping> mappings = new HashMap<>();
    List<PassPlan> passes = new ArrayList<>();
    for (ColumnPlan plan : plans) {
      if (plan instanceof PassPlan pass) {
        passes.add(pass);
      } else if (plan instanceof TemplatePlan) {
        // The first call returns all registered columns.
        mappings.putAll(templates.fetchMappings());
      } else {
        OffsetPlan offset = (OffsetPlan) plan;
        mappings.put(offset.getColumnIndex(), ColumnMapping.ofOffsets(offset.header()));
      }
    }
    mappings.putAll(resolveValueTables(passes));
    List<MappedColumn> columns = new ArrayList<>();
    for (ColumnPlan plan : plans) {
      ColumnMapping mapping = mappings.get(plan.getColumnIndex());
      if (mapping != null) {
        long nullCount = staged.getColumn(plan.getColumnIndex()).getSummary().nullCount();
        columns.add(
            new MappedColumn(
                createWriter(plan, output),
                mapping,
                nullCount == Arrays.stream(chunkRowCounts).asLongStream().sum()));
      }
    }
    return columns;
  }

  private void writeMappedColumns(List<MappedColumn> columns) {
    // Groups of columns bound the codes that wait for the disk.
    for (int from = 0; from < columns.size(); from += COLUMN_CONCURRENCY) {
      List<MappedColumn> group =
          columns.subList(from, Math.min(columns.size(), from + COLUMN_CONCURRENCY));
      ColumnWriter.runForChunks(
          run.compute,
          0,
          chunkRowCounts.length,
          chunkIndex -> {
            byte[][] packed =
                run.buffers.callOnComputeThread(buffers -> mapChunk(chunkIndex, group, buffers));
            for (int i = 0; i < packed.length; i++) {
              group.get(i).writer().writeChunk(chunkIndex, packed[i]);
            }
          });
    }
  }

  private byte[][] mapChunk(int chunkIndex, List<MappedColumn> columns, LookupBuffers buffers) {
    StagedShard.Chunk chunk = staged.chunks().get(chunkIndex);
    long[] codes = buffers.getLongs(chunk.countRunRows());
    long[] scratch = new long[Math.min(codes.length, ShardStager.MAX_BLOCK_ROW_COUNT)];
    byte[][] packed = new byte[columns.size()][];
    for (int i = 0; i < packed.length; i++) {
      MappedColumn column = columns.get(i);
      if (column.hasOnlyNulls()) {
        packed[i] = column.writer().packNulls(chunkIndex);
        continue;
      }
      int offset = 0;
      for (StagedRows rows : chunk.rowRanges()) {
        for (StagedBlock block :
            rows.readColumn(column.writer().getColumnIndex(), staged.store())) {
          StagedColumn.writeCodes(block, column.mapping().mapping(), codes, offset, scratch);
          offset += block.rowCount();
        }
      }
      column.mapping().shifts().shiftCodes(codes, chunk.countRunRows());
      packed[i] = column.writer().packCodes(chunkIndex, codes);
    }
    return packed;
  }

  /**
   * Resolves the distinct values of columns that are wholly in form {@code VALUES}, and returns the
   * codes of those that have no further pass.
   */
  private Map<Integer, ColumnMapping> resolveValueTables(List<PassPlan> plans) {
    PartitionedValues[] inputs = new PartitionedValues[plans.size()];
    run.compute.runAll(inputs.length, i -> inputs[i] = partitionValueTable(plans.get(i).pass()));
    DictionaryClient client = new DictionaryClient(run);
    for (int i = 0; i < inputs.length; i++) {
      client.addInputs(plans.get(i), List.of(inputs[i]), false);
    }
    client.resolveIndexes();
    Map<Integer, ColumnMapping> mappings = new HashMap<>();
    for (int i = 0; i < inputs.length; i++) {
      if (plans.get(i).mode() == LookupMode.COLLECT) {
        continue;
      }
      DictionaryPass pass = plans.get(i).pass();
      long[] codes =
          pass.passIndex() == 0
              ? new long[staged.getColumn(pass.columnIndex()).getValues().getCount()]
              : Objects.requireNonNull(partialValueCodes.remove(pass.columnIndex()));
      inputs[i].writeCodes(codes);
      if (pass.isLast()) {
        mappings.put(pass.columnIndex(), ColumnMapping.ofValues(codes));
      } else {
        partialValueCodes.put(pass.columnIndex(), codes);
      }
    }
    return mappings;
  }

  private PartitionedValues partitionValueTable(DictionaryPass pass) {
    ValueBuffer values = staged.getColumn(pass.columnIndex()).getValues();
    return run.buffers.callWithBuffers(
        buffers -> new PartitionedValues(values, pass, new BitSet(), run.hasher, buffers));
  }

  /** Resolves one pass, and returns whether it was the last, which goes to {@code output}. */
  private boolean resolveRows(PassPlan plan, ColumnWriter output) {
    if (plan.mode() == LookupMode.COLLECT) {
      new RowResolver(run, staged, plan, null, new BitSet(), output).resolveRows();
      return false;
    }
    DictionaryPass pass = plan.pass();
    PartialColumn input =
        pass.passIndex() == 0
            ? findSavedCodes(plan)
            : Objects.requireNonNull(partialColumns.remove(pass.columnIndex()));
    BitSet skippedPartitions =
        input.hasSavedCodes() ? BitSet.valueOf(plan.savedPartitions()) : new BitSet();
    ColumnWriter writer = pass.isLast() ? output : createWriter(plan, createScratchStore());
    new RowResolver(run, staged, plan, input.codes(), skippedPartitions, writer).resolveRows();
    if (pass.passIndex() > 0) {
      BlockStore inputStore = Objects.requireNonNull(input.codes()).columns().getFirst().store();
      inputStore.delete();
      scratchStores.remove(inputStore);
    }
    if (!pass.isLast()) {
      StoredShard codes = new StoredShard(chunkRowCounts, List.of(finishColumn(writer)), _ -> {});
      partialColumns.put(pass.columnIndex(), new PartialColumn(codes, input.hasSavedCodes()));
    }
    return pass.isLast();
  }

  private PartialColumn findSavedCodes(PassPlan plan) {
    StoredShard codes = null;
    String lineage = plan.savedLineage();
    if (lineage != null && plan.mode() == LookupMode.RESOLVE) {
      List<ColumnVersion> versions = List.of(new ColumnVersion(plan.getColumnIndex(), lineage));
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
