package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;

/**
 * Short values, transposed so that plane {@code p} holds word {@code p} of each. Every loop over a
 * plane is free of branches. Word 0 is the length and 7 bytes, and bytes past the length are zero,
 * so two values are equal exactly if the planes that cover one of them are.
 */
public final class WordPlanes {
  static final int MAX_PLANE_COUNT = 4;
  public static final int MAX_VALUE_BYTES = MAX_PLANE_COUNT * Long.BYTES - 1;

  /** By plane, then by the length modulo 64: the bytes that belong to a value. NULL has none. */
  private static final long[][] MASKS = new long[MAX_PLANE_COUNT][Long.SIZE];

  static {
    for (int plane = 0; plane < MAX_PLANE_COUNT; plane++) {
      for (int length = 0; length <= MAX_VALUE_BYTES; length++) {
        MASKS[plane][length] = Words.getMask(length - getByteOffset(plane), 0);
      }
    }
  }

  private final long[][] planes = new long[MAX_PLANE_COUNT][];
  private int planeCount;

  public WordPlanes(int capacity) {
    for (int plane = 0; plane < MAX_PLANE_COUNT; plane++) {
      planes[plane] = new long[capacity];
    }
  }

  private static int getByteOffset(int plane) {
    return Math.max(0, plane * Long.BYTES - 1);
  }

  public static int countPlanes(int maxLength) {
    return Math.max(maxLength, 0) / Long.BYTES + 1;
  }

  /** Returns word {@code plane} of one value of at most {@link #MAX_VALUE_BYTES}. */
  public static long loadWord(byte[] data, int start, int length, int plane) {
    long word = Words.get(data, start + getByteOffset(plane)) & MASKS[plane][length & 63];
    return plane == 0 ? (word << 8) | (length & 0xff) : word;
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
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    long[] first = planes[0];
    for (int i = 0; i < count; i++) {
      first[i] = loadWord(data, Words.getReadableStart(starts[i], lengths[i]), lengths[i], 0);
    }
    for (int plane = 1; plane < planeCount; plane++) {
      loadPlane(values, count, getByteOffset(plane), MASKS[plane], planes[plane]);
    }
  }

  private static void loadPlane(
      ColumnValues.Bytes values, int count, int offset, long[] masks, long[] words) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    for (int i = 0; i < count; i++) {
      int start = Words.getReadableStart(starts[i], lengths[i]);
      words[i] = Words.get(data, start + offset) & masks[lengths[i] & 63];
    }
  }
}
