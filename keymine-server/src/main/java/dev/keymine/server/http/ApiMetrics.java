package dev.keymine.server.http;

import dev.keymine.api.JobState;
import dev.keymine.client.json.JsonObject;
import dev.keymine.server.service.ClusterMetrics;
import dev.keymine.server.service.ClusterService;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmThreadsMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The Prometheus metrics of one coordinator. */
final class ApiMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram requestDurations =
      Histogram.builder()
          .name("keymine_http_request_duration_seconds")
          .help("Time from a request's header to the end of its response")
          .labelNames("route", "status")
          .classicOnly()
          .withoutExemplars()
          .register(registry);

  ApiMetrics(ClusterService service) {
    MultiCollector clusterCollector = () -> collectGauges(service.getMetrics());
    registry.register(clusterCollector);
    JvmMemoryMetrics.builder().register(registry);
    JvmThreadsMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  void recordRequest(String route, int status, long elapsedNanos) {
    requestDurations.labelValues(route, Integer.toString(status)).observe(elapsedNanos / 1e9);
  }

  void sendMetrics(Exchange exchange) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, registry.scrape());
    Exchange.sendBytes(
        exchange.response(), PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static MetricSnapshots collectGauges(ClusterMetrics metrics) {
    GaugeSnapshot.Builder jobs = GaugeSnapshot.builder().name("keymine_jobs").help("Jobs by state");
    for (JobState state : JobState.values()) {
      jobs.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("state", JsonObject.formatEnum(state)))
              .value(metrics.jobCountByState().getOrDefault(state, 0))
              .build());
    }
    return new MetricSnapshots(
        jobs.build(),
        createGauge("leader", "1 on the leader", metrics.leader() ? 1 : 0),
        createGauge("registered_workers", "Registered workers", metrics.registeredWorkerCount()),
        createGauge("live_workers", "Workers that the leader hears", metrics.liveWorkerCount()),
        createGauge("snapshots", "Stored snapshots", metrics.snapshotCount()),
        createGauge(
            "driver_restarts", "Replaced drivers of stored jobs", metrics.driverRestartCount()),
        createGauge("result_bytes", "Size of the stored results", metrics.resultBytes()),
        createGauge("shuffled_bytes", "Bytes shuffled by stored jobs", metrics.shuffledBytes()));
  }

  private static GaugeSnapshot createGauge(String name, String help, long value) {
    return GaugeSnapshot.builder()
        .name("keymine_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
        .build();
  }
}
