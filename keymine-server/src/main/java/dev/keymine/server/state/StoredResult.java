package dev.keymine.server.state;

import dev.keymine.api.PartialReason;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.protocol.ResultSummary;

/**
 * A result file that is synced on a majority of the coordinators.
 *
 * @param producerJobId the job that computed it; equal jobs share the file
 */
public record StoredResult(String producerJobId, FileReference file, ResultSummary summary) {
  /** Returns whether the result depends only on the snapshot and the options. */
  boolean allowsReuse() {
    return summary.partialReason() == null || summary.partialReason() == PartialReason.MAX_LHS;
  }

  /** Returns whether the driver goes on after this result. */
  boolean isInterim() {
    return summary.partialReason() == PartialReason.INTERRUPTED;
  }

  boolean isLimitedByMemory() {
    return summary.partialReason() == PartialReason.RESULT_TOO_LARGE
        || summary.partialReason() == PartialReason.OUT_OF_MEMORY;
  }
}
