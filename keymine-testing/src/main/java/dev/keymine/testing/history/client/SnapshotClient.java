package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.HistoryTable;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Creates, reads and deletes snapshots, either as uploads, or by glob and by manifest, with and
 * without replicas.
 */
final class SnapshotClient {
  private static final int MAX_LIVE_SNAPSHOTS = 12;
  private static final int MAX_LIVE_UPLOADS = 40;
  private static final int UPLOADED_TABLE_COUNT = 3;

  private final RecordingClient client;
  private final TableCatalog catalog;
  private final KnownObjects known;
  private final String runId;
  private final Random random;
  private final boolean uploading;
  private final List<SnapshotName> liveSnapshots;
  private final Map<SnapshotName, String> snapshotIds = new HashMap<>();
  private int sequenceNumber;

  SnapshotClient(
      RecordingClient client,
      TableCatalog catalog,
      KnownObjects known,
      String runId,
      Random random,
      boolean uploading) {
    this.client = client;
    this.catalog = catalog;
    this.known = known;
    this.runId = runId;
    this.random = random;
    this.uploading = uploading;
    liveSnapshots = uploading ? known.liveUploads : known.liveSnapshots;
  }

  void runStep() throws InterruptedException {
    createSnapshot();
    if (liveSnapshots.size() > (uploading ? MAX_LIVE_UPLOADS : MAX_LIVE_SNAPSHOTS)) {
      SnapshotName name = KnownObjects.selectRecent(liveSnapshots, Integer.MAX_VALUE, random);
      JsonObject request = new JsonObject().set("id", snapshotIds.get(name));
      if (client.execute(Operation.DELETE_SNAPSHOT, name.toString(), request).status()
          != Event.CONFLICT) {
        liveSnapshots.remove(name);
      }
    }
    Thread.sleep(random.nextInt(1500));
  }

  /** Takes the tables in turn. */
  void createSnapshot() throws InterruptedException {
    SnapshotName name =
        uploading
            ? new SnapshotName(
                runId,
                sequenceNumber,
                sequenceNumber % UPLOADED_TABLE_COUNT,
                SnapshotName.Layout.UPLOADED)
            : new SnapshotName(
                runId,
                sequenceNumber,
                sequenceNumber % catalog.getTableCount(),
                random.nextInt(3) > 0);
    sequenceNumber++;
    JsonObject request = createRequest(name);
    Event response = sendCreation(name, request);
    if (response.status() == Event.OK) {
      snapshotIds.put(name, response.response().getString("id"));
      known.allSnapshots.add(name);
      liveSnapshots.add(name);
      if (random.nextInt(4) == 0) {
        sendCreation(name, request);
      }
    }
  }

  /** Creates a snapshot that is never deleted, and that no other client submits jobs on. */
  void createPermanentSnapshot(SnapshotName name) throws InterruptedException {
    if (sendCreation(name, createRequest(name)).status() == Event.OK) {
      known.allSnapshots.add(name);
    }
  }

  private Event sendCreation(SnapshotName name, JsonObject request) throws InterruptedException {
    HistoryTable table = catalog.getTable(name.tableIndex());
    return name.isUploaded()
        ? client.uploadFile(name.toString(), table.formatCsv(table.streamAllRows()))
        : client.execute(Operation.CREATE_SNAPSHOT, name.toString(), request);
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
        .set("path", catalog.getGlob(name.tableIndex(), name.isReplicated()))
        .set("equal_files", name.isReplicated() ? "replicas" : "refuse")
        .set("expect_shards", shardCount < catalog.getWorkerIds().size() ? shardCount : "any");
  }

  private JsonObject createManifestEntry(SnapshotName name, int shardIndex) {
    return new JsonObject()
        .set(
            "locations",
            catalog.listLocations(name.tableIndex(), shardIndex, name.isReplicated()).stream()
                .map(location ->
                    new JsonObject()
                        .set("worker", location.workerId())
                        .set("path", location.path()))
                .toList());
  }
}
