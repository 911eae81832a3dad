package dev.keymine.server.http;

import dev.keymine.api.cluster.User;
import dev.keymine.server.service.ClusterService;
import io.prometheus.metrics.core.metrics.Histogram;
import java.io.IOException;

/** The Prometheus metrics of one coordinator. */
final class ApiMetrics {
  private final ClusterService service;
  private final NodeMetrics nodeMetrics = new NodeMetrics();
  private final Histogram requestDurations =
      Histogram.builder()
          .name("keymine_http_request_duration_seconds")
          .help("Time from a request's header to the end of its response")
          .labelNames("route", "status")
          .classicOnly()
          .withoutExemplars()
          .register(nodeMetrics.registry);

  ApiMetrics(ClusterService service) {
    this.service = service;
  }

  void recordRequest(String route, int status, long elapsedNanos) {
    requestDurations.labelValues(route, Integer.toString(status)).observe(elapsedNanos / 1e9);
  }

  void sendMetrics(Exchange exchange) throws IOException {
    // A rolled-back state accepts revoked tokens.
    service.checkLocalState();
    // So does one that has not caught up, but its alerts need the totals.
    User caller = service.getNodeStatus().ready() ? exchange.getCaller() : null;
    Exchange.sendBytes(
        exchange.response(),
        NodeMetrics.CONTENT_TYPE,
        nodeMetrics.formatMetrics(ClusterGauges.collectGauges(service.getMetrics(), caller)));
  }
}
