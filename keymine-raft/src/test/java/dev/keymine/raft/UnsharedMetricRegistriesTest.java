package dev.keymine.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.metrics.MetricRegistries;
import org.apache.ratis.metrics.MetricRegistryInfo;
import org.junit.jupiter.api.Test;

class UnsharedMetricRegistriesTest {
  @Test
  void sharesNoRegistryBetweenEqualMembers() {
    MetricRegistries registries = MetricRegistries.global();
    MetricRegistryInfo info = new MetricRegistryInfo("member-0", "ratis", "server", "");

    assertThat(registries.create(info)).isNotSameAs(registries.create(info));
    assertThat(registries.get(info)).isEmpty();
  }
}
