package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;

/** Reads a file under a worker's data root without parsing it. */
public record ComputeChecksum(String path) implements Request<ComputeChecksum.Result> {
  /** The checksum of the file's bytes. */
  public record Result(String checksum) {}
}
