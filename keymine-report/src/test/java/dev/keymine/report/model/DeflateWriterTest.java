package dev.keymine.report.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;

/** The reference is the JDK's decompressor, which also rejects an incomplete code. */
class DeflateWriterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void restoresRandomSections() throws DataFormatException {
    for (int i = 0; i < 2000; i++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(18))];
      int valueCount = 1 << random.nextInt(9);
      for (int position = 0; position < content.length; ) {
        int end = Math.min(content.length, position + 1 + random.nextInt(1 << random.nextInt(11)));
        int distance = random.nextInt(1 << random.nextInt(17));
        for (; position < end; position++) {
          content[position] =
              distance > 0 && distance <= position
                  ? content[position - distance]
                  : (byte) random.nextInt(valueCount);
        }
      }
      int[] sectionEnds = random.ints(1 + i % 6, 0, content.length + 1).sorted().toArray();
      sectionEnds[sectionEnds.length - 1] = content.length;

      var _ = assertRestored(content, sectionEnds);
    }
  }

  @Test
  void encodesEveryMatchLength() throws DataFormatException {
    for (int length = 1; length < 600; length++) {
      assertThat(assertRestored(new byte[length], length)).isLessThan(80);
    }
  }

  @Test
  void matchesUpToTheLargestDistance() throws DataFormatException {
    byte[] repeated = new byte[1000];
    random.nextBytes(repeated);
    int[] compressedSizes = new int[2];
    for (int i = 0; i < compressedSizes.length; i++) {
      int distance = (1 << 15) + i;
      byte[] content = Arrays.copyOf(repeated, distance + repeated.length);
      System.arraycopy(repeated, 0, content, distance, repeated.length);
      compressedSizes[i] = assertRestored(content, content.length);
    }
    assertThat(compressedSizes[0]).isLessThan(compressedSizes[1] - 900);
  }

  @Test
  void restoresIncompressibleBytes() throws DataFormatException {
    byte[] content = new byte[100_000];
    random.nextBytes(content);
    assertThat(assertRestored(content, content.length)).isLessThan(100_400);
  }

  /** Returns the compressed size. */
  private int assertRestored(byte[] content, int... sectionEnds) throws DataFormatException {
    byte[] padded = new byte[content.length + DeflateWriter.PADDING_BYTES];
    // Padding that equals the last byte would extend a match.
    Arrays.fill(padded, content.length == 0 ? 0 : content[content.length - 1]);
    System.arraycopy(content, 0, padded, 0, content.length);
    byte[] compressed = DeflateWriter.compressSections(padded, sectionEnds);
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(compressed);
      byte[] actual = new byte[content.length + 1];
      int length = inflater.inflate(actual);
      assertThat(Arrays.mismatch(Arrays.copyOf(actual, length), content)).isEqualTo(-1);
      assertThat(inflater.finished()).isTrue();
      assertThat(inflater.getRemaining()).isZero();
    }
    return compressed.length;
  }
}
