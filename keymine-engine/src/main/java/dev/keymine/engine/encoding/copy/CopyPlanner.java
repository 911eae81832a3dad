package dev.keymine.engine.encoding.copy;

import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.SplitIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Plans the next copy of each segment that needs one. The rows that any two workers share are kept
 * few, because one of them sends those rows once the other is lost. An instance makes one plan.
 */
public final class CopyPlanner {
  /** Any two workers can then be lost at once. journal/machines-come-and-go.md has the options. */
  public static final int HOLDER_COUNT = 3;

  public record Route(String sourceId, String targetId) {}

  /** A copy is {@code urgent} if one loss could leave its rows on no worker. */
  public record Copy(int position, Route route, boolean urgent) {}

  private record Placement(int shardIndex, String workerId) {}

  private final SplitInventory inventory;
  private final SegmentLayout layout;
  private final Set<Route> failedRoutes;
  private final ToDoubleFunction<String> getSpeed;
  private final Map<Placement, Integer> segmentCounts = new HashMap<>();
  private final Map<Route, Long> sharedRowCounts = new HashMap<>();
  private final Map<String, Long> storedRowCounts = new HashMap<>();
  private final Map<String, Long> outgoingRowCounts = new HashMap<>();
  private final BitSet pendingPositions = new BitSet();
  private final BitSet urgentPendingPositions = new BitSet();
  private final List<Copy> copies = new ArrayList<>();

  /**
   * Creates a planner.
   *
   * @param pendingCopies those of earlier plans that have not ended
   * @param failedRoutes get no copy
   * @param getSpeed returns a worker's speed relative to a healthy one
   */
  public CopyPlanner(
      SplitInventory inventory,
      Collection<Copy> pendingCopies,
      Set<Route> failedRoutes,
      ToDoubleFunction<String> getSpeed) {
    this.inventory = inventory;
    // Other threads change both, and the steps of one plan must agree.
    this.failedRoutes = Set.copyOf(failedRoutes);
    Map<String, Double> speeds = new HashMap<>();
    this.getSpeed = workerId -> speeds.computeIfAbsent(workerId, getSpeed::applyAsDouble);
    layout = inventory.getLayout();
    for (int position = 0; position < layout.getSegmentCount(); position++) {
      List<String> earlierIds = new ArrayList<>();
      for (String holderId : inventory.getHolderIds(position)) {
        addHolder(position, holderId, earlierIds);
        earlierIds.add(holderId);
      }
    }
    pendingCopies.forEach(this::addPendingCopy);
  }

  /** Returns copies of only those segments all of whose holders are draining. */
  public List<Copy> planHandover() {
    for (int position = 0; position < layout.getSegmentCount(); position++) {
      if (inventory.listStayingHolderIds(position).isEmpty()) {
        planCopy(position);
      }
    }
    return copies;
  }

  /** Returns the copies that segments lack, and those that give a worker its share of the rows. */
  public List<Copy> planCopies() {
    for (int position = 0; position < layout.getSegmentCount(); position++) {
      planCopy(position);
    }
    if (inventory.coversAllShards()) {
      planShares();
    }
    return copies;
  }

  private void planCopy(int position) {
    List<String> holderIds = inventory.listStayingHolderIds(position);
    boolean urgent = !inventory.survivesLosses(holderIds, 1);
    // A replica of the whole shard does not suffice, since a loss would double that worker's rows.
    boolean needsHolder = holderIds.size() < HOLDER_COUNT || !inventory.isCopied(position);
    if ((urgent ? urgentPendingPositions : pendingPositions).get(position)
        || (!needsHolder && inventory.survivesLosses(holderIds, HOLDER_COUNT - 1))) {
      return;
    }
    Predicate<String> addsHost = id -> !inventory.sharesHost(id, holderIds);
    inventory.getStayingIds().stream()
        .filter(id -> (needsHolder || addsHost.test(id)) && canCopy(position, id))
        .min(
            Comparator.comparing((String id) -> !addsHost.test(id))
                .thenComparing(this::isSlow)
                .thenComparing(orderByBalance(position)))
        .ifPresent(targetId -> addCopy(position, targetId, urgent));
  }

