package dev.keymine.client.format;

import static dev.keymine.report.format.Phrases.formatCount;

import dev.keymine.client.json.JsonObject;
import dev.keymine.report.model.Names;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lays out the report of a join, and the foreign keys in that of a check. */
final class JoinText {
  private static final int SHOWN_VALUE_COUNT = 5;

  private JoinText() {}

  static String formatRule(JsonObject check) {
    JsonObject reference = check.getObject("references");
    return "(%s) references %s(%s)"
        .formatted(
            Names.formatNames(check.getStrings("lhs")),
            reference.hasValue("table") ? Names.formatName(reference.getString("table")) + " " : "",
            Names.formatNames(reference.getStrings("columns")));
  }

  static String formatOrphans(JsonObject check) {
    return "%s with %s; max_violations is %s"
        .formatted(
            formatCount(check.getLong("violation_count"), "orphan row", "orphan rows"),
            formatCount(check.getLong("violating_group_count"), "value", "values"),
            formatCount(check.getLong("max_violations")));
  }

  static String formatColumns(String table, List<String> columns) {
    return Names.formatName(table) + " (" + Names.formatNames(columns) + ")";
  }

  static String formatSummary(JsonObject report) {
    JsonObject left = report.getObject("left");
    JsonObject right = report.getObject("right");
    BigInteger innerCount = new BigInteger(String.valueOf(report.get("result_row_count")));
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Left:  %s\nRight: %s\n\nInner join: %,d rows, %s\nLeft join: %,d rows. Right join: %,d rows. Full join: %,d rows.\n\n%-16s%16s%16s\n",
                formatColumns(left.getString("snapshot"), left.getStrings("columns")),
                formatColumns(right.getString("snapshot"), right.getStrings("columns")),
                innerCount,
                innerCount.signum() == 0
                    ? "no match"
                    : describeFanOut(right) + " to " + describeFanOut(left),
                innerCount.add(countUnmatchedRows(left)),
                innerCount.add(countUnmatchedRows(right)),
                innerCount.add(countUnmatchedRows(left)).add(countUnmatchedRows(right)),
                "",
                "Left",
                "Right"));
    BiConsumer<String, String> addLine =
        (label, field) ->
            text.append(
                "%-16s%16s%16s\n"
                    .formatted(
                        label,
                        formatCount(left.getLong(field)),
                        formatCount(right.getLong(field))));
    addLine.accept("Rows", "row_count");
    addLine.accept("  matched", "matched_row_count");
    addLine.accept("  orphans", "orphan_row_count");
    addLine.accept("  with a NULL", "null_row_count");
    addLine.accept("Matched values", "matched_value_count");
    addLine.accept("Orphan values", "orphan_value_count");
    addLine.accept("Largest fan-out", "max_fan_out");
    appendValues(
        "Heaviest values (left rows x right rows)", report.getObjects("heaviest_values"), text);
    appendValues("Most frequent left orphans", left.getObjects("heaviest_orphans"), text);
    appendValues("Most frequent right orphans", right.getObjects("heaviest_orphans"), text);
    return text.toString();
  }

  private static String describeFanOut(JsonObject side) {
    return side.getLong("max_fan_out") > 1 ? "many" : "one";
  }

  private static BigInteger countUnmatchedRows(JsonObject side) {
    return BigInteger.valueOf(side.getLong("row_count") - side.getLong("matched_row_count"));
  }

  private static void appendValues(String title, List<JsonObject> values, StringBuilder text) {
    String suffix = values.size() > SHOWN_VALUE_COUNT ? " (top " + SHOWN_VALUE_COUNT + ")" : "";
    text.append(values.isEmpty() ? "" : "\n" + title + suffix + "\n");
    for (JsonObject value : values.stream().limit(SHOWN_VALUE_COUNT).toList()) {
      text.append(
          "%16s  %s\n"
              .formatted(
                  Stream.of("left_row_count", "right_row_count")
                      .map(value::getLong)
                      .filter(count -> count > 0)
                      .map(count -> formatCount(count))
                      .collect(Collectors.joining(" x ")),
                  Names.formatNames(value.getStrings("values"))));
    }
  }
}
