package dev.keymine.rpc.codec;

import dev.keymine.rpc.ByteSlice;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/** The primitive arrays that are copied as raw memory. The ordinal is part of the wire format. */
public enum ArrayType {
  BYTES(byte.class, Byte.BYTES),
  /** The bytes of a {@link ByteSlice}, which the receiver allocates with padding. */
  PADDED_BYTES(byte.class, Byte.BYTES),
  SHORTS(short.class, Short.BYTES),
  CHARS(char.class, Character.BYTES),
  INTS(int.class, Integer.BYTES),
  LONGS(long.class, Long.BYTES),
  FLOATS(float.class, Float.BYTES),
  DOUBLES(double.class, Double.BYTES);

  private final Class<?> elementType;
  private final int elementBytes;

  ArrayType(Class<?> elementType, int elementBytes) {
    this.elementType = elementType;
    this.elementBytes = elementBytes;
  }

  static @Nullable ArrayType findByElementType(Class<?> elementType) {
    for (ArrayType type : values()) {
      if (type.elementType == elementType) {
        return type;
      }
    }
    return null;
  }

  /** Allocates an array of {@code byteCount} bytes, which must be a whole number of elements. */
  public Segment allocateSegment(int byteCount) {
    int padding = this == PADDED_BYTES ? ByteSlice.PADDING_BYTES : 0;
    return createSegment(
        Array.newInstance(elementType, byteCount / elementBytes + padding), 0, byteCount);
  }

  public Segment wrapArray(Object array) {
    return createSegment(array, 0, (long) Array.getLength(array) * elementBytes);
  }

  public int getElementBytes() {
    return elementBytes;
  }

  Segment createSegment(Object array, long byteOffset, long byteCount) {
    MemorySegment memory =
        switch (this) {
          case BYTES, PADDED_BYTES -> MemorySegment.ofArray((byte[]) array);
          case SHORTS -> MemorySegment.ofArray((short[]) array);
          case CHARS -> MemorySegment.ofArray((char[]) array);
          case INTS -> MemorySegment.ofArray((int[]) array);
          case LONGS -> MemorySegment.ofArray((long[]) array);
          case FLOATS -> MemorySegment.ofArray((float[]) array);
          case DOUBLES -> MemorySegment.ofArray((double[]) array);
        };
    return new Segment(this, array, memory.asSlice(byteOffset, byteCount));
  }
}
