package dev.keymine.server.http;

import dev.keymine.api.RowAccess;
import dev.keymine.client.json.ClusterJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.ClusterService;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** Manages workers, coordinators and backups, and serves the audit log. */
record AdministrationRoutes(ClusterService service) {
  List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/workers", this::listWorkers),
        Route.create("DELETE", "/workers/{id}", this::removeWorker)
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("PUT", "/workers/{id}/drain", exchange -> setDraining(exchange, true))
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("DELETE", "/workers/{id}/drain", exchange -> setDraining(exchange, false))
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("GET", "/cluster/size", this::getClusterSize),
        Route.create("PUT", "/cluster/size", this::setClusterSize)
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("GET", "/cluster/time", this::getClusterTime, "age_millis"),
        Route.create("GET", "/coordinators", this::listCoordinators),
        new Route(
            "POST",
            "/api/v1/coordinators/force-rejoin",
            Route.Access.LOCAL_TOKEN,
            List.of(),
            this::forceRejoin),
        Route.create("GET", "/audit", this::listRowAccesses, "user", "snapshot", "since"),
        Route.create("GET", "/backup", this::sendBackup, "without_uploads"),
        Route.create("GET", "/restore", this::checkRestore, "backup_id"),
        Route.create("POST", "/restore", this::restoreBackup).withReplay(Route.Replay.NO_CONTENT));
  }

  private void listWorkers(Exchange exchange) throws IOException {
    exchange.sendList("workers", service.listWorkers(), ClusterJson::encodeWorker);
  }

  private void removeWorker(Exchange exchange) {
    service.removeWorker(exchange.getCaller(), exchange.pathVariable());
    exchange.sendNoContent();
  }

  private void setDraining(Exchange exchange, boolean draining) {
    service.setWorkerDraining(exchange.getCaller(), exchange.pathVariable(), draining);
    exchange.sendNoContent();
  }

  private void getClusterSize(Exchange exchange) throws IOException {
    int workerCount = service.getClusterSize();
    exchange.sendJson(new JsonObject().set("worker_count", workerCount > 0 ? workerCount : null));
  }

  private void setClusterSize(Exchange exchange) throws IOException {
    int workerCount = exchange.readBody().allowOnly("worker_count").getInt("worker_count", 1, 0);
    if (workerCount == 0) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "'worker_count' is required");
    }
    service.setClusterSize(exchange.getCaller(), workerCount);
    exchange.sendNoContent();
  }

  private void getClusterTime(Exchange exchange) throws IOException {
    long ageMillis = exchange.query().getLong("age_millis", 0, Long.MAX_VALUE, 0);
    Instant time = Instant.ofEpochMilli(service.computeCutoffMillis(ageMillis));
    exchange.sendJson(new JsonObject().set("time", time.toString()));
  }

  private void listCoordinators(Exchange exchange) throws IOException {
    exchange.sendList("coordinators", service.listCoordinators(), ClusterJson::encodeCoordinator);
  }

  private void forceRejoin(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("without", "accept_data_loss");
    if (!body.getBoolean("accept_data_loss")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A forced rejoin can lose acknowledged changes; set accept_data_loss to true");
    }
    exchange.sendJson(
        new JsonObject()
            .set(
                "rejoining",
                service.forceRejoin(exchange.getCaller(), body.getStrings("without"))));
  }

  private void listRowAccesses(Exchange exchange) throws IOException {
    String userName = exchange.query().findString("user");
    String snapshotName = exchange.query().findString("snapshot");
    long sinceMillis = exchange.query().getTimeMillis("since", 0);
    List<RowAccess> accesses =
        service.listRowAccesses(exchange.getCaller()).reversed().stream()
            .filter(access -> userName == null || access.userName().equals(userName))
            .filter(access -> snapshotName == null || access.snapshotName().equals(snapshotName))
            .filter(access -> access.timeMillis() >= sinceMillis)
            .toList();
    exchange.sendList("audit", accesses, ClusterJson::encodeRowAccess);
  }

  private void sendBackup(Exchange exchange) throws IOException {
    exchange.sendStream(
        "application/zip",
        service.prepareBackup(exchange.getCaller(), !exchange.query().getBoolean("without_uploads"))
            ::writeContent);
  }

  private void checkRestore(Exchange exchange) throws IOException {
    String backupId = Objects.requireNonNullElse(exchange.query().findString("backup_id"), "");
    exchange.sendJson(
        new JsonObject().set("restored", service.checkRestore(exchange.getCaller(), backupId)));
  }

  private void restoreBackup(Exchange exchange) {
    service.restoreBackup(exchange.getCaller(), exchange.openFile());
    exchange.sendNoContent();
  }
}
