package dev.keymine.client.format;

import static dev.keymine.report.format.Phrases.formatCount;

import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.client.json.JsonObject;
import dev.keymine.report.format.ForeignKeyExport;
import dev.keymine.report.model.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Lays out the report of a search for foreign keys. */
final class ForeignKeyText {
  private static final int DEFAULT_TOP = 5;
  private static final List<String> COUNT_FIELDS =
      List.of(
          "checked_row_count",
          "orphan_row_count",
          "matched_value_count",
          "referenced_value_count",
          "referenced_duplicate_count");

  private ForeignKeyText() {}

  static String formatSummary(JsonObject report, int top) {
    StringBuilder text =
        new StringBuilder(
            "%s: %s with at most %s orphan rows\n"
                .formatted(
                    formatCount(report.getList("tables").size(), "table", "tables"),
                    formatCount(report.getList("items").size(), "inclusion", "inclusions"),
                    report.getString("max_error")));
    int limit = top == 0 ? DEFAULT_TOP : top;
    appendItems(
        "Foreign keys",
        selectItems(report, ForeignKeyReport.Verdict.REFERENCE),
        Integer.MAX_VALUE,
        text);
    appendItems(
        "Redundant beside those",
        selectItems(report, ForeignKeyReport.Verdict.REDUNDANT),
        limit,
        text);
    appendItems(
        "Probably accidental",
        selectItems(report, ForeignKeyReport.Verdict.ACCIDENTAL),
        limit,
        text);
    text.append("\nThe counts are exact. Which inclusions are foreign keys is a heuristic.\n");
    for (JsonObject key : report.getObjects("keys")) {
      text.append(
              key.getBoolean("searched")
                  ? "Composite key: "
                  : "NOT SEARCHED, because too many tuples may be included in it: ")
          .append(JoinText.formatColumns(key.getString("table"), key.getStrings("columns")))
          .append('\n');
    }
    if (report.getList("keys").isEmpty()) {
      text.append(
          "Only single columns were compared: no profile and no --key gave a composite key.\n");
    }
    for (JsonObject table : report.getObjects("tables")) {
      if (!table.getList("omitted_columns").isEmpty()) {
        text.append(
            "Not comparable: "
                + JoinText.formatColumns(
                    table.getString("name"), table.getStrings("omitted_columns"))
                + "\n");
      }
    }
    return text
        + "More: --top N. Every inclusion: --format csv. The orphans: keymine violations --references.\n";
  }

  private static void appendItems(
      String title, List<JsonObject> items, int limit, StringBuilder text) {
    if (!items.isEmpty()) {
      text.append(
          "\n%s (%s%s)\n"
              .formatted(
                  title, items.size() > limit ? limit + " of " : "", formatCount(items.size())));
    }
    for (JsonObject item : items.stream().limit(limit).toList()) {
      text.append(
              "  " + JoinText.formatColumns(item.getString("table"), item.getStrings("columns")))
          .append(
              " -> "
                  + JoinText.formatColumns(
                      item.getString("referenced_table"), item.getStrings("referenced_columns")));
      StringJoiner defects = new StringJoiner(", ", ": ", "").setEmptyValue("");
      if (item.getLong("orphan_row_count") > 0) {
        defects.add(formatCount(item.getLong("orphan_row_count"), "orphan row", "orphan rows"));
      }
      if (item.getLong("referenced_duplicate_count") > 0) {
        defects.add(
            formatCount(item.getLong("referenced_duplicate_count"), "duplicate", "duplicates")
                + " in the key");
      }
      text.append(defects).append('\n');
    }
  }

  static String formatCsv(JsonObject report) {
    StringBuilder text =
        new StringBuilder(
            "verdict,table,columns,referenced_table,referenced_columns,"
                + String.join(",", COUNT_FIELDS)
                + "\n");
    for (JsonObject item : report.getObjects("items")) {
      StringJoiner line = new StringJoiner(",", "", "\n").add(item.getString("verdict"));
      for (String prefix : List.of("", "referenced_")) {
        line.add(formatCsvNames(List.of(item.getString(prefix + "table"))))
            .add(formatCsvNames(item.getStrings(prefix + "columns")));
      }
      COUNT_FIELDS.forEach(field -> line.add(Long.toString(item.getLong(field))));
      text.append(line);
    }
    return text.toString();
  }

  private static String formatCsvNames(List<String> names) {
    return names.stream().map(Names::formatCsvName).collect(Collectors.joining(", ", "\"", "\""));
  }

  /** Returns the export of the {@code top} best references, or of all for 0. */
  static ForeignKeyExport createExport(JsonObject report, int top) {
    Map<ForeignKeyExport.Column, List<String>> fieldPaths = new HashMap<>();
    Map<ForeignKeyExport.Column, String> columnTypes = new HashMap<>();
    for (JsonObject table : report.getObjects("tables")) {
      JsonObject types = table.getObject("column_types");
      for (String name : types.keySet()) {
        columnTypes.put(
            new ForeignKeyExport.Column(table.getString("name"), name), types.getString(name));
      }
      for (JsonObject field : table.getObjects("struct_fields")) {
        fieldPaths.put(
            new ForeignKeyExport.Column(table.getString("name"), field.getString("column")),
            field.getStrings("path"));
      }
    }
    return new ForeignKeyExport(
        report.getObjects("tables").stream().map(table -> table.getString("name")).toList(),
        selectItems(report, ForeignKeyReport.Verdict.REFERENCE).stream()
            .limit(top == 0 ? Long.MAX_VALUE : top)
            .map(item -> createReference(report, item))
            .toList(),
        fieldPaths,
        columnTypes);
  }

  private static ForeignKeyExport.Reference createReference(JsonObject report, JsonObject item) {
    long checkedCount = item.getLong("checked_row_count");
    return new ForeignKeyExport.Reference(
        item.getString("table"),
        item.getStrings("columns"),
        item.getString("referenced_table"),
        item.getStrings("referenced_columns"),
        item.getLong("orphan_row_count"),
        item.getLong("referenced_duplicate_count"),
        /* hasNulls= */ report.getObjects("tables").stream()
            .anyMatch(table ->
                table.getString("name").equals(item.getString("table"))
                    && table.getLong("row_count") > checkedCount),
        /* repeatsValues= */ checkedCount - item.getLong("orphan_row_count")
            > item.getLong("matched_value_count"));
  }

  private static List<JsonObject> selectItems(JsonObject report, ForeignKeyReport.Verdict verdict) {
    return report.getObjects("items").stream()
        .filter(item -> item.getEnum("verdict", verdict) == verdict)
        .toList();
  }
}
