package dev.keymine.engine.join.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.snapshot.ShardPass;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shard files of one request, of which a bounded number of splits is in memory at once. */
final class ScanFiles {
  private final WorkerContext context;
  private final Compute compute;
  private final ValueScan scan;
  private final Semaphore splitPermits;

  ScanFiles(WorkerContext context, Compute compute, ValueScan scan) {
    this.context = context;
    this.compute = compute;
    this.scan = scan;
    splitPermits = new Semaphore(compute.getThreadCount() + 1);
  }

  /** Runs {@code action} for the shards concurrently, and returns {@link FileReceipt#failures}. */
  Map<Integer, String> runForShards(Consumer<ValueScan.Source> action) {
    Map<Integer, String> failures = new ConcurrentHashMap<>();
    Futures.runForEach(
        scan.shards(),
        compute.getThreadCount(),
        source -> {
          try {
            action.accept(source);
          } catch (KeymineException e) {
            if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
              throw e;
            }
            failures.put(source.shardIndex(), String.valueOf(e.getMessage()));
          }
        });
    return failures;
  }

  /** Reads this worker's copy of a shard, or throws {@code SHARD_UNAVAILABLE}. */
  void readSplits(ValueScan.Source source, Consumer<ShardReader.Split> consumer) {
    Shard shard = source.shard();
    ShardFile file = shard.getFileOn(context.config().workerId());
    new ShardPass(file, scan.schemas().get(source.tableIndex()), shard.checksum())
        .readSplits(context.getStorage(), compute, splitPermits, consumer);
  }

  /** Returns the condition of a key, or null if it has none. */
  @Nullable RowCondition compileCondition(JoinKey key) {
    return key.where() == null
        ? null
        : new RowCondition(key.where(), scan.schemas().get(key.tableIndex()));
  }
}
