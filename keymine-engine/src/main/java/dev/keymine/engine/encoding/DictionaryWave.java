package dev.keymine.engine.encoding;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * One hash range of a column's dictionary. Its partitions are in their owners' memory together.
 *
 * @param partitionCount in each wave
 * @param expectedEntryCount for which a partition allocates room at first
 * @param expectedValueBytes the bytes of those entries
 * @param partitionBytes the most memory that a partition is planned to need
 */
public record DictionaryWave(
    int columnIndex,
    int waveIndex,
    int waveCount,
    int partitionCount,
    long expectedEntryCount,
    long expectedValueBytes,
    long partitionBytes) {
  static DictionaryWave readFrom(DataInputStream input) throws IOException {
    return new DictionaryWave(
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        input.readLong());
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeInt(columnIndex);
    output.writeInt(waveIndex);
    output.writeInt(waveCount);
    output.writeInt(partitionCount);
    output.writeLong(expectedEntryCount);
    output.writeLong(expectedValueBytes);
    output.writeLong(partitionBytes);
  }

  DictionaryWave withWaveIndex(int index) {
    return new DictionaryWave(
        columnIndex,
        index,
        waveCount,
        partitionCount,
        expectedEntryCount,
        expectedValueBytes,
        partitionBytes);
  }

  /** Returns the partition of a hash, or {@code partitionCount} if it belongs to another wave. */
  int getPartitionIndex(long hash) {
    long index =
        (((hash >>> 32) * countAllPartitions()) >>> 32) - (long) waveIndex * partitionCount;
    return index >= 0 && index < partitionCount ? (int) index : partitionCount;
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
