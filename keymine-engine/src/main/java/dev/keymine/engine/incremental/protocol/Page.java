package dev.keymine.engine.incremental.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The unit in which a baseline is stored, sent and verified. */
public record Page(List<String> texts, List<long[]> arrays) {
  /** Changes with the layout of any page, and with any rule by which rows are read or compared. */
  private static final int FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Returns the format version, a CRC-32C of the rest, {@code key} and the components. */
  public byte[] encode(BaselineRequests.Key key) {
    List<byte[]> encodedTexts =
        Stream.concat(Stream.of(key.snapshotId(), key.signature()), texts.stream())
            .map(text -> text.getBytes(StandardCharsets.UTF_8))
            .toList();
    long sizeBytes =
        HEADER_BYTES
            + 2 * Integer.BYTES
            + encodedTexts.stream().mapToLong(text -> Integer.BYTES + text.length).sum()
            + arrays.stream()
                .mapToLong(array -> Integer.BYTES + (long) Long.BYTES * array.length)
                .sum();
    ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
    output.putInt(FORMAT_VERSION).putInt(0).putInt(texts.size()).putInt(arrays.size());
    encodedTexts.forEach(text -> output.putInt(text.length).put(text));
    for (long[] array : arrays) {
      output.putInt(array.length).asLongBuffer().put(array);
      output.position(output.position() + Long.BYTES * array.length);
    }
    return output.putInt(Integer.BYTES, computeCrc(output.array())).array();
  }

  /** Returns null if {@code bytes} are damaged, or have another format version or key. */
  public static @Nullable Page decode(byte[] bytes, BaselineRequests.Key key) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length <= HEADER_BYTES
        || input.getInt() != FORMAT_VERSION
        || input.getInt() != computeCrc(bytes)) {
      return null;
    }
    String[] texts = new String[input.getInt()];
    long[][] arrays = new long[input.getInt()][];
    if (!key.equals(new BaselineRequests.Key(readText(input), readText(input)))) {
      return null;
    }
    Arrays.setAll(texts, _ -> readText(input));
    Arrays.setAll(arrays, _ -> readArray(input));
    return new Page(List.of(texts), List.of(arrays));
  }

  public static long[] widenValues(int[] values) {
    return Arrays.stream(values).asLongStream().toArray();
  }

  public static int[] narrowValues(long[] values) {
    return Arrays.stream(values).mapToInt(Math::toIntExact).toArray();
  }

  private static String readText(ByteBuffer input) {
    byte[] text = new byte[input.getInt()];
    input.get(text);
    return new String(text, StandardCharsets.UTF_8);
  }

  private static long[] readArray(ByteBuffer input) {
    long[] array = new long[input.getInt()];
    input.asLongBuffer().get(array);
    input.position(input.position() + Long.BYTES * array.length);
    return array;
  }

  private static int computeCrc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    return (int) crc.getValue();
  }
}
