package dev.keymine.common;

import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Immutable bytes that can move from the heap to a file while others refer to them. A message
 * carries the bytes themselves. Thread-safe.
 */
public final class SpillableBytes {
  private final int length;
  private volatile Supplier<byte[]> source;

  private static final class Resident implements Supplier<byte[]> {
    private final byte[] bytes;

    Resident(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public byte[] get() {
      return bytes;
    }
  }

  /** Takes over {@code bytes}. */
  public SpillableBytes(byte[] bytes) {
    length = bytes.length;
    source = new Resident(bytes);
  }

  public int getLength() {
    return length;
  }

  public boolean isResident() {
    return source instanceof Resident;
  }

  /** Returns an array that the caller must not change, or throws what the file throws. */
  public byte[] readBytes() {
    return source.get();
  }

  /** If the bytes are on the heap, passes them to {@code write}, which returns how to read them. */
  public void spillBytes(Function<byte[], Supplier<byte[]>> write) {
    if (source instanceof Resident resident) {
      source = write.apply(resident.bytes);
    }
  }
}
