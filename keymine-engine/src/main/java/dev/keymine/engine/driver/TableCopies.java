package dev.keymine.engine.driver;

import dev.keymine.common.KeymineException;
import dev.keymine.common.Signal;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.PartIds;
import dev.keymine.engine.encoding.copy.PartInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListCopiedEncodings;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.ListParts;
import dev.keymine.engine.job.ShardsUnreachableException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private final ClusterSession session;
  private final ShardHolders holders;
  private final boolean enabled;
  private final Signal copiesFound = new Signal();
  private volatile @Nullable Thread copier;
  private volatile boolean expectsCopies;
  private long nextSearchNanos = System.nanoTime();

  /** The shards that the latest search found for the encoding that has the most. */
  private Set<String> coveredShardIds = Set.of();

  TableCopies(ClusterSession session, ShardHolders holders) {
    this.session = session;
    this.holders = holders;
    enabled =
        session.context.config().persistCache()
            && !session.options.readsRowValues()
            && session.snapshot.shards().size() <= PartIds.MAX_SHARD_COUNT;
  }

  /**
   * Returns an encoding all of whose rows are on reachable workers, and assigns its senders.
   *
   * @param current is preferred, so that no work is repeated
   * @param encodeShards finds or makes an encoding on the workers that have the shard files
   */
  Encoding locateEncoding(@Nullable Encoding current, Supplier<Encoding> encodeShards) {
    boolean searchesFirst =
        expectsCopies || (current == null && session.tag.epoch() > 1 && isSearchDue());
    Encoding found = searchesFirst ? findInCopies(current) : null;
    if (found == null) {
      try {
        found = encodeShards.get();
        holders.assignShards(found);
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
      copier = Thread.startVirtualThread(this::copyAfterDelay);
    }
    return found;
  }

  void stopCopying() {
    Thread thread = copier;
    if (thread != null) {
      thread.interrupt();
    }
  }

  static PartInventory collectInventory(ClusterSession session, String encodingId) {
    return new PartInventory(
        session.table.holders.layout,
        session.client.queryAvailableWorkers(
            session.workers.listReachableIds(), new ListParts(encodingId)),
        session.listener::getHost);
  }

  private boolean isSearchDue() {
    return enabled && System.nanoTime() - nextSearchNanos >= 0;
  }

  private @Nullable Encoding findInCopies(@Nullable Encoding current) {
    nextSearchNanos = System.nanoTime() + SEARCH_INTERVAL.toNanos();
    coveredShardIds = Set.of();
    List<CopiedEncoding> candidates =
        session
            .client
            .queryAvailableWorkers(
                session.workers.listReachableIds(), new ListCopiedEncodings(session.snapshot.id()))
            .values()
            .stream()
            .flatMap(reply -> reply.encodings().stream())
            .distinct()
            .sorted(
                Comparator.comparing(each -> current == null || !each.id().equals(current.id())))
            .toList();
    for (CopiedEncoding candidate : candidates) {
      expectsCopies = true;
      PartInventory inventory = collectInventory(session, candidate.id());
      if (inventory.coversAllShards()) {
        Encoding found =
            current != null && current.id().equals(candidate.id())
                ? current
                : new Encoding(candidate.id(), candidate.columns(), List.of(), Map.of(), 0);
        holders.assignParts(found, inventory);
        copiesFound.notifyWaiter();
        return found;
      }
      Set<String> shardIds =
          IntStream.range(0, session.snapshot.shards().size())
              .filter(inventory::coversShard)
              .mapToObj(index -> session.snapshot.shards().get(index).id())
              .collect(Collectors.toSet());
      coveredShardIds = shardIds.size() > coveredShardIds.size() ? shardIds : coveredShardIds;
    }
    return null;
  }

  private void copyAfterDelay() {
    try {
      copiesFound.await(session.context.config().copyDelay());
      expectsCopies = true;
      new SegmentCopier(session, holders).runRounds();
    } catch (InterruptedException | KeymineException e) {
      // Only stopCopying ends the wait or the rounds.
      Thread.currentThread().interrupt();
    }
  }
}
