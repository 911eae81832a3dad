package dev.keymine.engine.encoding.run;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RunOutcome;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Snapshot;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The driver side of the encoding. */
public final class EncodingDriver {
  private EncodingDriver() {}

  /**
   * Returns an encoding whose shards are all on live workers, after one round trip if they have one
   * cached. Jobs that call it concurrently for one snapshot share one run.
   *
   * @param driverId the calling worker, which relays for workers whose link is cut
   * @throws ShardsUnreachableException if a shard has no good copy on a live worker
   * @throws KeymineException with {@code UNAVAILABLE}, {@code STATE_LOST} or {@code
   *     MEMORY_EXHAUSTED} if the caller should call again later
   */
  public static Encoding ensureEncoded(
      Transport transport,
      String driverId,
      JobTag tag,
      Snapshot snapshot,
      List<WorkerCapacity> liveWorkers) {
    return ensureEncoded(transport, driverId, tag, snapshot, liveWorkers, /* controlsRun= */ false);
  }

  /** As the other overload. With {@code controlsRun}, {@code driverId} is the run's controller. */
  public static Encoding ensureEncoded(
      Transport transport,
      String driverId,
      JobTag tag,
      Snapshot snapshot,
      List<WorkerCapacity> liveWorkers,
      boolean controlsRun) {
    if (snapshot.shards().isEmpty()) {
      return new Encoding(
          snapshot.id(),
          Collections.nCopies(snapshot.schema().columns().size(), new Encoding.Column(1, 0, 0, 0)),
          List.of(),
          Map.of(),
          0);
    }
    return snapshot.hasSharedFiles()
        ? new SharedPlacement(transport, snapshot, liveWorkers)
            .encodeWith(placed ->
                encodeAtLocations(transport, driverId, tag, placed, liveWorkers, controlsRun))
        : encodeAtLocations(transport, driverId, tag, snapshot, liveWorkers, controlsRun);
  }

  private static Encoding encodeAtLocations(
      Transport transport,
      String driverId,
      JobTag tag,
      Snapshot snapshot,
      List<WorkerCapacity> liveWorkers,
      boolean controlsRun) {
    EncodingInventory inventory =
        EncodingInventory.collectInventory(transport::call, snapshot, liveWorkers);
    Encoding encoding = inventory.findCompleteEncoding();
    if (encoding == null) {
      // Drivers that see the same holders choose the same controller.
      List<String> holderIds = inventory.listHolders();
      String controllerId =
          controlsRun
              ? driverId
              : holderIds.get(Math.floorMod(snapshot.id().hashCode(), holderIds.size()));
      EncodeSnapshot request =
          new EncodeSnapshot(
              tag, driverId, snapshot, inventory.listLiveWorkers(), inventory.hasColumns());
      RunOutcome outcome = transport.call(controllerId, request);
      if (outcome.isDeclined()) {
        outcome = transport.call(driverId, request);
      }
      if (outcome.isDeclined()) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, "The run's controller cannot reach every holder");
      }
      encoding = outcome.encoding();
      if (encoding == null) {
        throw new ShardsUnreachableException(
            outcome.unreachableShardIds(), outcome.hasIsolatedWorker(), outcome.holdCauses());
      }
    } else {
      inventory.discardStagedShards(transport);
    }
    inventory.startReplication(transport, encoding);
    return encoding;
  }
}
