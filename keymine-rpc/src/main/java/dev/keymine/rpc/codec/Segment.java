package dev.keymine.rpc.codec;

import java.lang.foreign.MemorySegment;

/** A range of a primitive array; {@code memory} is a view of that range. */
public record Segment(ArrayType type, Object array, MemorySegment memory) {
  public int getByteCount() {
    return Math.toIntExact(memory.byteSize());
  }
}
