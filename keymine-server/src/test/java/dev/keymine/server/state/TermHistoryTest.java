package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.protocol.Watermark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermHistoryTest {
  @ParameterizedTest
  @CsvSource({
    "0, 9, true",
    "0, 10, false",
    "1, 15, true",
    "1, 16, false",
    "lost, 5, false",
    "lost, 99, false"
  })
  void includesOnlyItsOwnPositions(String termId, long commandCount, boolean expected) {
    assertThat(createHistory(2).includesWatermark(createWatermark(termId, commandCount)))
        .isEqualTo(expected);
  }

  @Test
  void acceptsWatermarkBeforeItsOldestRetainedTerm() {
    TermHistory history = createHistory(TermHistory.MAX_TERM_COUNT + 1);

    assertThat(history.terms()).hasSize(TermHistory.MAX_TERM_COUNT);
    assertThat(history.includesWatermark(createWatermark("0", 9))).isTrue();
    assertThat(history.includesWatermark(createWatermark("lost", 10))).isFalse();
  }

  private static TermHistory createHistory(int termCount) {
    TermHistory history = TermHistory.EMPTY;
    for (int i = 0; i < termCount; i++) {
      history = history.addTerm(new TermHistory.Term("epoch", String.valueOf(i), 10L * i));
    }
    return history.recordChange(10L * termCount - 5);
  }

  private static Watermark createWatermark(String termId, long commandCount) {
    return new Watermark("epoch", termId, commandCount, List.of());
  }
}
