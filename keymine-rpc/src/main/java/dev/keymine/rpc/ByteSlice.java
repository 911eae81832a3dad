package dev.keymine.rpc;

/**
 * A range of bytes that is sent without an intermediate copy. At least {@link #PADDING_BYTES} bytes
 * of {@code data} follow the range, on both sides, so that readers can load whole words.
 */
public record ByteSlice(byte[] data, int offset, int length) {
  public static final int PADDING_BYTES = 8;

  public static ByteSlice allocate(int length) {
    return new ByteSlice(new byte[length + PADDING_BYTES], 0, length);
  }
}
