package dev.keymine.engine.encoding.run;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Gives fewer partitions to the owners that are slow or have more rows to send, since every batch
 * waits for the last worker. Thread-safe.
 */
public final class OwnerBalancer {
  /** The owners' share of a dictionary's CPU time. The senders' share cannot move. */
  private static final double OWNER_WORK_SHARE = 0.4;

  /** The smallest ratio of scan times at which a worker counts as slow. A smaller one is noise. */
  private static final double MIN_SLOWDOWN = 1.2;

  // By owner index.
  @GuardedBy("this")
  private final long[] rowCounts;

  @GuardedBy("this")
  private final double[] scanNanosPerByte;

  public OwnerBalancer(int ownerCount) {
    rowCounts = new long[ownerCount];
    scanNanosPerByte = new double[ownerCount];
  }

  /** Records a shard that an owner encodes. {@code nanosPerByte} is 0 if it is unknown. */
  public synchronized void addShard(int ownerIndex, long rowCount, double nanosPerByte) {
    if (nanosPerByte > 0 && rowCount >= rowCounts[ownerIndex]) {
      scanNanosPerByte[ownerIndex] = nanosPerByte;
    }
    rowCounts[ownerIndex] += rowCount;
  }

  synchronized void clearShards() {
    Arrays.fill(rowCounts, 0);
  }

  /** Returns the owner of each partition. Each goes to the owner that would finish it first. */
  public synchronized int[] assignPartitions(int partitionCount, int maxCountPerOwner) {
    double[] slowdowns = computeSlowdowns();
    double senderWorkPerRow = (1 - OWNER_WORK_SHARE) / Math.max(1, Arrays.stream(rowCounts).sum());
    long[] ownerRowCounts = rowCounts;
    int[] counts = new int[rowCounts.length];
    Queue<Integer> owners =
        new PriorityQueue<>(
            Comparator.comparingDouble(i ->
                slowdowns[i]
                    * (senderWorkPerRow * ownerRowCounts[i]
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
  @GuardedBy("this")
  private double[] computeSlowdowns() {
    double[] known = Arrays.stream(scanNanosPerByte).filter(nanos -> nanos > 0).sorted().toArray();
    double reference = known.length == 0 ? 1 : known[known.length / 4];
    return Arrays.stream(scanNanosPerByte)
        .map(nanos -> nanos < MIN_SLOWDOWN * reference ? 1 : nanos / reference)
        .toArray();
  }
}
