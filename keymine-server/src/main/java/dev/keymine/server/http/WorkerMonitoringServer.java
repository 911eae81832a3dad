package dev.keymine.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a worker's {@code /health}, {@code /ready} and {@code /metrics}. They contain nothing of
 * users or tables, and need no token. It uses the JDK's server, which is smaller than the API's.
 */
public final class WorkerMonitoringServer implements AutoCloseable {
  private final HttpServer server;
  private final Supplier<WorkerStatus> getStatus;

  /** Created by the first scrape, so that a worker without one loads none of its classes. */
  private @Nullable NodeMetrics nodeMetrics;

  public WorkerMonitoringServer(InetSocketAddress address, Supplier<WorkerStatus> getStatus) {
    this.getStatus = getStatus;
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Cannot serve monitoring on " + address + ": " + KeymineException.describeCause(e),
          e);
    }
    // Platform threads, so that a worker whose carriers are all busy still passes a liveness probe.
    server.setExecutor(task -> Thread.ofPlatform().daemon().name("monitoring").start(task));
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("GET")) {
        exchange.getResponseHeaders().set("Allow", "GET");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, -1);
        return;
      }
      WorkerStatus status = getStatus.get();
      switch (String.valueOf(exchange.getRequestURI().getPath())) {
        case "/health" -> sendStatus(exchange, status, /* succeeds= */ true);
        case "/ready" -> sendStatus(exchange, status, status.waitReason() == null);
        case "/metrics" ->
            sendBody(
                exchange,
                HttpURLConnection.HTTP_OK,
                NodeMetrics.CONTENT_TYPE,
                formatMetrics(status));
        default -> exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
      }
    }
  }

  private static void sendStatus(HttpExchange exchange, WorkerStatus status, boolean succeeds)
      throws IOException {
    sendBody(
        exchange,
        succeeds ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        "application/json",
        new JsonObject()
            .set("id", status.id())
            .set("ready", status.waitReason() == null)
            .set("leaving", status.leaving())
            .set("wait_reason", status.waitReason())
            .format()
            .getBytes(StandardCharsets.UTF_8));
  }

  private static void sendBody(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
  }

  private synchronized byte[] formatMetrics(WorkerStatus status) throws IOException {
    if (nodeMetrics == null) {
      nodeMetrics = new NodeMetrics();
    }
    Gauges gauges = new Gauges();
    gauges.addGauge(
        "version", "The version of this worker", "version", Map.of(Version.CURRENT, 1), one -> one);
    gauges.addGauge("worker_ready", "1 while it takes work", status.waitReason() == null ? 1 : 0);
    gauges.addGauge("worker_leaving", "1 after a SIGTERM", status.leaving() ? 1 : 0);
    gauges.addGauge("worker_jobs", "Jobs that use this worker", status.jobCount());
    gauges.addGauge("worker_drivers", "Drivers on this worker", status.driverCount());
    gauges.addGauge("worker_threads", "Compute threads", status.threadCount());
    gauges.addGauge("worker_memory_size_bytes", "Size of the memory pool", status.memoryBytes());
    gauges.addGauge(
        "worker_memory_used_bytes", "Reserved in the memory pool", status.reservedMemoryBytes());
    gauges.addGauge("worker_cache_size_bytes", "Disk budget of the cache", status.cacheBytes());
    gauges.addGauge("worker_cache_used_bytes", "Disk space of the cache", status.usedCacheBytes());
    gauges.addGauge(
        "worker_segment_copies", "Copies of other workers' rows", status.segmentCount());
    gauges.addMetric(createCounter("worker_sent_bytes", "Sent to other nodes", status.sentBytes()));
    gauges.addMetric(
        createCounter(
            "worker_received_bytes", "Received from other nodes", status.receivedBytes()));
    return nodeMetrics.formatMetrics(gauges.build());
  }

  private static CounterSnapshot createCounter(String name, String help, long value) {
    return CounterSnapshot.builder()
        .name("keymine_" + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
        .build();
  }
}
