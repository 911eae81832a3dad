package dev.keymine.server.protocol;

import dev.keymine.api.JobStatistics;
import dev.keymine.api.PartialReason;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.result.RuleReport;
import dev.keymine.client.format.CheckText;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.RuleReportJson;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job's status says of its result. See {@link JobOutcome}.
 *
 * @param verdicts null unless the job is a check, and for a check of a release before 0.3.0 until
 *     the leader has read its report
 */
public record ResultSummary(
    @Nullable PartialReason partialReason,
    List<String> unreachableShards,
    int checkedLevel,
    long keyCount,
    long dependencyCount,
    String checksum,
    JobStatistics statistics,
    @Nullable List<RuleVerdict> verdicts) {
  /** Summarizes a job that is not a check. */
  public ResultSummary(
      @Nullable PartialReason partialReason,
      List<String> unreachableShards,
      int checkedLevel,
      long keyCount,
      long dependencyCount,
      String checksum,
      JobStatistics statistics) {
    this(
        partialReason,
        unreachableShards,
        checkedLevel,
        keyCount,
        dependencyCount,
        checksum,
        statistics,
        null);
  }

  public ResultSummary withReason(@Nullable PartialReason reason, List<String> shardIds) {
    return new ResultSummary(
        reason, shardIds, checkedLevel, keyCount, dependencyCount, checksum, statistics);
  }

  public ResultSummary withVerdicts(List<RuleVerdict> added) {
    return new ResultSummary(
        partialReason,
        unreachableShards,
        checkedLevel,
        keyCount,
        dependencyCount,
        checksum,
        statistics,
        added);
  }

  /** Writes the report of a rule job, unless it is a listing, which the job has written itself. */
  public static ResultSummary writeReport(RuleOutcome outcome, OutputStream output) {
    if (!(outcome.report() instanceof RuleReport.Violations)) {
      try {
        ReportFormat.JSON.writeReport(RuleReportJson.encodeReport(outcome.report()), 0, output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    int checkedLevel = -1;
    long keyCount = 0;
    long itemCount = 0;
    if (outcome.report() instanceof RuleReport.Approximate report) {
      checkedLevel = report.checkedLevel();
      keyCount = report.items().stream().filter(item -> item.rhs() == null).count();
      itemCount = report.items().size();
    }
    return new ResultSummary(
        outcome.partialReason(),
        List.of(),
        checkedLevel,
        keyCount,
        itemCount - keyCount,
        /* checksum= */ "",
        outcome.statistics(),
        outcome.report() instanceof RuleReport.Check
            ? CheckText.listVerdicts(RuleReportJson.encodeReport(outcome.report()))
            : null);
  }

  /** Writes the result file of {@code outcome} to {@code output}, and returns its summary. */
  public static ResultSummary writeResult(JobOutcome outcome, OutputStream output) {
    try (ResultReader reader = ResultFile.write(outcome.result(), output)) {
      return summarizeResult(outcome, reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code reader} has the result of {@code outcome}. */
  public static ResultSummary summarizeResult(JobOutcome outcome, ResultReader reader) {
    return new ResultSummary(
        outcome.partialReason(),
        outcome.unreachableShards(),
        reader.getCheckedLevel(),
        reader.getCounts().keyCount(),
        reader.getCounts().dependencyCount(),
        reader.getChecksum(),
        outcome.statistics());
  }
}
