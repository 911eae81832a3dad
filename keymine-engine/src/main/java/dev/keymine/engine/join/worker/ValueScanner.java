package dev.keymine.engine.join.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.spi.ShardReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One execution of {@link CombineValues}. */
final class ValueScanner {

  private static final long MAX_COMBINER_BYTES_PER_KEY = 8 << 20;

  private final WorkerContext context;
  private final JobTag tag;
  private final ValueScan scan;
  private final ScanStore store;
  private final Compute compute;
  private final ScanFiles files;
  private final List<List<KeyGroup>> groupsByTable;
  private final long combinerBytes;

  @GuardedBy("this")
  private final List<ValueCombiner> idleCombiners = new ArrayList<>();

  @GuardedBy("this")
  private int combinerCount;

  ValueScanner(WorkerContext context, JobTag tag, ValueScan scan, ScanStore store) {
    this.context = context;
    this.tag = tag;
    this.scan = scan;
    this.store = store;
    compute = context.getCompute(tag);
    files = new ScanFiles(context, compute, scan);
    groupsByTable =
        IntStream.range(0, scan.schemas().size())
            .mapToObj(table -> KeyGroup.groupKeys(scan, table))
            .toList();
    combinerBytes =
        Math.min(
            MAX_COMBINER_BYTES_PER_KEY * scan.keys().size(),
            MemoryBudget.of(context.memory()).getBytes(Use.VALUE_COMBINERS)
                / compute.getThreadCount());
  }

  /** Adds the shards that the store lacks, and returns {@link FileReceipt#failures}. */
  Map<Integer, String> storeShards() {
    if (scan.shards().stream().allMatch(source -> store.shards.containsKey(source.shardIndex()))) {
      return Map.of();
    }
    ScanStore.RunFile file = store.startAttempt();
    try (MemoryAccount memory = new MemoryAccount(context.getMemory(tag))) {
      memory.reserve(combinerBytes * compute.getThreadCount());
      Map<ValueScan.Source, ScanStore.ShardRuns> verified = new ConcurrentHashMap<>();
      Map<Integer, String> failures =
          files.runForShards(source -> {
            if (!store.shards.containsKey(source.shardIndex())) {
              ScanStore.ShardRuns shard = new ScanStore.ShardRuns(file);
              files.readSplits(source, split -> combineSplit(split, source.tableIndex(), shard));
              verified.put(source, shard);
            }
          });
      List<ValueCombiner> combiners = listIdleCombiners();
      compute.runAll(combiners.size(), index -> combiners.get(index).flushRuns());
      verified.forEach((source, shard) -> {
        shard.checkRowCount(source.shard().rowCount());
        store.shards.put(source.shardIndex(), shard);
      });
      return failures;
    } finally {
      file.finishAttempt();
    }
  }

  private void combineSplit(ShardReader.Split split, int tableIndex, ScanStore.ShardRuns shard) {
    ValueCombiner idle = takeCombiner(shard);
    if (idle != null && idle.shard != shard) {
      idle.flushRuns();
    }
    ValueCombiner combiner =
        idle != null && idle.shard == shard
            ? idle
            : new ValueCombiner(
                shard, ValueHasher.withBits(context.config().hashBits()), combinerBytes);
    split.parse(batch -> {
      for (KeyGroup group : groupsByTable.get(tableIndex)) {
        long selectedCount =
            combiner.reader.readKey(
                batch,
                group.columns(),
                group.readKey(),
                files.compileCondition(group.readKey()),
                (values, firstRowIndex, rowCount) -> {
                  int endRowIndex = firstRowIndex + rowCount;
                  boolean endsBlock =
                      endRowIndex % KeyReader.BLOCK_ROW_COUNT == 0
                          || endRowIndex == batch.getRowCount();
                  combiner.addValues(group, values, rowCount, endsBlock);
                });
        group
            .keys()
            .keySet()
            .forEach(key -> shard.selectedRowCounts.merge(key, selectedCount, Long::sum));
      }
    });
    synchronized (this) {
      idleCombiners.add(combiner);
    }
  }

  /** Returns an idle combiner of {@code shard}, or else one to replace if each thread has one. */
  private synchronized @Nullable ValueCombiner takeCombiner(ScanStore.ShardRuns shard) {
    for (int index = idleCombiners.size() - 1; index >= 0; index--) {
      if (idleCombiners.get(index).shard == shard) {
        return idleCombiners.remove(index);
      }
    }
    if (combinerCount >= compute.getThreadCount() && !idleCombiners.isEmpty()) {
      return idleCombiners.removeFirst();
    }
    combinerCount++;
    return null;
  }

  private synchronized List<ValueCombiner> listIdleCombiners() {
    return List.copyOf(idleCombiners);
  }
}
