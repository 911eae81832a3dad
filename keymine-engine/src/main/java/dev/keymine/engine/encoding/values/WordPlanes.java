package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;

/**
 * Short values, transposed so that plane {@code p} holds word {@code p} of each. Every loop over a
 * plane is free of branches. Bytes past the length are zero, so two values are equal exactly if
 * their lengths and the planes that cover one of them are.
 */
public final class WordPlanes {
  public static final int MAX_VALUE_BYTES = Words.PADDING_BYTES;

  private static final int MAX_PLANE_COUNT = MAX_VALUE_BYTES / Long.BYTES;

  private final long[][] planes = new long[MAX_PLANE_COUNT][];
  private int planeCount;

  public WordPlanes(int capacity) {
    for (int plane = 0; plane < MAX_PLANE_COUNT; plane++) {
      planes[plane] = new long[capacity];
    }
  }

  public static int countPlanes(int maxLength) {
    return Math.max(maxLength - 1, 0) / Long.BYTES + 1;
  }

  /** Returns word {@code plane} of one value of at most {@link #MAX_VALUE_BYTES}. */
  public static long loadWord(byte[] data, int start, int length, int plane) {
    return Words.getMaskedShort(data, start, length, plane);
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
    for (int plane = 0; plane < planeCount; plane += 2) {
      if (plane + 1 < planeCount) {
        loadTwoPlanes(values, count, plane);
      } else {
        loadPlane(values, count, plane);
      }
    }
  }

  private void loadPlane(ColumnValues.Bytes values, int count, int plane) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    long[] words = planes[plane];
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      words[i] = loadWord(data, Words.getReadableStart(starts[i], length), length, plane);
    }
  }

  private void loadTwoPlanes(ColumnValues.Bytes values, int count, int plane) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    long[] firstWords = planes[plane];
    long[] secondWords = planes[plane + 1];
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      int start = Words.getReadableStart(starts[i], length);
      firstWords[i] = loadWord(data, start, length, plane);
      secondWords[i] = loadWord(data, start, length, plane + 1);
    }
  }
}
