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

/** The formats of the JSON report of a job. All are UTF-8. */
public enum ReportFormat {
  JSON("application/json"),
  SUMMARY("text/plain"),
  JUNIT("application/xml"),
  CSV("text/csv"),
  JSONL("application/x-ndjson"),
  CONTRACT("application/yaml"),
  SQL("application/sql"),
  DBT("application/yaml"),
  MERMAID("text/plain");

  private final String mediaType;

  ReportFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /**
   * Returns the format {@code name} of a job of {@code type}, or throws {@code INVALID_ARGUMENT}.
   */
  public static ReportFormat parse(String name, JobType type) {
    List<ReportFormat> formats =
        switch (type) {
          case CHECK -> List.of(JSON, SUMMARY, JUNIT);
          case JOIN -> List.of(JSON, SUMMARY);
          case FOREIGN_KEYS -> List.of(JSON, SUMMARY, CSV, JSONL, CONTRACT, SQL, DBT, MERMAID);
          default -> List.of(JSON, SUMMARY, CSV, JSONL, CONTRACT);
        };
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

  /** {@code top} limits the lines of a summary; 0 selects the default. */
  public void writeReport(JsonObject report, int top, OutputStream output) throws IOException {
    JobType type = report.getEnum("kind", JobType.CHECK);
    boolean hasInclusions = type == JobType.FOREIGN_KEYS;
    String text =
        switch (this) {
          case JSON -> report.format() + "\n";
          case SUMMARY ->
              switch (type) {
                case CHECK -> CheckText.formatSummary(report);
                case JOIN -> JoinText.formatSummary(report);
                case FOREIGN_KEYS -> ForeignKeyText.formatSummary(report, top);
                default -> ApproximateText.formatSummary(report, top);
              };
          case JUNIT -> CheckText.formatJunit(report);
          case CSV ->
              hasInclusions ? ForeignKeyText.formatCsv(report) : ApproximateText.formatCsv(report);
          case JSONL ->
              report.getObjects("items").stream()
                  .map(item -> item.format() + "\n")
                  .collect(Collectors.joining());
          case CONTRACT ->
              hasInclusions
                  ? ForeignKeyText.createExport(report, top).formatContract()
                  : ApproximateText.formatContract(report, top);
          case SQL -> ForeignKeyText.createExport(report, top).formatSql();
          case DBT -> ForeignKeyText.createExport(report, top).formatDbt();
          case MERMAID -> ForeignKeyText.createExport(report, top).formatMermaid();
        };
    output.write(text.getBytes(StandardCharsets.UTF_8));
    output.flush();
  }
}
