package dev.keymine.engine.snapshot;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/**
 * Reads a range of the bytes of a {@link ReadRow.Spool}, and deletes it with its last range. Fails
 * with {@code STATE_LOST} if the worker no longer has it.
 */
public record ReadSpooledRows(JobTag tag, long spoolId, long offset, int length)
    implements Request<ReadSpooledRows.Result> {
  /** The rows, as in a {@link ReadRow.Block}, without padding. */
  public record Result(byte[] data) {}
}
