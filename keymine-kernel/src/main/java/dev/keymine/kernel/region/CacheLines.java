package dev.keymine.kernel.region;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.UndeclaredThrowableException;

/**
 * Finds the cache lines of an array. A vector that spans two lines takes twice the loads, and Java
 * aligns arrays only to words. The answer is a hint that no result depends on: it is outdated once
 * the collector moves the array, and arbitrary if references are not plain addresses.
 */
final class CacheLines {
  /** Reads the address of the only element of an {@code Object[]}. */
  private static final MethodHandle ADDRESS_READER;

  /** The bytes before the first element of a {@code long[]}. */
  private static final int HEADER_BYTES;

  static {
    MethodHandle reader;
    int headerBytes = 0;
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      headerBytes = type.getField("ARRAY_LONG_BASE_OFFSET").getInt(null);
      reader =
          MethodHandles.insertArguments(
              MethodHandles.publicLookup()
                  .bind(
                      instance.get(null),
                      "getInt",
                      MethodType.methodType(int.class, Object.class, long.class)),
              1,
              type.getField("ARRAY_OBJECT_BASE_OFFSET").getLong(null));
    } catch (ReflectiveOperationException | RuntimeException e) {
      reader = MethodHandles.empty(MethodType.methodType(int.class, Object.class));
    }
    ADDRESS_READER = reader;
    HEADER_BYTES = headerBytes;
  }

  private CacheLines() {}

  /** Returns the index of the first word of {@code array} that starts a line, from 0 to 7. */
  static int findFirstLine(long[] array) {
    try {
      int address = (int) ADDRESS_READER.invokeExact((Object) new Object[] {array}) + HEADER_BYTES;
      return -address / Long.BYTES & (SearchKernel.BLOCK_WORD_COUNT - 1);
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }
}
