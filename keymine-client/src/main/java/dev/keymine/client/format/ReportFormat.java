package dev.keymine.client.format;

import dev.keymine.api.JobType;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RealRulesJson;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import java.io.ByteArrayOutputStream;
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
  MERMAID("text/plain"),
  DECOMPOSITION("application/sql"),
  COLUMNS("text/csv"),
  PG_STATISTICS("application/sql"),
  SNOWFLAKE("application/sql"),
  DATABRICKS("application/sql");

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
          default ->
              List.of(
                  JSON,
                  SUMMARY,
                  CSV,
                  JSONL,
                  CONTRACT,
                  SQL,
                  DBT,
                  DECOMPOSITION,
                  COLUMNS,
                  PG_STATISTICS,
                  SNOWFLAKE,
                  DATABRICKS);
        };
    return formats.stream()
        .filter(format -> format.toString().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new KeymineException(
                ErrorCode.INVALID_ARGUMENT,
                "A job of kind '%s' has the formats %s, not '%s'"
                    .formatted(JsonObject.formatEnum(type), formats, name)));
  }

  /** Returns the value of a {@code Content-Type} header. */
  public String getMediaType() {
    return mediaType + "; charset=utf-8";
  }

  /** {@code top} limits the lines of a summary; 0 selects the default. */
  public void writeReport(JsonObject report, int top, OutputStream output) throws IOException {
    writeReport(
        report, new FormatOptions(FormatOptions.DEFAULT.tableName(), ItemFilter.ALL, top), output);
  }

  /** The same, with the options of the exports of an approximate search. */
  public void writeReport(JsonObject report, FormatOptions options, OutputStream output)
      throws IOException {
    int top = options.top();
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
                  : exportRules(report, options);
          case SQL ->
              hasInclusions
                  ? ForeignKeyText.createExport(report, top).formatSql()
                  : exportRules(report, options);
          case DBT ->
              hasInclusions
                  ? ForeignKeyText.createExport(report, top).formatDbt()
                  : exportRules(report, options);
          case DECOMPOSITION, COLUMNS, PG_STATISTICS, SNOWFLAKE, DATABRICKS ->
              exportRules(report, options);
          case MERMAID -> ForeignKeyText.createExport(report, top).formatMermaid();
        };
    output.write(text.getBytes(StandardCharsets.UTF_8));
    output.flush();
  }

  @Override
  public String toString() {
    return JsonObject.formatEnum(this).replace('_', '-');
  }

  private String exportRules(JsonObject report, FormatOptions options) throws IOException {
    ResultReader rules = RealRulesJson.findRules(report);
    if (rules == null) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Format %s needs the real rules, and this job ended before them or ran before release 0.5.0. Run it again"
              .formatted(this));
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    ResultFormat.parse(toString()).write(rules, options, text);
    return text.toString(StandardCharsets.UTF_8);
  }
}
