package dev.keymine.client.json;

import dev.keymine.api.JobType;
import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.api.result.JoinReport;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.report.model.ItemKind;
import dev.keymine.storage.spi.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of a {@link RuleReport}, in which a cluster also stores it. */
public final class RuleReportJson {
  private RuleReportJson() {}

  public static JsonObject encodeReport(RuleReport report) {
    return switch (report) {
      case RuleReport.Check check -> CheckReportJson.encodeReport(check);
      case RuleReport.Violations violations -> encodeHeader(violations.header());
      case RuleReport.Approximate approximate -> encodeApproximate(approximate);
      case JoinReport join -> ReportJson.encodeRecord(join).set("kind", JobType.JOIN);
      case ForeignKeyReport found ->
          ReportJson.encodeRecord(found).set("kind", JobType.FOREIGN_KEYS);
    };
  }

  public static JsonObject encodeHeader(ViolationFile.Header header) {
    JsonObject encoded =
        new JsonObject()
            .set("kind", JobType.VIOLATIONS)
            .set("violating_group_count", header.violatingGroupCount())
            .set("removal_row_count", header.removalRowCount())
            .set("listed_row_count", header.rowCount())
            .set("unlisted_row_count", header.unlistedRowCount())
            .set("selected_row_count", header.selectedRowCount())
            .set("columns", header.columns())
            .set("types", header.types())
            .set("omitted_columns", header.omittedColumns());
    return header.structFields().isEmpty()
        ? encoded
        : encoded.set("struct_fields", header.structFields());
  }

  public static JsonObject encodeRow(List<DataType> types, ViolationFile.Row row) {
    return new JsonObject()
        .set("group", row.group())
        .set("shard", row.shard())
        .set("row", row.row())
        .set("keep", row.keep())
        .set("values", ViolationFile.formatValues(types, row.values()));
  }

  private static JsonObject encodeApproximate(RuleReport.Approximate report) {
    return new JsonObject()
        .set("kind", JobType.APPROXIMATE)
        .set("row_count", report.rowCount())
        .set("nulls", NullSemantics.of(report.nullsDistinct()))
        .set("max_violations", report.maxViolationCount())
        .set("column_count", report.columnCount())
        .set("max_lhs", report.maxLhs())
        .set("checked_level", report.checkedLevel())
        .set(
            "real_rules",
            report.realRules() == null ? null : RealRulesJson.encodeRules(report.realRules()))
        .set(
            "items",
            report.items().stream()
                .map(item ->
                    new JsonObject()
                        .set("kind", getKind(item.rhs()))
                        .set("lhs", item.lhs())
                        .set("rhs", item.rhs())
                        .set("violation_count", item.violationCount()))
                .toList());
  }

  static String getKind(@Nullable String rhs) {
    return (rhs == null ? ItemKind.KEY : ItemKind.FD).toString();
  }
}
