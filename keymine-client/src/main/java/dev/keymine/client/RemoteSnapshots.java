package dev.keymine.client;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.SnapshotJson;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The snapshot requests that several commands share. */
public record RemoteSnapshots(ApiClient client) {
  /** A byte can take three characters of a URL, of which proxies commonly allow 8,192. */
  private static final int MAX_URL_OPTIONS_BYTES = 2000;

  public JsonObject createSnapshot(
      SnapshotDefinition definition, List<String> readers, @Nullable String requestId) {
    JsonObject body = SnapshotJson.encodeDefinition(definition).set("readers", readers);
    return client.send(ApiRequest.create("POST", "snapshots").withBody(body, requestId));
  }

  /** Declares how many workers a snapshot without a shard count requires. */
  public void setClusterSize(int workerCount) {
    client.send(
        ApiRequest.create("PUT", "cluster", "size")
            .withBody(new JsonObject().set("worker_count", workerCount)));
  }

  public JsonObject getSnapshot(String name) {
    return client.send(ApiRequest.create("GET", "snapshots", name));
  }

  /** Sends {@code file} after a dry run, whose refusal does not have to wait for the content. */
  public JsonObject uploadFile(UploadRequest upload, Path file) {
    ApiRequest request =
        ApiRequest.create("POST", "uploads")
            .withParameter("snapshot", upload.snapshotName())
            .withParameter("file_name", upload.fileName())
            .withParameter("size_bytes", upload.sizeBytes())
            .withParameter("expires_millis", upload.lifetimeMillis())
            .withParameter("request_id", upload.requestId());
    JsonObject options =
        SnapshotJson.encodeInputOptions(upload.inputOptions()).set("readers", upload.readers());
    int optionsBytes = options.format().getBytes(StandardCharsets.UTF_8).length;
    request =
        optionsBytes <= MAX_URL_OPTIONS_BYTES
            ? request.withParameter("options", options.format())
            : request.withParameter("options_bytes", optionsBytes).withBody(options);
    client.send(request.withParameter("dry_run", true));
    return client.send(request.withFile(file));
  }

  /** With the id, a retry cannot delete a newer snapshot of the same name. */
  public void deleteSnapshot(JsonObject snapshot) {
    client.send(createDeletion(snapshot));
  }

  /** Throws {@code CONFLICT} if any stored job has used the snapshot. */
  public void deleteUnusedSnapshot(JsonObject snapshot) {
    client.send(createDeletion(snapshot).withParameter("unused", "true"));
  }

  private static ApiRequest createDeletion(JsonObject snapshot) {
    return ApiRequest.create("DELETE", "snapshots", snapshot.getString("name"))
        .withParameter("id", snapshot.getString("id"));
  }
}
