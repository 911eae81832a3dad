package dev.keymine.engine.shuffle.driver;

import java.util.Arrays;
import java.util.List;

/**
 * The buckets of the next wave, spread over the reducers by their work.
 *
 * @param reducerByBucket -1 for the buckets that are not in the wave
 * @param reducerWork by reducer, in a unit in which the wave's work is about its bytes
 */
record WaveAssignment(
    List<String> reducerIds,
    short[] reducerByBucket,
    double[] reducerBytes,
    double[] reducerWork,
    double capacityBytes) {
  /** Balancing the work gives a reducer's link at most this multiple of its share of the bytes. */
  static final double MAX_BYTE_IMBALANCE = 1.5;

  /**
   * The reducers of a wave.
   *
   * @param shares their relative speeds, of which the largest is 1
   * @param backlogs the work that they have left in other waves
   */
  record Reducers(List<String> workerIds, double[] shares, double[] backlogs) {}

  /**
   * Assigns the largest buckets first, each to the reducer that would finish it first, so that the
   * remaining buckets take equal waves of at most {@code capacityBytes} a reducer. Empty buckets
   * are not assigned.
   *
   * @param workExponent the work of a bucket grows with this power of its size
   */
  static WaveAssignment create(
      double[] bucketBytes, double workExponent, Reducers reducers, double capacityBytes) {
    double[] shares = reducers.shares;
    double totalShare = Arrays.stream(shares).sum();
    double totalBytes = Arrays.stream(bucketBytes).sum();
    double waveCount = Math.ceil(totalBytes / totalShare / capacityBytes);
    double waveBytes = totalBytes / waveCount;
    double limitBytes = Math.min(capacityBytes, MAX_BYTE_IMBALANCE * waveBytes / totalShare);
    int[] order = sortBuckets(bucketBytes);
    double workUnit = measureWorkPerByte(bucketBytes, order, workExponent, waveBytes);
    WaveAssignment wave =
        new WaveAssignment(
            reducers.workerIds,
            new short[bucketBytes.length],
            new double[shares.length],
            new double[shares.length],
            capacityBytes);
    Arrays.fill(wave.reducerByBucket, (short) -1);
    double assignedBytes = 0;
    for (int i = 0; i < order.length && (waveCount <= 1 || assignedBytes < waveBytes); i++) {
      double bytes = bucketBytes[order[i]];
      double work = Math.pow(bytes, workExponent) / workUnit;
      int reducer = wave.findEarliestReducer(reducers, bytes, work, limitBytes);
      if (reducer < 0 && waveCount <= 1) {
        reducer = wave.findEarliestReducer(reducers, bytes, work, Double.POSITIVE_INFINITY);
      }
      if (reducer >= 0) {
        wave.reducerBytes[reducer] += bytes;
        wave.reducerWork[reducer] += work;
        wave.reducerByBucket[order[i]] = (short) reducer;
        assignedBytes += bytes;
      }
    }
    return wave;
  }

  /** Returns the nonempty buckets, the largest first. */
  private static int[] sortBuckets(double[] bucketBytes) {
    long[] keys = new long[bucketBytes.length];
    int count = 0;
    for (int bucket = 0; bucket < keys.length; bucket++) {
      if (bucketBytes[bucket] > 0) {
        keys[count++] = (long) -Float.floatToIntBits((float) bucketBytes[bucket]) << 32 | bucket;
      }
    }
    Arrays.sort(keys, 0, count);
    int[] order = new int[count];
    Arrays.setAll(order, i -> (int) keys[i]);
    return order;
  }

  private static double measureWorkPerByte(
      double[] bucketBytes, int[] order, double workExponent, double waveBytes) {
    double bytes = 0;
    double work = 0;
    for (int i = 0; i < order.length && bytes < waveBytes; i++) {
      bytes += bucketBytes[order[i]];
      work += Math.pow(bucketBytes[order[i]], workExponent);
    }
    return work / bytes;
  }

  /** Returns the first to finish a bucket among the reducers that can hold it, or -1. */
  private int findEarliestReducer(Reducers reducers, double bytes, double work, double limitBytes) {
    int earliest = -1;
    double earliestTime = Double.POSITIVE_INFINITY;
    for (int i = 0; i < reducerBytes.length; i++) {
      double time = (reducers.backlogs[i] + reducerWork[i] + work) / reducers.shares[i];
      if (time < earliestTime
          && (reducerBytes[i] == 0
              || reducerBytes[i] + bytes / 2 <= limitBytes * reducers.shares[i])) {
        earliest = i;
        earliestTime = time;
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
        List.of(workerId),
        moved,
        new double[] {reducerBytes[reducerIndex]},
        new double[] {reducerWork[reducerIndex]},
        capacityBytes);
  }
}
