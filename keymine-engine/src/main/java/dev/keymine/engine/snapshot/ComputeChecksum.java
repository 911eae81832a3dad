package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;

/** Reads a whole file without parsing it. */
public record ComputeChecksum(ShardFile file) implements Request<ComputeChecksum.Result> {
  /** {@code path} is relative to the worker's data root. */
  public ComputeChecksum(String path) {
    this(ShardFile.ofLocalPath(path));
  }

  /** The checksum of the file's bytes. */
  public record Result(String checksum) {}
}
