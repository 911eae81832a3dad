package dev.keymine.server.http;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Collects the Prometheus gauges of one scrape. Each name gets the prefix {@code keymine_}. */
final class Gauges {
  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  void addMetric(MetricSnapshot metric) {
    metrics.metricSnapshot(metric);
  }

  MetricSnapshots build() {
    return metrics.build();
  }

  void addGauge(String name, String help, long value) {
    addMetric(
        startGauge(name, help)
            .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
            .build());
  }

  <T> void addGauge(
      String name,
      String help,
      String labelName,
      Map<String, T> sourcesByLabel,
      ToDoubleFunction<T> getValue) {
    GaugeSnapshot.Builder gauge = startGauge(name, help);
    sourcesByLabel.forEach((label, source) ->
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labelName, label))
                .value(getValue.applyAsDouble(source))
                .build()));
    addMetric(gauge.build());
  }

  static GaugeSnapshot.Builder startGauge(String name, String help) {
    return GaugeSnapshot.builder().name("keymine_" + name).help(help);
  }
}
