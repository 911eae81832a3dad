package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.LookupBuffers;

/**
 * The indexes of values in a dictionary partition. New values get consecutive indexes, and take one
 * bit each.
 *
 * @param consecutiveFlags for each value, 1 if its index is in the run that ends at {@code
 *     maxIndex}
 * @param otherIndexes those of the other values, last first
 */
public record PackedIndexes(int maxIndex, PackedLongs consecutiveFlags, PackedLongs otherIndexes) {
  public static PackedIndexes packIndexes(int[] indexes, LookupBuffers buffers) {
    int maxIndex = 0;
    for (int index : indexes) {
      maxIndex = Math.max(maxIndex, index);
    }
    long[] flags = buffers.getLongs(indexes.length);
    int[] others = buffers.getInts(indexes.length);
    int otherCount = 0;
    int expectedIndex = maxIndex;
    for (int i = indexes.length - 1; i >= 0; i--) {
      int flag = ((indexes[i] ^ expectedIndex) - 1) >>> 31;
      flags[i] = flag;
      others[otherCount] = indexes[i];
      otherCount += 1 - flag;
      expectedIndex -= flag;
    }
    PackedLongs packedFlags =
        new PackedLongs(indexes.length, BitPacking.pack(flags, indexes.length));
    return new PackedIndexes(
        maxIndex,
        packedFlags,
        new PackedLongs(otherCount, BitPacking.pack(others, otherCount, flags)));
  }

  /** Returns an array of {@code buffers} that starts with the indexes. */
  public long[] unpackIndexes(LookupBuffers buffers) {
    int count = consecutiveFlags.count();
    long[] values = buffers.getLongs(count + otherIndexes.count() + 1);
    BitPacking.unpack(consecutiveFlags.block(), count, values, 0);
    BitPacking.unpack(otherIndexes.block(), otherIndexes.count(), values, count);
    int otherPosition = count;
    long nextIndex = maxIndex;
    for (int i = count - 1; i >= 0; i--) {
      int flag = (int) values[i];
      values[i] = (nextIndex & -flag) | (values[otherPosition] & (flag - 1));
      otherPosition += 1 - flag;
      nextIndex -= flag;
    }
    return values;
  }

  public long getSizeBytes() {
    return (long) Integer.BYTES + consecutiveFlags.block().length + otherIndexes.block().length;
  }
}
