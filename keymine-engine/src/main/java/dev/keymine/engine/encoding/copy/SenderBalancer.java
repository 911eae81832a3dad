package dev.keymine.engine.encoding.copy;

import dev.keymine.engine.encoding.SegmentLayout;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the sender of each segment, so that all senders take about the same time. */
public final class SenderBalancer {
  /** A sender keeps its segments while it needs at most this multiple of the mean time. */
  private static final double TOLERATED_IMBALANCE = 1.1;

  private final SplitInventory inventory;
  private final SegmentLayout layout;
  private final ToDoubleFunction<String> getSpeed;
  private final Map<String, Long> rowCountByWorker = new HashMap<>();

  /** {@code getSpeed} returns a worker's speed relative to a healthy one. */
  public SenderBalancer(SplitInventory inventory, ToDoubleFunction<String> getSpeed) {
    this.inventory = inventory;
    this.getSpeed = getSpeed;
    layout = inventory.getLayout();
  }

  /** Returns the worker id of each position. The inventory must cover all shards. */
  public String[] assignSegments() {
    String[] senderIds = new String[layout.getSegmentCount()];
    // A whole shard is probably in its worker's memory.
    for (int i = 0; i < layout.getShardCount(); i++) {
      int shardIndex = i;
      int[] positions = layout.listPositions(shardIndex);
      List<String> holderIds = inventory.listWholeHolderIds(shardIndex);
      if (!holderIds.isEmpty()) {
        Arrays.fill(
            senderIds,
            positions[0],
            positions[0] + positions.length,
            assignRows(holderIds, layout.countRows(shardIndex)));
      }
    }
    for (int position = 0; position < senderIds.length; position++) {
      if (senderIds[position] == null) {
        senderIds[position] =
            assignRows(inventory.listSenderIds(position), layout.countRowsAt(position));
      }
      inventory.listSenderIds(position).forEach(id -> rowCountByWorker.putIfAbsent(id, 0L));
    }
    double meanTime =
        rowCountByWorker.values().stream().mapToLong(Long::longValue).sum()
            / rowCountByWorker.keySet().stream().mapToDouble(getSpeed).sum();
    Set<String> overloadedIds =
        rowCountByWorker.keySet().stream()
            .filter(id -> estimateTime(id, 0) > TOLERATED_IMBALANCE * meanTime)
            .collect(Collectors.toSet());
    moveSegments(senderIds, overloadedIds, meanTime, /* maxTargetTime= */ meanTime);
    moveSegments(senderIds, overloadedIds, meanTime, /* maxTargetTime= */ Double.MAX_VALUE);
    fillIdleHolders(senderIds, meanTime);
    return senderIds;
  }

  /** Moves segments to the holders that send far less than the mean, such as new workers. */
  private void fillIdleHolders(String[] senderIds, double meanTime) {
    Set<String> idleIds =
        rowCountByWorker.keySet().stream()
            .filter(id -> estimateTime(id, 0) < meanTime / TOLERATED_IMBALANCE)
            .collect(Collectors.toSet());
    for (int position = 0; position < senderIds.length; position++) {
      long rowCount = layout.countRowsAt(position);
      List<String> targetIds =
          inventory.listSenderIds(position).stream()
              .filter(id -> idleIds.contains(id) && estimateTime(id, rowCount) <= meanTime)
              .toList();
      if (!targetIds.isEmpty() && estimateTime(senderIds[position], 0) > meanTime) {
        rowCountByWorker.merge(senderIds[position], -rowCount, Long::sum);
        senderIds[position] = assignRows(targetIds, rowCount);
      }
    }
  }

  private void moveSegments(
      String[] senderIds, Set<String> overloadedIds, double meanTime, double maxTargetTime) {
    for (int position = 0; position < senderIds.length; position++) {
      String senderId = senderIds[position];
      if (overloadedIds.contains(senderId) && estimateTime(senderId, 0) > meanTime) {
        long rowCount = layout.countRowsAt(position);
        rowCountByWorker.merge(senderId, -rowCount, Long::sum);
        Stream<String> targetIds =
            inventory.listSenderIds(position).stream()
                .filter(id -> estimateTime(id, 0) <= maxTargetTime);
        senderIds[position] =
            assignRows(Stream.concat(Stream.of(senderId), targetIds).toList(), rowCount);
      }
    }
  }

  /**
   * Gives {@code rowCount} rows to the one of {@code workerIds} that would finish them first, the
   * earliest among equals.
   */
  private String assignRows(Collection<String> workerIds, long rowCount) {
    String workerId =
        Collections.min(workerIds, Comparator.comparingDouble(id -> estimateTime(id, rowCount)));
    rowCountByWorker.merge(workerId, rowCount, Long::sum);
    return workerId;
  }

  private double estimateTime(String workerId, long addedRowCount) {
    return (rowCountByWorker.getOrDefault(workerId, 0L) + addedRowCount)
        / getSpeed.applyAsDouble(workerId);
  }
}
