package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/** Asks whether a worker's disk is slow or has I/O errors. */
public record ReadDiskHealth(JobTag tag) implements Request<ReadDiskHealth.Reply> {
  /** See {@link dev.keymine.storage.file.DiskHealth#isDegraded}. */
  public record Reply(boolean isDegraded) {}
}
