package dev.keymine.engine.encoding.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HuffmanCodeTest {
  private static List<String> compressValues(byte[] codeLengths, List<byte[]> values) {
    LookupBuffers buffers = new LookupBuffers();
    for (byte[] value : values) {
      buffers.values.append(
          Arrays.copyOf(value, value.length + Words.PADDING_BYTES), 0, value.length);
    }
    ColumnValues.Bytes compressed =
        new HuffmanCode(codeLengths).compressValues(buffers.values, buffers);
    return IntStream.range(0, values.size())
        .mapToObj(i ->
            HexFormat.of()
                .formatHex(
                    compressed.data(),
                    compressed.starts()[i],
                    compressed.starts()[i] + compressed.lengths()[i]))
        .toList();
  }

  @Test
  void keepsEqualValuesEqualAndDifferentValuesDifferent() {
    for (int seed = 0; seed < 30; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] counts = new long[HuffmanCode.SYMBOL_COUNT];
      for (int i = 0; i <= seed; i++) {
        counts[i] = 1L << random.nextInt(30);
      }
      byte[] codeLengths = HuffmanCode.computeCodeLengths(counts);
      List<byte[]> values = new ArrayList<>();
      for (int i = 0; i < 20_000; i++) {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(7))];
        int symbolCount = 1 << random.nextInt(9);
        for (int position = 0; position < value.length; position++) {
          value[position] = (byte) random.nextInt(symbolCount);
        }
        values.add(value);
      }

      List<String> compressed = compressValues(codeLengths, values);

      assertThat(codeLengths).hasSize(HuffmanCode.SYMBOL_COUNT);
      Map<String, String> compressedByValue = new HashMap<>();
      for (int i = 0; i < values.size(); i++) {
        String form = compressed.get(i);
        assertThat(
                compressedByValue.computeIfAbsent(
                    HexFormat.of().formatHex(values.get(i)), _ -> form))
            .isEqualTo(form);
        assertThat(form.length() / 2).isLessThanOrEqualTo(values.get(i).length + 1);
      }
      assertThat(new HashSet<>(compressed)).hasSameSizeAs(compressedByValue.keySet());
    }
  }

  @Test
  void compressesAValueEquallyInSmallAndLargeBatches() {
    SplittableRandom random = new SplittableRandom(1);
    long[] counts = new long[HuffmanCode.SYMBOL_COUNT];
    Arrays.setAll(counts, _ -> 1L << random.nextInt(30));
    byte[] codeLengths = HuffmanCode.computeCodeLengths(counts);
    List<byte[]> values = random.ints(40_000, 0, 64).mapToObj(byte[]::new).toList();
    values.forEach(random::nextBytes);
    byte frequent =
        (byte)
            IntStream.range(0, counts.length)
                .filter(i -> counts[i] == 1L << 29)
                .findFirst()
                .orElseThrow();
    values.forEach(value -> Arrays.fill(value, value.length / 4, value.length, frequent));

    assertThat(compressValues(codeLengths, values).subList(0, 4000))
        .isEqualTo(compressValues(codeLengths, values.subList(0, 4000)));
  }

  @Test
  void leavesUniformBytesUncompressed() {
    long[] counts = new long[HuffmanCode.SYMBOL_COUNT];
    Arrays.fill(counts, 1000);

    assertThat(HuffmanCode.computeCodeLengths(counts)).isEmpty();
  }
}
