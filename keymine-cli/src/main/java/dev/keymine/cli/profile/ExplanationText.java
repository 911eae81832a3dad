package dev.keymine.cli.profile;

import static dev.keymine.cli.terminal.TextTable.formatCount;

import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.JsonObject;
import dev.keymine.report.model.ResultItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Describes the JSON form of an explanation in words. */
final class ExplanationText {
  private static final int MAX_OTHER_VALUE_LENGTH = 40;

  private ExplanationText() {}

  static String format(JsonObject explanation, List<String> lhs, @Nullable String rhs) {
    String item = new ResultItem(rhs == null ? "key" : "fd", lhs, rhs).formatText();
    String rowCount = formatCount(explanation.getLong("row_count"));
    if (explanation.getBoolean("holds")) {
      return "Holds on all " + rowCount + " rows: " + item;
    }
    List<JsonObject> witness = explanation.getObjects("witness");
    StringJoiner lines = new StringJoiner("\n");
    lines.add("Does not hold: " + item);
    lines.add("Violating groups: " + formatCount(explanation.getLong("violating_group_count")));
    lines.add(
        "Rows to remove: "
            + formatCount(explanation.getLong("removal_row_count"))
            + " of "
            + rowCount);
    lines.add("");
    for (int index = 0; index < witness.size(); index++) {
      JsonObject row = witness.get(index);
      lines.add(
          "Witness "
              + (index + 1)
              + ": row "
              + row.getLong("row")
              + " of "
              + TextTable.escapeControls(row.getString("shard")));
    }
    lines.add("");
    lines.add(formatValues(witness.getFirst(), witness.getLast(), lhs, rhs));
    return lines.toString();
  }

  /** Lists the LHS, the RHS, the other columns that differ, and then those that are equal. */
  private static String formatValues(
      JsonObject firstRow, JsonObject secondRow, List<String> lhs, @Nullable String rhs) {
    JsonObject first = firstRow.getObject("values");
    JsonObject second = secondRow.getObject("values");
    Map<String, String> roles = new LinkedHashMap<>();
    ColumnLists.expandStructs(lhs, firstRow).forEach(name -> roles.put(name, "lhs"));
    if (rhs != null) {
      ColumnLists.expandStructs(List.of(rhs), firstRow)
          .forEach(name -> roles.putIfAbsent(name, "rhs"));
    }
    for (String name : first.keySet()) {
      if (!Objects.equals(first.findString(name), second.findString(name))) {
        roles.putIfAbsent(name, "differs");
      }
    }
    first.keySet().forEach(name -> roles.putIfAbsent(name, ""));
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("", "COLUMN", "WITNESS 1", "WITNESS 2"));
    roles.forEach((name, role) ->
        rows.add(
            List.of(
                role,
                name,
                formatValue(first.findString(name), role),
                formatValue(second.findString(name), role))));
    return TextTable.formatRows(rows);
  }

  /** Quotes text, so that spaces and the text NULL are visible, and shortens equal other values. */
  private static String formatValue(@Nullable String value, String role) {
    if (value == null) {
      return "NULL";
    }
    return role.isEmpty() && value.codePointCount(0, value.length()) > MAX_OTHER_VALUE_LENGTH
        ? '"' + value.substring(0, value.offsetByCodePoints(0, MAX_OTHER_VALUE_LENGTH)) + "\"..."
        : '"' + value + '"';
  }
}
