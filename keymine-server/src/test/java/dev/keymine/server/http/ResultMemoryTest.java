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
        .isEqualTo(CAPACITY_BYTES / 32);
    assertThat(memory.reserveForListing("eva", Long.MAX_VALUE).sizeBytes())
        .isEqualTo(CAPACITY_BYTES / 32);
    first.close();
    assertThat(memory.reserveForListing("ana", Long.MAX_VALUE).sizeBytes())
        .isEqualTo(CAPACITY_BYTES * 7 / 16);
  }

  @Test
  void admitsSixteenUsersWithSlowListings() {
    long reservedBytes = 0;
    for (int i = 0; i < 16; i++) {
      long sizeBytes = memory.reserveForListing("user-" + i, Long.MAX_VALUE).sizeBytes();
      assertThat(sizeBytes).isGreaterThanOrEqualTo(ResultMemory.MIN_LISTING_BYTES);
      reservedBytes += sizeBytes;
    }
    assertThat(reservedBytes).isLessThanOrEqualTo(CAPACITY_BYTES);
  }
}
