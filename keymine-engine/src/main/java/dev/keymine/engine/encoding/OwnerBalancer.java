package dev.keymine.engine.encoding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Gives fewer partitions to the owners that are slow or have more rows to send, since every round
 * waits for the last worker. Thread-safe.
 */
final class OwnerBalancer {
  /** The owners' share of a dictionary's CPU time. The senders' share cannot move. */
  private static final double OWNER_WORK_SHARE = 0.4;

  /** Smaller differences between the scan times of workers are noise. */
  private static final double MIN_SLOWDOWN = 1.2;

  // By owner index. Guarded by this.
  private final long[] rowCounts;
  private final double[] scanNanosPerByte;

  OwnerBalancer(int ownerCount) {
    rowCounts = new long[ownerCount];
    scanNanosPerByte = new double[ownerCount];
  }

  /** Records a shard that an owner encodes. {@code nanosPerByte} is 0 if it is unknown. */
  synchronized void addShard(int ownerIndex, long rowCount, double nanosPerByte) {
    if (nanosPerByte > 0 && rowCount >= rowCounts[ownerIndex]) {
      scanNanosPerByte[ownerIndex] = nanosPerByte;
    }
    rowCounts[ownerIndex] += rowCount;
  }

  synchronized void clearShards() {
    Arrays.fill(rowCounts, 0);
  }

  /** Returns the owner of each partition. Each goes to the owner that would finish it first. */
  synchronized int[] assignPartitions(int partitionCount, int maxCountPerOwner) {
    double[] slowdowns = computeSlowdowns();
    double senderWorkPerRow = (1 - OWNER_WORK_SHARE) / Math.max(1, Arrays.stream(rowCounts).sum());
    int[] counts = new int[rowCounts.length];
    Queue<Integer> owners =
        new PriorityQueue<>(
            Comparator.comparingDouble(i ->
                slowdowns[i]
                    * (senderWorkPerRow * rowCounts[i]
                        + OWNER_WORK_SHARE * (counts[i] + 1) / partitionCount)));
    IntStream.range(0, counts.length).forEach(owners::add);
    int[] ownerIndexes = new int[partitionCount];
    for (int i = 0; i < partitionCount; i++) {
      ownerIndexes[i] = owners.remove();
      if (++counts[ownerIndexes[i]] < maxCountPerOwner) {
        owners.add(ownerIndexes[i]);
      }
    }
    return ownerIndexes;
  }

  /** Returns each owner's scan time relative to the fastest quartile's. */
  private double[] computeSlowdowns() {
    double[] known = Arrays.stream(scanNanosPerByte).filter(nanos -> nanos > 0).sorted().toArray();
    double reference = known.length == 0 ? 1 : known[known.length / 4];
    return Arrays.stream(scanNanosPerByte)
        .map(nanos -> nanos < MIN_SLOWDOWN * reference ? 1 : nanos / reference)
        .toArray();
  }
}
