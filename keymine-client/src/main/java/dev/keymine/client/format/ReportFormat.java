package dev.keymine.client.format;

import dev.keymine.api.JobType;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The formats of the JSON report of a check or of an approximate search. All are UTF-8. */
public enum ReportFormat {
  JSON("application/json"),
  SUMMARY("text/plain"),
  JUNIT("application/xml"),
  CSV("text/csv"),
  JSONL("application/x-ndjson"),
  CONTRACT("application/yaml");

  private final String mediaType;

  ReportFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /**
   * Returns the format {@code name} of a job of {@code type}, or throws {@code INVALID_ARGUMENT}.
   */
  public static ReportFormat parse(String name, JobType type) {
    List<ReportFormat> formats =
        type == JobType.CHECK
            ? List.of(JSON, SUMMARY, JUNIT)
            : List.of(JSON, SUMMARY, CSV, JSONL, CONTRACT);
    return formats.stream()
        .filter(format -> JsonObject.formatEnum(format).equals(name))
        .findFirst()
        .orElseThrow(() ->
            new KeymineException(
                ErrorCode.INVALID_ARGUMENT,
                "A job of kind '%s' has the formats %s, not '%s'"
                    .formatted(
                        JsonObject.formatEnum(type),
                        formats.stream().map(JsonObject::formatEnum).toList(),
                        name)));
  }

  /** Returns the value of a {@code Content-Type} header. */
  public String getMediaType() {
    return mediaType + "; charset=utf-8";
  }

  /** {@code top} limits the lines of an approximate result's summary; 0 selects the default. */
  public void writeReport(JsonObject report, int top, OutputStream output) throws IOException {
    String text =
        switch (this) {
          case JSON -> report.format() + "\n";
          case SUMMARY ->
              report.getEnum("kind", JobType.CHECK) == JobType.CHECK
                  ? CheckText.formatSummary(report)
                  : ApproximateText.formatSummary(report, top);
          case JUNIT -> CheckText.formatJunit(report);
          case CSV -> ApproximateText.formatCsv(report);
          case JSONL ->
              report.getObjects("items").stream()
                  .map(item -> item.format() + "\n")
                  .collect(Collectors.joining());
          case CONTRACT -> ApproximateText.formatContract(report, top);
        };
    output.write(text.getBytes(StandardCharsets.UTF_8));
    output.flush();
  }
}
