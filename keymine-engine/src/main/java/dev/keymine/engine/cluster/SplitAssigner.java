package dev.keymine.engine.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Chooses the worker that reads each split, for the scan, the encoding and the readers of files.
 * Callers list a split's candidates in order of preference, and this class balances the load.
 */
public final class SplitAssigner {
  /** The cost of opening and tracking a file, so that many tiny ones are spread too. */
  private static final long FILE_OVERHEAD_BYTES = 64 << 10;

  /** Each pass moves splits one step further along a chain of replicas. */
  private static final int MAX_PASS_COUNT = 8;

  private final List<Split> splits = new ArrayList<>();
  private final Map<String, Long> loads = new HashMap<>();

  private record Split(long weight, List<String> candidateIds) {}

  /**
   * Adds a split that starts on its first candidate. Without candidates, any worker can read it.
   */
  public void addSplit(long weight, List<String> candidateIds) {
    splits.add(new Split(weight, new ArrayList<>(candidateIds)));
    if (!candidateIds.isEmpty()) {
      loads.merge(candidateIds.getFirst(), weight, Long::sum);
    }
  }

  /** As {@link #addSplit}, for a split whose cost is that of reading {@code sizeBytes}. */
  public void addFile(long sizeBytes, List<String> candidateIds) {
    addSplit(sizeBytes + FILE_OVERHEAD_BYTES, candidateIds);
  }

  /**
   * Returns the reader of each split. Those without candidates go, the largest first, to the least
   * loaded of {@code workerIds}. Another one moves only if that reduces the larger of two loads.
   */
  public List<String> assignSplits(List<String> workerIds) {
    Queue<String> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(this::getLoad).thenComparing(Comparator.naturalOrder()));
    queue.addAll(workerIds);
    List<Split> unassigned = new ArrayList<>(splits);
    unassigned.removeIf(split -> !split.candidateIds.isEmpty());
    unassigned.sort(Comparator.comparingLong(Split::weight).reversed());
    for (Split split : unassigned) {
      String workerId = queue.remove();
      split.candidateIds.add(workerId);
      loads.merge(workerId, split.weight, Long::sum);
      queue.add(workerId);
    }
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      splits.forEach(this::rebalanceSplit);
    }
    return splits.stream().map(split -> split.candidateIds.getFirst()).toList();
  }

  private void rebalanceSplit(Split split) {
    List<String> ids = split.candidateIds;
    for (int i = 1; i < ids.size(); i++) {
      if (getLoad(ids.get(i)) + split.weight < getLoad(ids.getFirst())) {
        loads.merge(ids.getFirst(), -split.weight, Long::sum);
        loads.merge(ids.get(i), split.weight, Long::sum);
        Collections.swap(ids, 0, i);
      }
    }
  }

  private long getLoad(String workerId) {
    return loads.getOrDefault(workerId, 0L);
  }
}
