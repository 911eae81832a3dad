package dev.keymine.testing.history.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.table.SnapshotName;
import java.util.List;
import java.util.concurrent.locks.Lock;

/**
 * Profiles two nights of a table in either order, and then one with a rewritten file, so that each
 * job reuses an earlier one.
 */
final class NightlyClient {
  private final RecordingClient client;
  private final JobRequests requests;
  private final Lock snapshotLock;
  private final String runId;
  private final SnapshotClient snapshots;

  /** Descends, since other clients number their snapshots of the same tables from 0 on. */
  private int sequenceNumber;

  NightlyClient(RecordingClient client, JobRequests requests, Lock snapshotLock, String runId) {
    this.client = client;
    this.requests = requests;
    this.snapshotLock = snapshotLock;
    this.runId = runId;
    snapshots =
        new SnapshotClient(
            client,
            requests.catalog(),
            requests.known(),
            runId,
            requests.random(),
            /* uploading= */ false);
  }

  void runStep() throws InterruptedException {
    JsonObject options = requests.drawNightlyOptions();
    for (int night : requests.random().nextBoolean() ? List.of(0, 1, 2) : List.of(1, 0, 2)) {
      SnapshotName name = createSnapshot(night);
      Event submit = new JobRequests.Request(name, options).submitJob(client, name + ".nightly");
      if (submit.status() == Event.OK) {
        String jobId = submit.response().getString("id");
        requests.known().jobIds.add(jobId);
        client.awaitResult(jobId);
      }
    }
  }

  /** Only a new snapshot takes over the codes of the earlier one, which deleted rows need. */
  private SnapshotName createSnapshot(int night) throws InterruptedException {
    SnapshotName name =
        new SnapshotName(
            runId,
            --sequenceNumber,
            requests.catalog().getSkewedTableIndex(night),
            /* replicated= */ true);
    snapshotLock.lockInterruptibly();
    try {
      snapshots.createPermanentSnapshot(name);
    } finally {
      snapshotLock.unlock();
    }
    return name;
  }
}
