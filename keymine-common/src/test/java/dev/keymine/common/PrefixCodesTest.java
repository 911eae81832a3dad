package dev.keymine.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PrefixCodesTest {
  @Test
  void givesOptimalLengthsAndNoneToUnusedSymbols() {
    assertThat(PrefixCodes.computeLengths(new long[] {5, 0, 45, 13, 12, 16, 9}, 14))
        .containsExactly(4, 0, 1, 3, 3, 3, 4);
  }

  @Test
  void buildsACompleteCodeWithinTheLengthLimit() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      int maxLength = random.nextInt(1, 15);
      long[] counts = new long[random.nextInt(2, Math.min(512, 1 << maxLength) + 1)];
      for (int symbol = 0; symbol < counts.length; symbol++) {
        counts[symbol] = 1L << random.nextInt(1 + i % 40);
      }
      long codeSpace = 0;
      for (byte length : PrefixCodes.computeLengths(counts, maxLength)) {
        assertThat((int) length).isBetween(1, maxLength);
        codeSpace += 1L << (maxLength - length);
      }
      assertThat(codeSpace).isEqualTo(1L << maxLength);
    }
  }

  /** The example of RFC 1951, section 3.2.2, with each code reversed. */
  @Test
  void assignsCanonicalCodes() {
    assertThat(PrefixCodes.createEntries(new byte[] {3, 3, 3, 3, 3, 2, 4, 4, 0}))
        .containsExactly(0x203, 0x603, 0x103, 0x503, 0x303, 0x002, 0x704, 0xF04, 0);
  }
}
