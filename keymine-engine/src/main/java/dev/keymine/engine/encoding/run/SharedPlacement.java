package dev.keymine.engine.encoding.run;

import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.cluster.SplitAssigner;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ListColumns;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives live locations to the shards of a snapshot that several workers can read, so that the rest
 * of the encoding treats them as it does files on the workers' disks.
 */
final class SharedPlacement {
  /** A shard that this many workers in turn could not read has itself changed or gone. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Outlasts every encoding. */
  private static final Duration EXCLUSION = Duration.ofDays(365);

  private final Transport transport;
  private final Snapshot snapshot;

  /**
   * A worker that fails to read some shard is excluded: it keeps its other shards, and gets no
   * more.
   */
  private final WorkerRegistry workers;

  SharedPlacement(Transport transport, Snapshot snapshot, List<WorkerCapacity> liveWorkers) {
    this.transport = transport;
    this.snapshot = snapshot;
    workers = WorkerRegistry.ofWorkers(liveWorkers);
  }

  /**
   * Calls {@code encoder} with the placed snapshot, and again for shards that a worker could not
   * read.
   */
  Encoding encodeWith(Function<Snapshot, Encoding> encoder) {
    Set<String> failedShardIds = Set.of();
    for (int attemptCount = 1; ; attemptCount++) {
      Snapshot placed = placeShards(failedShardIds);
      try {
        return encoder.apply(placed);
      } catch (ShardsUnreachableException e) {
        failedShardIds = Set.copyOf(e.getShardIds());
        for (Shard shard : placed.shards()) {
          if (failedShardIds.contains(shard.id())) {
            shard
                .locations()
                .forEach(location -> workers.excludeWorker(location.workerId(), EXCLUSION));
          }
        }
        if (attemptCount == MAX_ATTEMPT_COUNT
            || listCandidates(snapshot.source()::isReadableBy).isEmpty()) {
          throw e;
        }
      }
    }
  }

  /**
   * A shard is at the workers that have encoded columns of it, or else at the one that scanned it,
   * or else at the one with the fewest bytes.
   */
  private Snapshot placeShards(Set<String> failedShardIds) {
    Map<String, List<Integer>> replies = listCachedShards();
    Map<Integer, Set<String>> holdersByShard = new HashMap<>();
    replies.forEach((workerId, indexes) ->
        indexes.forEach(
            index -> holdersByShard.computeIfAbsent(index, _ -> new TreeSet<>()).add(workerId)));
    SplitAssigner assigner = new SplitAssigner();
    for (int index = 0; index < snapshot.shards().size(); index++) {
      Shard shard = snapshot.shards().get(index);
      Set<String> holderIds = holdersByShard.computeIfAbsent(index, _ -> new TreeSet<>());
      String scannerId = shard.locations().getFirst().workerId();
      if (holderIds.isEmpty()
          && replies.containsKey(scannerId)
          && !failedShardIds.contains(shard.id())) {
        holderIds.add(scannerId);
      }
      boolean isPlaced = !holderIds.isEmpty() && !failedShardIds.contains(shard.id());
      assigner.addFile(
          shard.sizeBytes(), isPlaced ? List.of(holderIds.iterator().next()) : List.of());
      if (!isPlaced
          && !replies.containsKey(scannerId)
          && snapshot.source().isReadableBy(scannerId)) {
        // As an unavailable copy, it tells the run that another worker has taken over the shard.
        holderIds.add(scannerId);
      }
    }
    List<String> candidateIds = listCandidates(replies::containsKey);
    List<String> readerIds = candidateIds.isEmpty() ? null : assigner.assignSplits(candidateIds);
    List<Shard> shards = new ArrayList<>();
    for (Shard shard : snapshot.shards()) {
      Set<String> holderIds = Objects.requireNonNull(holdersByShard.get(shards.size()));
      if (readerIds != null) {
        holderIds.add(readerIds.get(shards.size()));
      }
      shards.add(shard.withWorkers(List.copyOf(holderIds)));
    }
    return snapshot.withShards(shards);
  }

  private List<String> listCandidates(Predicate<String> filter) {
    List<WorkerCapacity> candidates = workers.listReachableWorkers();
    candidates.removeIf(
        worker -> !filter.test(worker.workerId()) || workers.isExcluded(worker.workerId()));
    return WorkerCapacity.listIds(WorkerCapacity.excludeDraining(candidates));
  }

  /**
   * Returns the indexes of the shards with cached columns, for each live worker that can read the
   * files, and answers.
   */
  private Map<String, List<Integer>> listCachedShards() {
    return workers.callResponsiveWorkers(
        workers.listReachableIds().stream().filter(snapshot.source()::isReadableBy).toList(),
        EncodingInventory.LISTING_CONCURRENCY,
        workerId ->
            transport.call(workerId, new ListColumns(snapshot.id())).columns().stream()
                .flatMap(column -> column.shardIndexes().stream())
                .distinct()
                .toList());
  }
}