  /** Gives each worker that stores less than the mean sender the segments of the busiest ones. */
  private void planShares() {
    String[] senderIds = new SenderBalancer(inventory, getSpeed).assignSegments();
    Map<String, Deque<Integer>> positionsBySender = new HashMap<>();
    Map<String, Long> sentRowCounts = new HashMap<>();
    long rowCount = 0;
    for (int position = 0; position < senderIds.length; position++) {
      rowCount += layout.countRowsAt(position);
      sentRowCounts.merge(senderIds[position], layout.countRowsAt(position), Long::sum);
      if (!pendingPositions.get(position)) {
        positionsBySender
            .computeIfAbsent(senderIds[position], _ -> new ArrayDeque<>())
            .add(position);
      }
    }
    long shareRowCount = rowCount / Math.max(1, inventory.getStayingIds().size());
    for (String targetId : inventory.getStayingIds()) {
      if (isSlow(targetId) || storedRowCounts.getOrDefault(targetId, 0L) >= shareRowCount) {
        continue;
      }
      PriorityQueue<String> senders =
          new PriorityQueue<>(
              Comparator.comparingDouble(
                  id -> -sentRowCounts.getOrDefault(id, 0L) / getSpeed.applyAsDouble(id)));
      senders.addAll(positionsBySender.keySet());
      for (String senderId; (senderId = senders.poll()) != null; ) {
        Deque<Integer> positions = positionsBySender.getOrDefault(senderId, new ArrayDeque<>());
        long freeRowCount = shareRowCount - storedRowCounts.getOrDefault(targetId, 0L);
        Optional<Integer> position =
            positions.stream()
                .filter(each -> layout.countRowsAt(each) <= freeRowCount && canCopy(each, targetId))
                .findFirst();
        if (position.isPresent()) {
          addCopy(position.get(), targetId, /* urgent= */ false);
          positions.remove(position.get());
          sentRowCounts.merge(senderId, -layout.countRowsAt(position.get()), Long::sum);
          senders.add(senderId);
        }
      }
    }
  }

  private boolean canCopy(int position, String targetId) {
    Set<String> holderIds = inventory.getHolderIds(position);
    return !holderIds.contains(targetId)
        && holderIds.stream().anyMatch(id -> !failedRoutes.contains(new Route(id, targetId)));
  }

  /** A whole shard is the preferred source: a copy that was read is evicted last. */
  private void addCopy(int position, String targetId, boolean urgent) {
    Route route =
        inventory.getHolderIds(position).stream()
            .filter(id -> !failedRoutes.contains(new Route(id, targetId)))
            .min(
                Comparator.comparing((String id) -> !inventory.getStayingIds().contains(id))
                    .thenComparing(this::isSlow)
                    .thenComparing(id -> !inventory.hasWholeShard(id, getShardIndex(position)))
                    .thenComparingLong(id -> outgoingRowCounts.getOrDefault(id, 0L)))
            .map(sourceId -> new Route(sourceId, targetId))
            .orElseThrow();
    copies.add(new Copy(position, route, urgent));
    addPendingCopy(copies.getLast());
  }

  private void addPendingCopy(Copy copy) {
    pendingPositions.set(copy.position);
    if (copy.urgent) {
      urgentPendingPositions.set(copy.position);
    }
    outgoingRowCounts.merge(copy.route.sourceId, layout.countRowsAt(copy.position), Long::sum);
    Set<String> holderIds = inventory.getHolderIds(copy.position);
    if (!holderIds.contains(copy.route.targetId)) {
      addHolder(copy.position, copy.route.targetId, holderIds);
    }
  }

  private boolean isSlow(String workerId) {
    return getSpeed.applyAsDouble(workerId) < 1;
  }

  private Comparator<String> orderByBalance(int position) {
    int shardIndex = getShardIndex(position);
    return Comparator.comparingInt(
            (String id) -> segmentCounts.getOrDefault(new Placement(shardIndex, id), 0))
        .thenComparingLong(id -> countSharedRows(position, id))
        .thenComparingLong(id -> storedRowCounts.getOrDefault(id, 0L));
  }

  private long countSharedRows(int position, String targetId) {
    long rowCount = 0;
    for (String holderId : inventory.getHolderIds(position)) {
      rowCount += sharedRowCounts.getOrDefault(new Route(holderId, targetId), 0L);
    }
    return rowCount;
  }

  private int getShardIndex(int position) {
    return SplitIds.getShardIndex(layout.getSegmentId(position));
  }

  private void addHolder(int position, String workerId, Collection<String> otherIds) {
    long rowCount = layout.countRowsAt(position);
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
