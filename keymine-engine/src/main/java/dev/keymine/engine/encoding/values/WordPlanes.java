package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;

/**
 * Short values, transposed so that plane {@code p} holds word {@code p} of each. A loop over a
 * plane has no branches and few variables. Bytes past the length are zero, so two values are equal
 * exactly if their lengths and the planes that cover one of them are.
 */
public final class WordPlanes {
  public static final int MAX_VALUE_BYTES = Words.PADDING_BYTES;

  private final long[][] planes;
  private int planeCount;

  public WordPlanes(int capacity) {
    planes = new long[countPlanes(MAX_VALUE_BYTES)][capacity];
  }

  public static int countPlanes(int maxLength) {
    return Math.max(maxLength - 1, 0) / Long.BYTES + 1;
  }

  public int getPlaneCount() {
    return planeCount;
  }

  public long[] getPlane(int plane) {
    return planes[plane];
  }

  /** Loads values of at most {@code maxLength <= MAX_VALUE_BYTES} bytes. */
  public void load(ColumnValues.Bytes values, int count, int maxLength) {
    planeCount = countPlanes(maxLength);
    for (int plane = 0; plane < planeCount; plane++) {
      loadPlane(values.data(), values.starts(), values.lengths(), count, plane, planes[plane]);
    }
  }

  private static void loadPlane(
      byte[] data, int[] starts, int[] lengths, int count, int plane, long[] words) {
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      words[i] =
          Words.getMaskedShort(data, Words.getReadableStart(starts[i], length), length, plane);
    }
  }
}
