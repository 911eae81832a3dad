package dev.keymine.rpc.codec;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A range of a primitive array; {@code memory} is a view of that range. */
public record Segment(ArrayType type, Object array, MemorySegment memory) {
  /**
   * Copies {@code byteCount} bytes. The optimizing compiler of JDK 25.0.3 can omit words from the
   * overload without layouts, if it copies under 64 bytes (journal/short-copies.md).
   */
  public static void copyBytes(
      MemorySegment source,
      long sourceOffset,
      MemorySegment target,
      long targetOffset,
      long byteCount) {
    MemorySegment.copy(
        source,
        ValueLayout.JAVA_BYTE,
        sourceOffset,
        target,
        ValueLayout.JAVA_BYTE,
        targetOffset,
        byteCount);
  }

  public int getByteCount() {
    return Math.toIntExact(memory.byteSize());
  }
}
