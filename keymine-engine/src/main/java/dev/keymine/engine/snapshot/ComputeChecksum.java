package dev.keymine.engine.snapshot;

import dev.keymine.engine.transport.Request;

/** Reads a file under a worker's data root without parsing it. */
public record ComputeChecksum(String path) implements Request<ComputeChecksum.Result> {
  /** The checksum of the file's bytes. */
  public record Result(String checksum) {}
}
