package dev.keymine.engine.encoding.copy;

import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.SplitIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a target for each segment that lacks a copy. The rows that any two workers share are kept
 * few, because one of them sends all those rows once the other is lost.
 */
public final class CopyPlanner {
  public record Route(String sourceId, String targetId) {}

  public record Copy(int segmentId, Route route) {}

  private record Placement(int shardIndex, String workerId) {}

  private final SplitInventory inventory;
  private final Map<Placement, Integer> segmentCounts = new HashMap<>();
  private final Map<Route, Long> sharedRowCounts = new HashMap<>();
  private final Map<String, Long> storedRowCounts = new HashMap<>();

  public CopyPlanner(SplitInventory inventory) {
    this.inventory = inventory;
  }

  /**
   * Returns the missing copies that have a usable route.
   *
   * @param preference orders routes before their balance does
   */
  public List<Copy> planCopies(Predicate<Route> isUsable, Comparator<Route> preference) {
    SegmentLayout layout = inventory.getLayout();
    for (int position = 0; position < layout.getSegmentCount(); position++) {
      List<String> earlierIds = new ArrayList<>();
      for (String holderId : inventory.getHolderIds(position)) {
        addHolder(position, holderId, earlierIds);
        earlierIds.add(holderId);
      }
    }

    List<Copy> copies = new ArrayList<>();
    for (int position = 0; position < layout.getSegmentCount(); position++) {
      Set<String> holderIds = inventory.getHolderIds(position);
      // A segment that has a copy on its own host needs a further one only on another host.
      Predicate<Route> isNeeded =
          inventory.isCopied(position)
              ? candidate -> inventory.isRedundant(List.of(candidate.sourceId, candidate.targetId))
              : _ -> true;
      Optional<Route> route =
          inventory.isProtected(position)
              ? Optional.empty()
              : listRoutes(holderIds)
                  .filter(isUsable.and(isNeeded))
                  .min(preference.thenComparing(orderByBalance(position)));
      if (route.isPresent()) {
        copies.add(new Copy(layout.getSegmentId(position), route.get()));
        addHolder(position, route.get().targetId, holderIds);
      }
    }
    return copies;
  }

  private Comparator<Route> orderByBalance(int position) {
    int shardIndex = getShardIndex(position);
    return Comparator.comparingInt((Route route) ->
            segmentCounts.getOrDefault(new Placement(shardIndex, route.targetId), 0))
        .thenComparingLong(route -> sharedRowCounts.getOrDefault(route, 0L))
        .thenComparingLong(route -> storedRowCounts.getOrDefault(route.targetId, 0L));
  }

  private int getShardIndex(int position) {
    return SplitIds.getShardIndex(inventory.getLayout().getSegmentId(position));
  }

  private Stream<Route> listRoutes(Set<String> holderIds) {
    return holderIds.stream()
        .flatMap(sourceId ->
            inventory.getWorkerIds().stream()
                .filter(id -> !holderIds.contains(id))
                .map(id -> new Route(sourceId, id)));
  }

  private void addHolder(int position, String workerId, Collection<String> otherIds) {
    long rowCount = inventory.getLayout().countRowsAt(position);
    storedRowCounts.merge(workerId, rowCount, Long::sum);
    int shardIndex = getShardIndex(position);
    segmentCounts.merge(new Placement(shardIndex, workerId), 1, Integer::sum);
    for (String otherId : otherIds) {
      for (Route route : List.of(new Route(otherId, workerId), new Route(workerId, otherId))) {
        // The loss of a copy adds no rows to the worker that has its whole shard.
        if (inventory.hasWholeShard(route.sourceId, shardIndex)
            || !inventory.hasWholeShard(route.targetId, shardIndex)) {
          sharedRowCounts.merge(route, rowCount, Long::sum);
        }
      }
    }
  }
}
