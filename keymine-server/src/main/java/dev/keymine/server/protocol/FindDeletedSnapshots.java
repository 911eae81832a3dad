package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;
import java.util.List;

/** Asks the leader which of the snapshots in a worker's cache no longer exist. */
public record FindDeletedSnapshots(List<String> snapshotIds)
    implements Request<FindDeletedSnapshots.Reply> {
  /** The subset of the request's ids that no snapshot has. */
  public record Reply(List<String> deletedIds) {}
}
