package dev.keymine.testing.benchmark;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.Hashes;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.ReadUsage;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.engine.snapshot.SnapshotBuilder;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.DeferredTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.rpc.socket.TransportConfig;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * One worker of a cluster without coordinators that shuffles the whole rows of a table repeatedly.
 * The reducers only partition and checksum them. The worker of index 0 prints the measurements.
 *
 * <p>Arguments: INDEX HOST:PORT,... CREDENTIALS_DIRECTORY CSV_DIRECTORY CACHE_DIRECTORY REPEATS
 * SHUFFLES HASH_ROUNDS. Each measurement has SHUFFLES shuffles, several at once. HASH_ROUNDS, at
 * least 1, is the reducers' work for a record.
 */
public final class ShuffleBenchmark implements JobKind<Long> {
  private static final JobTag TAG = new JobTag("shuffles", 1, "a", JobOptions.Priority.HIGH);
  private static final double MEMORY_POOL_SHARE = 0.65;
  private static final int BUCKET_COUNT = 2048;
  private static final int PARTITION_ROW_COUNT = 16_384;

  private final int repeatCount;
  private final int shuffleCount;
  private final AtomicLong lastSeed = new AtomicLong();

  record SumRecords(JobTag tag, StreamInput input, long recordCount) implements Request<Long> {}

  record ReadCapacity() implements Request<WorkerCapacity> {}

  record StopWorker() implements Request<Boolean> {}

  private ShuffleBenchmark(int repeatCount, int shuffleCount) {
    this.repeatCount = repeatCount;
    this.shuffleCount = shuffleCount;
  }

  public static void main(String[] arguments) throws IOException {
    Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();
    for (String address : arguments[1].split(",", -1)) {
      URI uri = URI.create("//" + address);
      addresses.put(
          "worker-" + addresses.size(), new InetSocketAddress(uri.getHost(), uri.getPort()));
    }
    String workerId = "worker-" + arguments[0];
    EngineConfig config =
        new EngineConfig(
            workerId,
            Runtime.getRuntime().availableProcessors(),
            (long) (Runtime.getRuntime().maxMemory() * MEMORY_POOL_SHARE),
            Files.createDirectories(Path.of(arguments[4])),
            Long.MAX_VALUE,
            true,
            Long.SIZE);
    DeferredTransport transport = new DeferredTransport();
    RequestRouter router = new RequestRouter();
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    try (WorkerEngine engine =
        new WorkerEngine(
            config, transport, DirectoryDataRoot.createConfined(Path.of(arguments[3])))) {
      engine.registerHandlers(router);
      router.register(
          SumRecords.class,
          request -> sumRecords(engine.getContext(), request, Integer.parseInt(arguments[7])));
      router.register(ReadCapacity.class, _ -> engine.getCapacity());
      router.register(StopWorker.class, _ -> stopped.complete(true));
      transport.connect(
          SocketTransport.start(
              new TransportConfig(workerId, Objects.requireNonNull(addresses.get(workerId))),
              NodeCredentials.load(
                  Path.of(arguments[2], "nodes", workerId), new NodeIdentity(workerId, false)),
              router,
              addresses::get));
      if (arguments[0].equals("0")) {
        runDriver(
            engine.getContext(),
            List.copyOf(addresses.keySet()),
            new ShuffleBenchmark(Integer.parseInt(arguments[5]), Integer.parseInt(arguments[6])));
      }
      stopped.join();
    }
  }

  private static void runDriver(
      WorkerContext context, List<String> workerIds, ShuffleBenchmark benchmark) {
    Transport transport = context.transport();
    List<WorkerCapacity> workers =
        workerIds.stream().map(id -> awaitWorker(transport, id)).toList();
    JobListener listener =
        new JobListener() {
          @Override
          public List<WorkerCapacity> listLiveWorkers() {
            return workers;
          }

          @Override
          public void reportProgress(JobProgress progress) {}
        };
    try {
      Snapshot snapshot =
          SnapshotBuilder.build(
              transport,
              workerIds,
              TAG,
              SnapshotDefinition.ofPatterns("table", List.of("*.csv"), InputOptions.DEFAULT));
      JobSpecification job =
          new JobSpecification(
              TAG, snapshot, JobOptions.DEFAULT, 0, context.config().memoryBytes());
      System.out.printf(
          "checksum of every shuffle: %016x%n",
          JobDriver.runJob(context, job, listener, SearchConfig.DEFAULT, benchmark));
    } finally {
      // A worker may exit before it replies.
      workerIds.forEach(id -> transport.send(id, new StopWorker()).exceptionally(_ -> true).join());
    }
  }

