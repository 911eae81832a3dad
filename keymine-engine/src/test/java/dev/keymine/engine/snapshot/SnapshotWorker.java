package dev.keymine.engine.snapshot;

import dev.keymine.common.ComputePool;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.ranking.ColumnDescriber;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The handlers that creating a snapshot needs on a worker. */
final class SnapshotWorker {
  private SnapshotWorker() {}

  /** {@code scanCount} counts the scans. */
  static RequestRouter createRouter(
      String workerId,
      Path rootDirectory,
      Transport transport,
      ComputePool computePool,
      AtomicInteger scanCount) {
    DataRoot root = DirectoryDataRoot.createConfined(rootDirectory);
    EngineConfig config =
        new EngineConfig(workerId, 2, 1 << 20, rootDirectory.resolveSibling("cache"), 0, false, 64);
    RequestRouter router = new RequestRouter();
    WorkerContext context =
        new WorkerContext(
            config,
            transport,
            root,
            computePool,
            new MemoryPool(1 << 20),
            new JobRegistry(),
            new SharedDisk(config.cacheDirectory()),
            () -> {},
            new KernelSelector());
    new SnapshotOperators(context).registerHandlers(router);
    new ColumnDescriber(context).registerHandlers(router);
    router.register(
        ScanShard.class,
        request -> {
          scanCount.incrementAndGet();
          return scanShard(root, request);
        });
    return router;
  }

  /** Starts whole workers that read every file of this machine. */
  static LocalEngine startEngine(Path directory, int workerCount) {
    return new LocalEngine(
        IntStream.range(0, workerCount)
            .mapToObj(i ->
                new EngineConfig(
                    "w" + i, 2, 128 << 20, directory.resolve("cache-" + i), 1 << 30, false, 64))
            .toList(),
        64 << 20,
        (_, network) -> network);
  }

  /** Scans without staging any columns. */
  private static ScanShard.Result scanShard(DataRoot root, ScanShard request) {

    AtomicLong rowCount = new AtomicLong();
    try (ShardReader reader =
        ShardReaders.openShard(
            new Storage(root, Path.of(""), null),
            request.file(),
            request.schema(),
            SplitSizing.DEFAULT)) {
      for (ShardReader.Split split; (split = reader.readSplit()) != null; ) {
        split.parse(batch -> rowCount.addAndGet(batch.getRowCount()));
      }
      return new ScanShard.Result(reader.getSizeBytes(), reader.getChecksum(), rowCount.get());
    }
  }
}
