package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.createTag;
import static dev.keymine.testing.FaultyCluster.getWorkerId;
import static dev.keymine.testing.FaultyCluster.waitUntil;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyNetwork.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster that copies at once. Requests for rows wait until {@link #resumeSearch}. */
final class LongJobScenario implements AutoCloseable {
  final FaultyCluster cluster;
  final Set<String> liveIds = ConcurrentHashMap.newKeySet();
  final Queue<Message> sendMessages = new ConcurrentLinkedQueue<>();
  volatile FaultyNetwork.Interceptor delivery;
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private final Map<String, String> encodingIds = new ConcurrentHashMap<>();

  /** The requests for rows that pass before the others wait. */
  final AtomicInteger passCount = new AtomicInteger();

  LongJobScenario(Path directory, int workerCount) {
    cluster =
        new FaultyCluster(
            directory,
            workerCount,
            FaultyCluster.Resources.DEFAULT,
            Routing.DIRECT,
            Long.SIZE,
            Duration.ZERO);
    IntStream.range(0, workerCount).forEach(index -> liveIds.add(getWorkerId(index)));
    delivery = cluster.network::deliverMessage;
    cluster.network.setInterceptor(message -> {
      if (message.request() instanceof SegmentProtocol.ListSplits(String encodingId)) {
        encodingIds.put(EncodingId.parse(encodingId).snapshotId(), encodingId);
      }
      if (message.request() instanceof PackRows) {
        sendMessages.add(message);
      }
      if (readsRows(message)
          && liveIds.contains(message.targetId())
          && passCount.getAndDecrement() <= 0) {
        Futures.await(resumed.copy());
      }
      return delivery.interceptMessage(message);
    });
  }

  private static boolean readsRows(Message message) {
    return Stream.of(message.request().getClass().getRecordComponents())
        .anyMatch(component -> component.getName().equals("shardIndexes"));
  }

  Snapshot createSnapshot(RandomTable table, int copyCount) throws IOException {
    cluster.writeShards(table, copyCount);
    return cluster.createSnapshot("snapshot");
  }

  CompletableFuture<JobOutcome> startJob(
      String driverId, int epoch, Snapshot snapshot, SearchConfig config, String... previousIds) {
    JobOptions options =
        new JobOptions(
            -1, 0, List.of(), List.of(), false, false, JobOptions.Priority.NORMAL, liveIds.size());
    JobSpecification specification =
        new JobSpecification(
            createTag("job-" + snapshot.id(), epoch),
            snapshot,
            options,
            0,
            FaultyCluster.Resources.DEFAULT.driverMemoryBytes(),
            List.of(previousIds),
            true);
    CompletableFuture<JobOutcome> outcome = new CompletableFuture<>();
    Thread driver =
        Thread.startVirtualThread(() ->
            Futures.completeWith(
                outcome,
                () ->
                    DiscoveryJob.runJob(
                        cluster.getContext(driverId),
                        specification,
                        cluster.createListener(),
                        config)));
    var _ = outcome.whenComplete((_, _) -> driver.interrupt());
    return outcome;
  }

  void waitUntilRedundant(Snapshot snapshot, long rowCount) {
    waitUntilRedundant(snapshot, rowCount, 1);
  }

  /** Asks the live workers themselves, since the driver's counter may predate a loss. */
  void waitUntilRedundant(Snapshot snapshot, long rowCount, int lossCount) {
    waitUntil(
        rowCount + " rows are on over " + lossCount + " workers",
        () -> {
          String encodingId = encodingIds.get(snapshot.id());
          return encodingId != null
              && new SplitInventory(
                          new SegmentLayout(snapshot.shards()),
                          liveIds.stream()
                              .collect(
                                  Collectors.toMap(
                                      id -> id,
                                      id ->
                                          cluster
                                              .getContext(id)
                                              .transport()
                                              .call(
                                                  id, new SegmentProtocol.ListSplits(encodingId)))))
                      .countRedundantRows(lossCount)
                  == rowCount;
        });
  }

  void destroyWorker(String workerId) {
    liveIds.remove(workerId);
    cluster.killWorker(workerId);
  }

  long countStages(String holderId) {
    return sendMessages.stream().filter(message -> message.targetId().equals(holderId)).count();
  }

  void resumeSearch() {
    resumed.complete(true);
  }

  @Override
  public void close() {
    cluster.close();
  }
}
