package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Reruns one script, with the same snapshot name and request ids, on a second table. */
final class RecreationClient {
  private static final int TABLE_COUNT = 2;
  private static final int POLL_MILLIS = 500;
  private static final int STEP_INTERVAL_MILLIS = 500;

  private final RecordingClient client;
  private final TableCatalog catalog;
  private final Lock snapshotLock;
  private final String runId;
  private int sequenceNumber;

  RecreationClient(RecordingClient client, TableCatalog catalog, Lock snapshotLock, String runId) {
    this.client = client;
    this.catalog = catalog;
    this.snapshotLock = snapshotLock;
    this.runId = runId;
  }

  void runStep() throws InterruptedException {
    // The other clients' checks cover the names that start with the run id.
    String name = "recreated." + runId + "." + sequenceNumber++;
    String previousId = null;
    for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
      Event creation = createSnapshot(name, tableIndex);
      if (creation.status() != Event.OK) {
        break;
      }
      runJob(name, previousId);
      previousId = creation.response().getString("id");
      client.execute(Operation.DELETE_SNAPSHOT, name, new JsonObject().set("id", previousId));
    }
    Thread.sleep(STEP_INTERVAL_MILLIS);
  }

  private Event createSnapshot(String name, int tableIndex) throws InterruptedException {
    JsonObject request =
        new JsonObject()
            .set("name", name)
            .set("request_id", name)
            .set("path", catalog.getGlob(tableIndex, /* replicated= */ true))
            .set("equal_files", "replicas")
            .set("expect_shards", catalog.getTable(tableIndex).getShardCount());
    snapshotLock.lockInterruptibly();
    try {
      return client.execute(Operation.CREATE_SNAPSHOT, name, request);
    } finally {
      snapshotLock.unlock();
    }
  }

  private void runJob(String name, @Nullable String deletedSnapshotId) throws InterruptedException {
    if (deletedSnapshotId != null) {
      client.execute(
          Operation.SUBMIT_JOB,
          "",
          new JsonObject().set("snapshot", name).set("snapshot_id", deletedSnapshotId));
    }
    Event status =
        client.execute(
            Operation.SUBMIT_JOB,
            name,
            new JsonObject().set("snapshot", name).set("request_id", name));
    while (status.status() == Event.OK && !status.showsFinalState()) {
      status =
          client.execute(
              Operation.GET_JOB,
              status.response().getString("id"),
              new JsonObject().set("wait_millis", POLL_MILLIS));
    }
    if (status.showsResult()) {
      client.execute(Operation.GET_RESULT, status.response().getString("id"));
    }
  }
}
