package dev.keymine.rpc;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A range of bytes that is sent without an intermediate copy. At least {@link #PADDING_BYTES} bytes
 * of {@code data} follow the range, on both sides, so that readers can load whole words.
 */
public record ByteSlice(byte[] data, int offset, int length) {
  public static final int PADDING_BYTES = 8;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public static ByteSlice allocate(int length) {
    return new ByteSlice(new byte[length + PADDING_BYTES], 0, length);
  }

  /** Returns the little-endian word at byte {@code index}, which may extend into the padding. */
  public long getWord(int index) {
    return (long) WORDS.get(data, offset + index);
  }

  public void setWord(int index, long word) {
    WORDS.set(data, offset + index, word);
  }
}
