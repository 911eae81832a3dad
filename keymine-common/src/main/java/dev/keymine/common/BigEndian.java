package dev.keymine.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Integers in byte arrays, for loops in which a {@code ByteBuffer} for each record costs too much.
 */
public final class BigEndian {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  public static int getInt(byte[] data, int offset) {
    return (int) INTS.get(data, offset);
  }

  public static void setInt(byte[] data, int offset, int value) {
    INTS.set(data, offset, value);
  }

  public static long getLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  public static void setLong(byte[] data, int offset, long value) {
    LONGS.set(data, offset, value);
  }
}
