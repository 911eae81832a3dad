package dev.keymine.server.http;

import dev.keymine.api.cluster.User;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.client.json.ExplanationJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.NullSemantics;
import dev.keymine.client.json.SnapshotJson;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.ClusterService;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Creates, reads and deletes snapshots, and explains a key or a dependency on one. */
record SnapshotRoutes(ClusterService service) {
  List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/snapshots", this::listSnapshots),
        Route.create("POST", "/snapshots", this::createSnapshot).withReplay(this::replayCreation),
        Route.create(
                "POST",
                "/uploads",
                this::uploadFile,
                "snapshot",
                "file_name",
                "size_bytes",
                "expires_millis",
                "options",
                "options_bytes",
                "request_id",
                "dry_run")
            .withReplay(this::replayCreation),
        Route.create("GET", "/snapshots/{name}", this::getSnapshot),
        Route.create("DELETE", "/snapshots/{name}", this::deleteSnapshot, "id", "unused")
            .withReplay(Route.Replay.NO_CONTENT),
        Route.create("POST", "/snapshots/{name}/readers", this::changeReaders)
            .withReplay((exchange, _) -> sendReaders(exchange)),
        Route.create("POST", "/snapshots/{name}/explain", this::explainItem));
  }

  private void listSnapshots(Exchange exchange) throws IOException {
    User caller = exchange.getCaller();
    List<SnapshotView> views = service.listSnapshots(caller);
    Map<String, Long> jobCounts = service.countJobsBySnapshot();
    exchange.sendList(
        "snapshots",
        views,
        view ->
            SnapshotJson.encodeListedSnapshot(view)
                .set(
                    "job_count",
                    caller.admin() || caller.name().equals(view.owner())
                        ? jobCounts.getOrDefault(view.snapshot().id(), 0L)
                        : null));
  }

  private void createSnapshot(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody();
    SnapshotView snapshot =
        service.createSnapshot(
            exchange.getCaller(),
            SnapshotJson.decodeDefinition(body),
            body.getStrings("readers"),
            body.findString("request_id"));
    exchange.sendJson(SnapshotJson.encodeSnapshot(snapshot));
  }

  private void uploadFile(Exchange exchange) throws IOException {
    QueryParameters query = exchange.query();
    InputStream content = exchange.openFile();
    JsonObject options = readOptions(query, content);
    var _ = query.getString("size_bytes");
    UploadRequest request =
        new UploadRequest(
            query.getString("snapshot"),
            query.getString("file_name"),
            query.getLong("size_bytes", 0, Long.MAX_VALUE, 0),
            query.getLong(
                "expires_millis",
                1,
                UploadRequest.MAX_LIFETIME.toMillis(),
                UploadRequest.DEFAULT_LIFETIME.toMillis()),
            SnapshotJson.decodeInputOptions(options, "readers"),
            options.getStrings("readers"),
            query.findString("request_id"));
    if (query.getBoolean("dry_run")) {
      service.checkUpload(exchange.getCaller(), request);
      exchange.sendNoContent();
    } else {
      exchange.sendJson(
          SnapshotJson.encodeSnapshot(
              service.uploadFile(
                  exchange.getCaller(), request, content, exchange::hasClientDisconnected)));
    }
  }

  /** Options that are too long for a URL precede the file in {@code content}. */
  private static JsonObject readOptions(QueryParameters query, InputStream content)
      throws IOException {
    String text = query.findString("options");
    int sizeBytes = (int) query.getLong("options_bytes", 1, Exchange.MAX_BODY_BYTES, 0);
    if (sizeBytes > 0 && text != null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'options' and 'options_bytes' exclude each other");
    }
    return Exchange.parseBody(
        sizeBytes > 0
            ? content.readNBytes(sizeBytes)
            : Objects.requireNonNullElse(text, "{}").getBytes(StandardCharsets.UTF_8));
  }

  private void replayCreation(Exchange exchange, String nameAndId) throws IOException {
    String name = nameAndId.substring(0, nameAndId.indexOf('/'));
    SnapshotView view = service.getSnapshot(exchange.getCaller(), name);
    if (!nameAndId.equals(name + "/" + view.snapshot().id())) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND,
          "This request created snapshot '" + name + "', which was deleted and re-created since");
    }
    exchange.sendJson(SnapshotJson.encodeSnapshot(view));
  }

  private void sendReaders(Exchange exchange) throws IOException {
    exchange.sendJson(
        SnapshotJson.encodeListedSnapshot(
            service.getSnapshot(exchange.getCaller(), exchange.pathVariable())));
  }

  private void getSnapshot(Exchange exchange) throws IOException {
    exchange.sendJson(
        SnapshotJson.encodeSnapshot(
            service.getSnapshot(exchange.getCaller(), exchange.pathVariable())));
  }

  private void deleteSnapshot(Exchange exchange) {
    String snapshotId = exchange.query().findString("id");
    if (exchange.query().getBoolean("unused")) {
      service.deleteUnusedSnapshot(exchange.getCaller(), exchange.pathVariable(), snapshotId);
    } else {
      service.deleteSnapshot(exchange.getCaller(), exchange.pathVariable(), snapshotId);
    }
    exchange.sendNoContent();
  }

  private void changeReaders(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("add", "remove");
    SnapshotView snapshot =
        service.changeReaders(
            exchange.getCaller(),
            exchange.pathVariable(),
            body.getStrings("add"),
            body.getStrings("remove"));
    exchange.sendJson(SnapshotJson.encodeListedSnapshot(snapshot));
  }

  private void explainItem(Exchange exchange) throws IOException {
    JsonObject body = exchange.readBody().allowOnly("lhs", "rhs", "nulls", "snapshot_id");
    if (!body.hasValue("lhs")) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "'lhs' must be an array of strings");
    }
    Explanation explanation =
        service.explain(
            exchange.getCaller(),
            exchange.pathVariable(),
            body.findString("snapshot_id"),
            body.getStrings("lhs"),
            body.findString("rhs"),
            NullSemantics.isDistinct(body));
    exchange.sendJson(ExplanationJson.encodeExplanation(explanation));
  }
}
