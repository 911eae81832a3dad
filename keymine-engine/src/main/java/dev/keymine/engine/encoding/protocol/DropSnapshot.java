package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;

/** Removes the encoded shards of a deleted snapshot from a worker. It is idempotent. */
public record DropSnapshot(String snapshotId) implements Request<Acknowledgement> {}
