package dev.keymine.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoredCodecTest {
  private static final StoredCodec<Entry> CODEC = new StoredCodec<>(Entry.class, 1);
  private final byte[] bytes = CODEC.encodeRecord(new Entry("name", List.of(new long[] {7})));

  private record Entry(String name, List<long[]> arrays) {}

  private record OtherEntry(String name, List<long[]> arrays) {}

  @Test
  void restoresSmallAndLargeArrays() {
    Entry entry = new Entry("größe", List.of(new long[0], LongStream.range(0, 10_000).toArray()));

    assertThat(CODEC.decodeRecord(CODEC.encodeRecord(entry)))
        .usingRecursiveComparison()
        .isEqualTo(entry);
  }

  @Test
  void rejectsEveryFlippedBit() {
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(CODEC.decodeRecord(damaged)).as("bit=%d", bit).isNull();
    }
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < bytes.length; length++) {
      assertThat(CODEC.decodeRecord(Arrays.copyOf(bytes, length))).as("length=%d", length).isNull();
    }
  }

  @Test
  void rejectsOtherTypeOrVersion() {
    assertThat(new StoredCodec<>(OtherEntry.class, 1).decodeRecord(bytes)).isNull();
    assertThat(new StoredCodec<>(Entry.class, 2).decodeRecord(bytes)).isNull();
  }
}
