package dev.keymine.engine.encoding.protocol;

/**
 * One hash range of a column's dictionary. Its partitions are in their owners' memory together.
 *
 * @param partitionCount in each pass
 * @param expectedEntryCount for which a partition allocates room at first
 * @param expectedValueBytes the bytes of those entries
 * @param partitionBytes the most memory that a partition is planned to need
 * @param codeLengths of the Huffman code that compresses the values; empty if there is none
 */
public record DictionaryPass(
    int columnIndex,
    int passIndex,
    int passCount,
    int partitionCount,
    long expectedEntryCount,
    long expectedValueBytes,
    long partitionBytes,
    byte[] codeLengths) {

  public DictionaryPass withSizes(long entryCount, long valueBytes, long maxBytes) {
    return new DictionaryPass(
        columnIndex,
        passIndex,
        passCount,
        partitionCount,
        entryCount,
        valueBytes,
        maxBytes,
        codeLengths);
  }

  public DictionaryPass withPassIndex(int index) {
    return new DictionaryPass(
        columnIndex,
        index,
        passCount,
        partitionCount,
        expectedEntryCount,
        expectedValueBytes,
        partitionBytes,
        codeLengths);
  }

  /** Returns the partition of a hash, or {@code partitionCount} if it belongs to another pass. */
  public int getPartitionIndex(long hash) {
    long index =
        (((hash >>> 32) * countAllPartitions()) >>> 32) - (long) passIndex * partitionCount;
    return index >= 0 && index < partitionCount ? (int) index : partitionCount;
  }

  /** Returns the code of the value with {@code entryIndex}, counted from 1, in a partition. */
  public long getCode(int partitionIndex, long entryIndex) {
    return (entryIndex - 1) * countAllPartitions()
        + (long) passIndex * partitionCount
        + partitionIndex
        + 1;
  }

  public boolean isLast() {
    return passIndex == passCount - 1;
  }

  /** Identifies this pass within a run. The keys of a column's passes are consecutive. */
  public long getKey() {
    return ((long) columnIndex << 32) | passIndex;
  }

  private long countAllPartitions() {
    return (long) passCount * partitionCount;
  }
}