  private static WorkerCapacity awaitWorker(Transport transport, String workerId) {
    while (true) {
      try {
        return transport.call(workerId, new ReadCapacity());
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        Futures.sleep(Duration.ofMillis(200));
      }
    }
  }

  @Override
  public boolean waitsForShards() {
    return true;
  }

  @Override
  public Long computeResult(ClusterSession session, JobSpecification specification) {
    session.attempts.awaitSplits();
    int[] columns = IntStream.range(0, session.table.getEncoding().columns().size()).toArray();
    RecordLayout layout = RecordLayout.create(0, columns, session.table.getCodeBits(columns));
    RowSample sample = RowSample.collectSample(session, columns, specification.driverMemoryBytes());
    int[] route = {
      Collections.min(
          IntStream.of(columns).boxed().toList(),
          Comparator.comparingLong(column -> sample.countValues(column).pairCount()))
    };
    Shuffler shuffler = new Shuffler(session, () -> {});
    Set<Long> checksums = new HashSet<>();

    List<String> workerIds = session.workers.listReachableIds();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      long startCpuNanos = sumCpuNanos(session, workerIds);
      long startNanos = System.nanoTime();
      checksums.addAll(
          Futures.mapConcurrently(
              Collections.nCopies(shuffleCount, route),
              shuffler.countConcurrentShuffles(),
              _ -> {
                ShuffleKey key =
                    new ShuffleKey(
                        route,
                        session.table.getCodeBits(route),
                        Long.SIZE,
                        Hashes.mixBits(lastSeed.incrementAndGet()));
                return shuffleRows(
                    shuffler,
                    sample,
                    new StreamPlan(key, layout, List.of(), false, null),
                    workerIds.size());
              }));
      double seconds = (System.nanoTime() - startNanos) / 1e9 / shuffleCount;
      System.out.printf(
          "%.2f s a shuffle, %d bytes a record, %.0f MB/s of records a worker, %d CPU ns a row%n",
          seconds,
          layout.getByteCount(),
          session.rowCount * layout.getByteCount() / 1e6 / seconds / workerIds.size(),
          (sumCpuNanos(session, workerIds) - startCpuNanos) / session.rowCount / shuffleCount);
    }
    if (checksums.size() != 1) {
      throw new IllegalStateException("The shuffles have different checksums: " + checksums);
    }
    return checksums.iterator().next();
  }

  private static long shuffleRows(
      Shuffler shuffler, RowSample sample, StreamPlan stream, int reducerCount) {
    double[] bucketBytes =
        Arrays.stream(sample.estimateBucketRowCounts(stream.key(), List.of(), BUCKET_COUNT))
            .map(rowCount -> rowCount * stream.layout().getPlannedBytes())
            .toArray();
    List<Long> checksums =
        shuffler.reduceRows(
            new ShufflePlan(List.of(stream), bucketBytes, reducerCount),
            task -> new SumRecords(TAG, task.getInput(0), task.getRecordCount(0)));
    return checksums.stream().mapToLong(Long::longValue).sum();
  }

  private static long sumCpuNanos(ClusterSession session, List<String> workerIds) {
    return session.client.callAll(workerIds, _ -> new ReadUsage(TAG)).stream()
        .mapToLong(ReadUsage.Reply::cpuNanos)
        .sum();
  }

  /** Returns a checksum that does not depend on the order or the placement of the records. */
  private static long sumRecords(WorkerContext context, SumRecords request, int roundCount) {
    Compute compute = context.getCompute(request.tag());
    long[][] partitions =
        ShuffleOperators.getTaskRecords(context, request.tag(), request.input().taskId())
            .getPartitions(
                request.input(),
                request.recordCount(),
                (int) (request.recordCount() / PARTITION_ROW_COUNT + 1),
                compute);
    int wordCount = request.input().layout().getWordCount();
    LongAdder checksum = new LongAdder();
    compute.runAll(
        partitions.length, i -> checksum.add(sumPartition(partitions[i], wordCount, roundCount)));
    return checksum.sum();
  }

  private static long sumPartition(long[] records, int wordCount, int roundCount) {
    long checksum = 0;
    for (int start = 0; start < records.length - 1; start += wordCount) {
      long hash = 0;
      for (int w = 0; w < wordCount; w++) {
        hash = Long.rotateLeft(hash, 7) + records[start + w];
      }
      for (int round = 0; round < roundCount; round++) {
        hash = Hashes.mixBits(hash);
      }
      checksum += hash;
    }
    return checksum;
  }
}
