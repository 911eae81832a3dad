package dev.keymine.server.http;

import dev.keymine.api.cluster.User;
import dev.keymine.server.service.ClusterService;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmThreadsMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The Prometheus metrics of one coordinator. */
final class ApiMetrics {
  private final ClusterService service;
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
    this.service = service;
    JvmMemoryMetrics.builder().register(registry);
    JvmThreadsMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  void recordRequest(String route, int status, long elapsedNanos) {
    requestDurations.labelValues(route, Integer.toString(status)).observe(elapsedNanos / 1e9);
  }

  void sendMetrics(Exchange exchange) throws IOException {
    // A rolled-back state accepts revoked tokens.
    service.checkLocalState();
    // So does one that has not caught up, but its alerts need the totals.
    User caller = service.getNodeStatus().ready() ? exchange.getCaller() : null;
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(text, ClusterGauges.collectGauges(service.getMetrics(), caller));
    writer.write(text, registry.scrape());
    Exchange.sendBytes(
        exchange.response(), PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
