package dev.keymine.engine.driver;

import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.cluster.SplitPlacement;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListCopiedEncodings;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListSplits;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the copies of a long job's table, and finds the table in them after a fault. Its methods
 * are called by one thread at a time, except {@link #stopCopying}.
 */
final class TableCopies {
  /** A held job without copies of its own asks all workers for those of other jobs this often. */
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(2);

  /** The encoding that the workers have confirmed last, and the placement that was made for it. */
  record Location(Encoding encoding, long placementVersion) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final WorkerClient client;
  private final Transport transport;
  private final SplitPlacement placement;
  final boolean enabled;

  private volatile @Nullable Thread copier;
  private volatile @Nullable Location location;
  private volatile boolean expectsCopies;
  private volatile boolean foundCopies;
  private long nextSearchNanos = System.nanoTime();

  /** The shards that the latest search found for the encoding that has the most. */
  private Set<String> coveredShardIds = Set.of();

  TableCopies(
      JobContext job,
      WorkerRegistry workers,
      WorkerClient client,
      Transport transport,
      SplitPlacement placement) {
    this.job = job;
    this.workers = workers;
    this.client = client;
    this.transport = transport;
    this.placement = placement;
    enabled =
        job.engineConfig.persistCache()
            && !job.options.readsRowValues()
            && job.snapshot.shards().size() <= SplitIds.MAX_SHARD_COUNT;
  }

  /**
   * Returns an encoding all of whose rows are on reachable workers, and assigns its senders.
   *
   * @param current is preferred, so that no work is repeated
   * @param encodeShards finds or makes an encoding on the workers that have the shard files
   */
  Encoding locateEncoding(@Nullable Encoding current, Supplier<Encoding> encodeShards) {
    boolean searchesFirst =
        expectsCopies || (current == null && job.tag.epoch() > 1 && isSearchDue());
    Encoding found = searchesFirst ? findInCopies(current) : null;
    if (found == null) {
      try {
        found = encodeShards.get();
        location = new Location(found, placement.assignShards(found.shardWorkerIds()));
      } catch (ShardsUnreachableException e) {
        found = isSearchDue() ? findInCopies(current) : null;
        if (found == null) {
          List<String> missingIds =
              e.getShardIds().stream().filter(id -> !coveredShardIds.contains(id)).toList();
          throw missingIds.isEmpty()
              ? e
              : new ShardsUnreachableException(
                  missingIds, e.hasIsolatedWorker(), e.getHoldCauses());
        }
      }
    }
    if (enabled && copier == null) {
      copier = Thread.startVirtualThread(this::runCopier);
    }
    return found;
  }

  void stopCopying() {
    Thread thread = copier;
    if (thread != null) {
      thread.interrupt();
    }
  }

  Location getLocation() {
    return Objects.requireNonNull(location);
  }

  /**
   * The time of the encoding and of earlier drivers counts, so a large table is copied as soon as
   * it has codes.
   */
  boolean isLongJob() {
    return foundCopies
        || System.nanoTime() - job.firstStartNanos >= job.engineConfig.copyDelay().toNanos();
  }

  /** After this, each fault first looks for the table in the copies. */
  SplitInventory collectInventory(String encodingId) {
    expectsCopies = true;
    Map<String, StoredSplits> splitsByWorker = client.queryAllWorkers(new ListSplits(encodingId));
    Set<String> drainingIds = new HashSet<>(splitsByWorker.keySet());
    workers.listReachableWorkers().stream()
        .filter(worker -> !worker.draining())
        .forEach(worker -> drainingIds.remove(worker.workerId()));
    drainingIds.addAll(workers.refreshAvoidedIds());
    return new SplitInventory(placement.layout, splitsByWorker, job.listener::getHost, drainingIds);
  }

  private boolean isSearchDue() {
    return enabled && System.nanoTime() - nextSearchNanos >= 0;
  }

  private @Nullable Encoding findInCopies(@Nullable Encoding current) {
    nextSearchNanos = System.nanoTime() + SEARCH_INTERVAL.toNanos();
    coveredShardIds = Set.of();
    List<CopiedEncoding> candidates =
        client.queryAllWorkers(new ListCopiedEncodings(job.snapshot.id())).values().stream()
            .flatMap(reply -> reply.encodings().stream())
            .distinct()
            .sorted(
                Comparator.comparing(each -> current == null || !each.id().equals(current.id())))
            .toList();
    for (CopiedEncoding candidate : candidates) {
      SplitInventory inventory = collectInventory(candidate.id());
      if (inventory.coversAllShards()) {
        Encoding found =
            current != null && current.id().equals(candidate.id())
                ? current
                : new Encoding(candidate.id(), candidate.columns(), List.of(), Map.of(), 0);
        location = new Location(found, placement.assignSplits(inventory));
        foundCopies = true;
        return found;
      }
      Set<String> shardIds =
          IntStream.range(0, job.snapshot.shards().size())
              .filter(inventory::coversShard)
              .mapToObj(index -> job.snapshot.shards().get(index).id())
              .collect(Collectors.toSet());
      coveredShardIds = shardIds.size() > coveredShardIds.size() ? shardIds : coveredShardIds;
    }
    return null;
  }

  private void runCopier() {
    try {
      new SegmentCopier(job, workers, transport, placement, this).runRounds();
    } catch (InterruptedException e) {
      // Only stopCopying ends the rounds.
      Thread.currentThread().interrupt();
    }
  }
}
