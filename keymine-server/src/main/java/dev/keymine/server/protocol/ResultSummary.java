package dev.keymine.server.protocol;

import dev.keymine.api.JobStatistics;
import dev.keymine.api.PartialReason;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a job's status says of its result. See {@link JobOutcome}. */
public record ResultSummary(
    @Nullable PartialReason partialReason,
    List<String> unreachableShards,
    int checkedLevel,
    long keyCount,
    long dependencyCount,
    String checksum,
    JobStatistics statistics) {
  /** Writes the result file of {@code outcome} to {@code output}, and returns its summary. */
  public static ResultSummary writeResult(JobOutcome outcome, OutputStream output) {
    try (ResultReader reader = ResultFile.write(outcome.result(), output)) {
      return new ResultSummary(
          outcome.partialReason(),
          outcome.unreachableShards(),
          reader.getCheckedLevel(),
          reader.getCounts().keyCount(),
          reader.getCounts().dependencyCount(),
          reader.getChecksum(),
          outcome.statistics());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
