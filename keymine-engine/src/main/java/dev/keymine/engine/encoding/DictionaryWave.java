package dev.keymine.engine.encoding;

/**
 * One hash range of a column's dictionary. Its partitions are in memory together, spread over
 * {@code ownerCount} consecutive participants of the run.
 *
 * @param partitionCount in each wave
 * @param partitionSize the entries of a partition for which memory is planned
 */
public record DictionaryWave(
    int columnIndex,
    int waveIndex,
    int waveCount,
    int partitionCount,
    long partitionSize,
    int firstOwnerIndex,
    int ownerCount) {
  /** Returns the partition of a hash, or {@code partitionCount} if it belongs to another wave. */
  int getPartitionIndex(long hash) {
    long index =
        (((hash >>> 32) * countAllPartitions()) >>> 32) - (long) waveIndex * partitionCount;
    return index >= 0 && index < partitionCount ? (int) index : partitionCount;
  }

  int getOwnerIndex(int partitionIndex, int workerCount) {
    return (firstOwnerIndex + partitionIndex % ownerCount) % workerCount;
  }

  /** Returns the code of the value with {@code entryIndex}, counted from 1, in a partition. */
  long getCode(int partitionIndex, long entryIndex) {
    return (entryIndex - 1) * countAllPartitions()
        + (long) waveIndex * partitionCount
        + partitionIndex
        + 1;
  }

  boolean isLast() {
    return waveIndex == waveCount - 1;
  }

  /** Identifies this wave within a run. The keys of a column's waves are consecutive. */
  long getKey() {
    return ((long) columnIndex << 32) | waveIndex;
  }

  private long countAllPartitions() {
    return (long) waveCount * partitionCount;
  }
}
