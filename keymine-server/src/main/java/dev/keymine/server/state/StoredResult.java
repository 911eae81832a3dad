package dev.keymine.server.state;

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
    return summary.partialReason() == null || summary.partialReason().equals("max_lhs");
  }

  boolean isLimitedByMemory() {
    return "result_too_large".equals(summary.partialReason())
        || "out_of_memory".equals(summary.partialReason());
  }
}
