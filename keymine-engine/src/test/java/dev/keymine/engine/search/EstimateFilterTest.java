package dev.keymine.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EstimateFilterTest {
  @Test
  void acceptsEstimatesThatPredictOneEnd() {
    assertThat(listAcceptedSeconds(second -> second < 60 ? -1 : 700 - second + second % 3))
        .isEqualTo(IntStream.range(90, 600).boxed().toList());
  }

  /** As on a skewed table, whose last pivots take most of the time. */
  @Test
  void withholdsAnEstimateThatDoesNotFall() {
    assertThat(listAcceptedSeconds(second -> Math.max(50, 270 - second)))
        .contains(220)
        .allMatch(second -> second < 235);
  }

  @Test
  void acceptsEstimatesAgainAfterAStall() {
    assertThat(listAcceptedSeconds(second -> Math.min(90, 590 - second)))
        .contains(530)
        .noneMatch(second -> second > 100 && second < 500);
  }

  @Test
  void withholdsEstimatesThatJump() {
    assertThat(listAcceptedSeconds(second -> second % 8 < 4 ? 1 : 2e9)).isEmpty();
  }

  private static List<Integer> listAcceptedSeconds(IntToDoubleFunction estimateSeconds) {
    EstimateFilter filter = new EstimateFilter();
    return IntStream.range(0, 600)
        .filter(second -> filter.filterEstimate(second, estimateSeconds.applyAsDouble(second)) >= 0)
        .boxed()
        .toList();
  }
}
