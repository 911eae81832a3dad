package dev.keymine.client;

import dev.keymine.api.SnapshotDefinition;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.SnapshotJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The snapshot requests that several commands share. */
public record RemoteSnapshots(ApiClient client) {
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
}
