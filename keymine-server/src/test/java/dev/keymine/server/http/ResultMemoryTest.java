package dev.keymine.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResultMemoryTest {
  private static final long CAPACITY_BYTES = 1L << 30;

  private final ResultMemory memory = new ResultMemory(CAPACITY_BYTES, Duration.ZERO);

  @Test
  void admitsOtherUsersWhileOneUserHoldsSlowListings() {
    ResultMemory.Reservation first = memory.reserveForListing("ana", Long.MAX_VALUE);
    assertThat(first.sizeBytes()).isEqualTo(CAPACITY_BYTES / 2);
    for (int i = 1; i < 10; i++) {
      assertThatThrownBy(() -> memory.reserveForListing("ana", Long.MAX_VALUE))
          .hasFieldOrPropertyWithValue("status", 429);
    }
    assertThat(memory.reserveForListing("ana", 1000).sizeBytes()).isEqualTo(1000);
    try (ResultMemory.Reservation comparison = memory.reserveForComparison("ben", Long.MAX_VALUE)) {
      assertThat(comparison.sizeBytes()).isEqualTo(CAPACITY_BYTES / 2);
    }
    assertThat(memory.reserveForListing("ben", Long.MAX_VALUE).sizeBytes())
        .isEqualTo(CAPACITY_BYTES / 4);
    assertThat(memory.reserveForListing("eva", Long.MAX_VALUE).sizeBytes())
        .isEqualTo(CAPACITY_BYTES / 8);
    first.close();
    assertThat(memory.reserveForListing("ana", Long.MAX_VALUE).sizeBytes())
        .isEqualTo(CAPACITY_BYTES * 5 / 16);
  }
}
