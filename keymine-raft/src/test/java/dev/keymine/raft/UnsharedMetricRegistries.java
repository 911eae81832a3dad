package dev.keymine.raft;

import org.apache.ratis.metrics.MetricRegistryInfo;
import org.apache.ratis.metrics.RatisMetricRegistry;
import org.apache.ratis.metrics.impl.MetricRegistriesImpl;
import org.apache.ratis.metrics.impl.MetricRegistryFactoryImpl;

/**
 * Gives each Ratis server its own metrics. The default provider shares them by member and group id,
 * which concurrent test clusters have in common, and returns null from {@code create} if another
 * cluster removes the same entry meanwhile. Ratis finds this class as a service.
 */
public final class UnsharedMetricRegistries extends MetricRegistriesImpl {
  @Override
  public RatisMetricRegistry create(MetricRegistryInfo info) {
    return new MetricRegistryFactoryImpl().create(info);
  }
}
