package dev.keymine.engine.encoding.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.copy.SenderSpeeds.Measurement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SenderSpeedsTest {
  private static final long SLICE_BYTES = 1 << 20;
  private static final long PULL_NANOS = 50_000_000;

  private final SenderSpeeds speeds = new SenderSpeeds();
  private long nowNanos = -7;

  @Test
  void takesAHolderForSlowUntilItsSlicesAreOnTimeForTheirSize() {
    recordPulls(10, SLICE_BYTES, 10 * PULL_NANOS);
    assertThat(speeds.getSpeed("tested")).isBetween(0.09, 0.11);
    assertThat(speeds.getSpeed("first")).isOne();

    recordPulls(300, SLICE_BYTES / 10, PULL_NANOS);
    assertThat(speeds.getSpeed("tested")).isBetween(0.09, 0.11);

    recordPulls(300, SLICE_BYTES / 10, PULL_NANOS / 10);
    assertThat(speeds.getSpeed("tested")).isOne();
  }

  @Test
  void takesNoHolderForSlowBecauseOfTheSizeOfItsSlices() {
    recordPulls(10, SLICE_BYTES / 100, PULL_NANOS);
    assertThat(speeds.getSpeed("tested")).isOne();

    recordPulls(10, 20 * SLICE_BYTES, 20 * PULL_NANOS);
    assertThat(speeds.getSpeed("tested")).isOne();
  }

  @Test
  void takesOnlyAnOutlierForSlowIfManySendersAreBusy() {
    speeds.recordScan(
        IntStream.range(0, 20)
            .mapToObj(index ->
                new Measurement(
                    "w" + index, 1000, (index == 0 ? 10 : index < 8 ? 2 : 1) * 1_000_000_000L))
            .toList());

    assertThat(IntStream.range(0, 20).filter(index -> speeds.getSpeed("w" + index) < 1))
        .containsExactly(0);
  }

  /** Records ten tasks a second, each with a slice of the tested and of two usual holders. */
  private void recordPulls(int seconds, long sliceBytes, long pullNanos) {
    for (int i = 0; i < 10 * seconds; i++) {
      nowNanos += 100_000_000;
      speeds.recordPulls(
          List.of(
              new Measurement("first", SLICE_BYTES, PULL_NANOS),
              new Measurement("second", SLICE_BYTES, PULL_NANOS),
              new Measurement("tested", sliceBytes, pullNanos)),
          nowNanos);
    }
  }
}
