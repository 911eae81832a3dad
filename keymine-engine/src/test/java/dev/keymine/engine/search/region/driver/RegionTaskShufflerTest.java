package dev.keymine.engine.search.region.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegionTaskShufflerTest {
  @Test
  void chargesOnlyALargeGroupForIdleReducers() {
    assertThat(RegionTaskShuffler.estimateIdleRowCount(500_000, 200)).isZero();
    assertThat(RegionTaskShuffler.estimateIdleRowCount(5e6, 1)).isZero();
    // More than five pivots of 4 billion rows, although the group has 1/800 of those.
    assertThat(RegionTaskShuffler.estimateIdleRowCount(5e6, 200)).isGreaterThan(5 * 4e9);
  }
}
