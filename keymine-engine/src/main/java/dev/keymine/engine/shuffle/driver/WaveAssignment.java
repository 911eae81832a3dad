package dev.keymine.engine.shuffle.driver;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The buckets of the next wave, spread over the reducers by size.
 *
 * @param reducerByBucket -1 for the buckets that are not in the wave
 */
record WaveAssignment(
    List<String> reducerIds, short[] reducerByBucket, double[] reducerBytes, double capacityBytes) {
  /** The smaller buckets go to the least loaded reducer, which needs no scan of all. */
  private static final int LARGE_BUCKETS_PER_REDUCER = 16;

  /**
   * Assigns the largest buckets first, each to the reducer that would finish it first, so that the
   * remaining buckets take equal waves of at most {@code capacityBytes} a reducer. Empty buckets
   * are not assigned.
   */
  static WaveAssignment create(
      double[] bucketBytes, List<String> reducerIds, double[] shares, double capacityBytes) {
    int reducerCount = shares.length;
    double totalShare = Arrays.stream(shares).sum();
    double totalBytes = 0;
    long[] order = new long[bucketBytes.length];
    for (int bucket = 0; bucket < order.length; bucket++) {
      totalBytes += bucketBytes[bucket];
      order[bucket] = (long) Float.floatToIntBits((float) bucketBytes[bucket]) << 32 | bucket;
    }
    Arrays.sort(order);
    double waveCount = Math.ceil(totalBytes / totalShare / capacityBytes);
    double limitBytes =
        waveCount <= 1 ? Double.POSITIVE_INFINITY : totalBytes / totalShare / waveCount;
    double[] loads = new double[reducerCount];
    PriorityQueue<Integer> reducers =
        new PriorityQueue<>((a, b) -> {
          int byLoad = Double.compare((loads[a] + 1) / shares[a], (loads[b] + 1) / shares[b]);
          return byLoad == 0 ? a - b : byLoad;
        });
    for (int reducer = 0; reducer < reducerCount; reducer++) {
      reducers.add(reducer);
    }
    short[] reducerByBucket = new short[order.length];
    Arrays.fill(reducerByBucket, (short) -1);
    for (int i = order.length - 1; i >= 0; i--) {
      int bucket = (int) order[i];
      int reducer =
          order.length - i <= LARGE_BUCKETS_PER_REDUCER * reducerCount
              ? findEarliestReducer(loads, shares, bucketBytes[bucket])
              : reducers.element();
      double load = loads[reducer] / shares[reducer];
      if (bucketBytes[bucket] > 0 && (load == 0 || load + bucketBytes[bucket] / 2 <= limitBytes)) {
        reducers.remove(reducer);
        loads[reducer] += bucketBytes[bucket];
        reducerByBucket[bucket] = (short) reducer;
        reducers.add(reducer);
      }
    }
    return new WaveAssignment(reducerIds, reducerByBucket, loads, capacityBytes);
  }

  /** An idle but slow reducer must not get a bucket that is larger than its whole share. */
  private static int findEarliestReducer(double[] loads, double[] shares, double bytes) {
    int earliest = 0;
    for (int reducer = 1; reducer < loads.length; reducer++) {
      if ((loads[reducer] + bytes) * shares[earliest]
          < (loads[earliest] + bytes) * shares[reducer]) {
        earliest = reducer;
      }
    }
    return earliest;
  }

  /** Returns the record bytes for which a reducer reserves memory before they are sent. */
  long getReservedBytes(int reducerIndex) {
    return (long) Math.min(capacityBytes, reducerBytes[reducerIndex]);
  }

  double getMaxBytes() {
    return Arrays.stream(reducerBytes).max().orElseThrow();
  }

  /** Returns a wave of only the buckets of one reducer, assigned to {@code workerId}. */
  WaveAssignment moveBuckets(int reducerIndex, String workerId) {
    short[] moved = new short[reducerByBucket.length];
    for (int bucket = 0; bucket < moved.length; bucket++) {
      moved[bucket] = (short) (reducerByBucket[bucket] == reducerIndex ? 0 : -1);
    }
    return new WaveAssignment(
        List.of(workerId), moved, new double[] {reducerBytes[reducerIndex]}, capacityBytes);
  }
}
