package dev.keymine.server.service;

import dev.keymine.common.KeymineException;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.StoredResult;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/** Verifies the stored results that could answer a new job. */
final class ReusableResults {
  private static final System.Logger LOGGER = System.getLogger(ClusterService.class.getName());

  private ReusableResults() {}

  /** Returns the ids of the equal jobs' result files of which no intact copy is reachable. */
  static List<String> findUnreadableFiles(
      ClusterState state, ReplicatedStore store, JobSubmission submission) {
    List<StoredResult> results = state.readJobs(jobs -> jobs.listReusableResults(submission));
    List<String> fileIds = new ArrayList<>();
    for (FileReference file : results.stream().map(StoredResult::file).distinct().toList()) {
      try {
        var _ = store.getFiles().getVerifiedContent(file);
      } catch (KeymineException e) {
        LOGGER.log(
            Level.WARNING, "job=%s: no reuse: %s".formatted(submission.id(), e.getMessage()));
        fileIds.add(file.id());
      }
    }
    return fileIds;
  }
}
