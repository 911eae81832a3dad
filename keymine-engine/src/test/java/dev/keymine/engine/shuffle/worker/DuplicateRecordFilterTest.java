package dev.keymine.engine.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DuplicateRecordFilterTest {
  /** Records of two words, which differ in either one, and a word of padding. */
  private static final long[] RECORDS = {1, 1, 1, 2, 1, 1, 2, 1, 1, 2, 1, 1, 1, 2, 2, 1, 0};

  @Test
  void keepsOnePairOfEqualRecords() {
    assertThat(filterRecords(/* nullsDistinct= */ false)).containsExactly(1, 1, 1, 2, 1, 1, 2, 1);
  }

  @Test
  void keepsAPairOfEachRecordIfNullsAreDistinct() {
    assertThat(filterRecords(/* nullsDistinct= */ true))
        .containsExactly(1, 1, 1, 2, 1, 1, 2, 1, 1, 2, 2, 1);
  }

  /** Returns the last of many equal partitions, which is not part of the pilot. */
  private static long[] filterRecords(boolean nullsDistinct) {
    long[][] partitions = new long[100][];
    Arrays.setAll(partitions, _ -> RECORDS.clone());
    StreamInput input =
        new StreamInput(
            1,
            0,
            new ShuffleKey(new int[0], new int[0], 0, 0),
            RecordLayout.create(0, new int[] {0, 1}, new int[] {50, 50}),
            nullsDistinct);
    DuplicateRecordFilter.removeDuplicates(partitions, input, new SequentialCompute());
    return Arrays.copyOf(partitions[99], partitions[99].length - 1);
  }
}
