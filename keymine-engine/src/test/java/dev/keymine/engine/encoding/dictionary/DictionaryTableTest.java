package dev.keymine.engine.encoding.dictionary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import org.junit.jupiter.api.Test;

class DictionaryTableTest {
  @Test
  void refusesMoreValuesThanAnArrayHolds() {
    assertThatThrownBy(() -> new DictionaryTable(_ -> {}).allocateOnce(1, 1L << 31))
        .isInstanceOfSatisfying(
            KeymineException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.MEMORY_EXHAUSTED));
  }
}
