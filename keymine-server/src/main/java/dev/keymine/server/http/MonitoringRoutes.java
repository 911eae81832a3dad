package dev.keymine.server.http;

import dev.keymine.server.http.Route.Access;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;

/** The routes that every coordinator answers by itself. */
record MonitoringRoutes(ClusterService service, ApiMetrics metrics) {
  List<Route> listRoutes() {
    return List.of(
        new Route("GET", "/health", Access.PUBLIC, List.of(), this::getHealth),
        new Route("GET", "/ready", Access.PUBLIC, List.of(), this::getReadiness),
        new Route("GET", "/openapi.yaml", Access.PUBLIC, List.of(), StaticFiles::sendOpenApi),
        new Route("GET", "/metrics", Access.LOCAL_TOKEN, List.of(), metrics::sendMetrics));
  }

  private void getHealth(Exchange exchange) throws IOException {
    exchange.sendJson(NodeStatusJson.encodeNodeStatus(service.getNodeStatus()));
  }

  private void getReadiness(Exchange exchange) throws IOException {
    NodeStatus status = service.getNodeStatus();
    exchange
        .response()
        .setStatus(status.ready() ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503);
    exchange.sendJson(NodeStatusJson.encodeNodeStatus(status));
  }
}
