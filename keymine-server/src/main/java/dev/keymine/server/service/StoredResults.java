package dev.keymine.server.service;

import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileContent;
import dev.keymine.raft.model.FileReference;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultReader;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.StoredResult;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds and opens the stored result of a job, whichever coordinator's copy it is. */
public final class StoredResults {
  private StoredResults() {}

  /** Returns the file of {@code result}, or throws {@code CONFLICT} with the job's state. */
  static FileReference requireFile(
      @Nullable StoredResult result, JobViews views, JobRecord job, User caller) {
    if (result == null) {
      String stateName = views.createView(job, caller).state().name().toLowerCase(Locale.ROOT);
      throw new KeymineException(
          ErrorCode.CONFLICT, "Job %s has no result: it is %s".formatted(job.getId(), stateName));
    }
    return result.file();
  }

  public static ResultReader openProfile(String jobId, FileContent content) {
    try {
      return ResultFile.open("of job " + jobId, content.openChannel());
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "The result file of job " + jobId + " was replaced or deleted during the request",
          e);
    }
  }
}
