package dev.keymine.engine.snapshot;

import dev.keymine.engine.transport.Request;

/** Reads a file under a worker's data root without parsing it. */
public record ComputeChecksum(String path) implements Request<ComputeChecksum.Result> {
  /** Equals the checksum that a scan of the same bytes records. */
  public record Result(String checksum) {}
}
