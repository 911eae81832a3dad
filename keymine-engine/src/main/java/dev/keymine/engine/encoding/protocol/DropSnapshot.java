package dev.keymine.engine.encoding.protocol;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Removes the encoded shards of a deleted snapshot from a worker. It is idempotent. */
public record DropSnapshot(String snapshotId) implements Request<Acknowledgement> {}
