package dev.keymine.cli.result;

import dev.keymine.api.JobType;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import java.io.IOException;
import java.io.OutputStream;

/** The JSON report of a job that is neither a profile nor a listing. */
public record ReportResult(JsonObject report) implements ResultSource {
  public static ReportResult fetch(ApiClient client, String jobId) {
    return new ReportResult(client.send(ApiRequest.create("GET", "jobs", jobId, "report")));
  }

  /** Returns the exit status of a report, which tells whether a check has failed. */
  public int getExitStatus() {
    return report.hasValue("passed") && !report.getBoolean("passed")
        ? ExitStatus.DIFFERENT
        : ExitStatus.SUCCESS;
  }

  @Override
  public void writeFormat(ResultFormat format, FormatOptions options, OutputStream output)
      throws IOException {
    writeNamedFormat(format.toString(), options, output);
  }

  @Override
  public void writeNamedFormat(String name, FormatOptions options, OutputStream output)
      throws IOException {
    if (!options.filter().acceptsAll()) {
      throw createFilterError();
    }
    ReportFormat.parse(name, report.getEnum("kind", JobType.CHECK))
        .writeReport(report, options, output);
  }

  @Override
  public void writeFile(OutputStream output) throws IOException {
    ReportFormat.JSON.writeReport(report, 0, output);
  }

  @Override
  public JsonObject readPage(ItemFilter filter, long offset, int limit) {
    throw createFilterError();
  }

  @Override
  public JsonObject readSummary(int top) {
    return report;
  }

  private static KeymineException createFilterError() {
    return new KeymineException(
        ErrorCode.INVALID_ARGUMENT, "Filters and pages apply only to an exact profile");
  }
}
