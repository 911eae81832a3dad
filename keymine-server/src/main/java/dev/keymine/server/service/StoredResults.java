package dev.keymine.server.service;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.FileContent;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultReader;
import java.io.IOException;

/** Opens the stored result of a profile, whichever coordinator's copy it is. */
public final class StoredResults {
  private StoredResults() {}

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
