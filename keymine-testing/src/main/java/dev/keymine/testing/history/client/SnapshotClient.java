package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Creates, reads and deletes snapshots, by glob and by manifest, with and without replicas. */
final class SnapshotClient {
  private static final int MAX_LIVE_SNAPSHOTS = 12;

  private final RecordingClient client;
  private final TableCatalog catalog;
  private final KnownObjects known;
  private final String runId;
  private final Random random;
  private final Map<SnapshotName, String> snapshotIds = new HashMap<>();
  private int sequenceNumber;

  SnapshotClient(
      RecordingClient client,
      TableCatalog catalog,
      KnownObjects known,
      String runId,
      Random random) {
    this.client = client;
    this.catalog = catalog;
    this.known = known;
    this.runId = runId;
    this.random = random;
  }

  void runStep() throws InterruptedException {
    createSnapshot();
    if (known.liveSnapshots.size() > MAX_LIVE_SNAPSHOTS) {
      SnapshotName name = KnownObjects.selectRecent(known.liveSnapshots, Integer.MAX_VALUE, random);
      JsonObject request = new JsonObject().set("id", snapshotIds.get(name));
      if (client.execute(Operation.DELETE_SNAPSHOT, name.toString(), request).status()
          != Event.CONFLICT) {
        known.liveSnapshots.remove(name);
      }
    }
    Thread.sleep(random.nextInt(1500));
  }

  /** Takes the tables in turn. */
  void createSnapshot() throws InterruptedException {
    SnapshotName name =
        new SnapshotName(
            runId, sequenceNumber, sequenceNumber % catalog.getTableCount(), random.nextInt(3) > 0);
    sequenceNumber++;
    JsonObject request = createRequest(name);
    Event response = client.execute(Operation.CREATE_SNAPSHOT, name.toString(), request);
    if (response.status() == Event.OK) {
      snapshotIds.put(name, response.response().getString("id"));
      known.allSnapshots.add(name);
      known.liveSnapshots.add(name);
      if (random.nextInt(4) == 0) {
        client.execute(Operation.CREATE_SNAPSHOT, name.toString(), request);
      }
    }
  }

  private JsonObject createRequest(SnapshotName name) {
    int shardCount = catalog.getTable(name.tableIndex()).getShardCount();
    JsonObject request =
        new JsonObject().set("name", name.toString()).set("request_id", name.toString());
    if (random.nextInt(3) == 0) {
      return request.set(
          "shards",
          IntStream.range(0, shardCount)
              .mapToObj(index -> createManifestEntry(name, index))
              .toList());
    }
    // The count would hide a worker that the listing leaves out, so only sparse tables give it.
    return request
        .set("path", catalog.getGlob(name.tableIndex(), name.replicated()))
        .set("equal_files", name.replicated() ? "replicas" : "refuse")
        .set("expect_shards", shardCount < catalog.getWorkerIds().size() ? shardCount : null);
  }

  private JsonObject createManifestEntry(SnapshotName name, int shardIndex) {
    return new JsonObject()
        .set(
            "locations",
            catalog.listLocations(name.tableIndex(), shardIndex, name.replicated()).stream()
                .map(location ->
                    new JsonObject()
                        .set("worker", location.workerId())
                        .set("path", location.path()))
                .toList());
  }
}
