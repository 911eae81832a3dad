package dev.keymine.engine.search.fingerprint.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintCodingTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesEliasFanoListsWithRepeatsAndGapsBetweenOtherBytes() {
    for (int trial = 0; trial < 3000; trial++) {
      int bound = 1 << random.nextInt(FingerprintPlan.MAX_PREFIX_BITS + 1);
      int[] values =
          random
              .ints(random.nextInt(1 << random.nextInt(10)), 0, bound)
              .map(value -> value >>> random.nextInt(2) * 12)
              .sorted()
              .toArray();
      ByteSlice encoded = EliasFano.encodeValues(values, 0, values.length);
      byte[] message = new byte[3 + encoded.length() + ByteSlice.PADDING_BYTES];
      Arrays.fill(message, (byte) -1);
      System.arraycopy(encoded.data(), 0, message, 3, encoded.length());
      ByteSlice received = new ByteSlice(message, 3, encoded.length());
      int[] decoded = new int[EliasFano.getCount(received)];

      EliasFano.decodeValues(received, decoded, 0);

      assertThat(decoded).as("trial=%d", trial).isEqualTo(values);
    }
  }

  @Test
  void takesTwoBitsMoreThanTheMeanGapForEachValue() {
    int[] values = random.ints(1 << 14, 0, 1 << 26).sorted().toArray();

    assertThat(EliasFano.encodeValues(values, 0, values.length).length() * 8.0 / values.length)
        .isBetween(13.5, 14.1);
  }

  @Test
  void restoresTheKeyOfEveryWidthFromItsPartitionAndRecord() {
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      for (int partitionBits : new int[] {0, 1, 11}) {
        FingerprintPlan plan =
            FingerprintPlan.create(
                new ShuffleKey(new int[] {0}, new int[] {bits}, bits, 0),
                new int[0],
                new int[0],
                false,
                partitionBits,
                20);
        long key = random.nextLong() & RecordLayout.createMask(bits);
        long[] fingerprints = {key};
        plan.convertToFingerprints(fingerprints, 1);
        int partition =
            plan.partitionBits() == 0 ? 0 : (int) (fingerprints[0] >>> plan.getRemainderBits());

        assertThat(plan.restoreKey(partition, fingerprints[0]))
            .as("bits=%d, partitionBits=%d", bits, partitionBits)
            .isEqualTo(key);
      }
    }
  }
}
