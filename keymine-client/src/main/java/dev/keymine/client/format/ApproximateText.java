package dev.keymine.client.format;

import static dev.keymine.report.format.Phrases.formatCount;

import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RealRulesJson;
import dev.keymine.report.format.Phrases;
import dev.keymine.report.format.RuleText;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.TableRules;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Lays out the report of an approximate search. */
final class ApproximateText {
  private static final int DEFAULT_TOP = 12;

  private static final Comparator<JsonObject> RANK =
      Comparator.<JsonObject>comparingInt(item -> item.getList("lhs").size())
          .thenComparingLong(item -> item.getLong("violation_count"));

  private ApproximateText() {}

  static String formatSummary(JsonObject report, int top) {
    List<JsonObject> items = report.getObjects("items");
    long keyCount = items.stream().filter(item -> !item.hasValue("rhs")).count();
    StringBuilder text =
        new StringBuilder(
            "%s: %s and %s hold after removing at most %s\n%s\n"
                .formatted(
                    formatCount(report.getLong("row_count"), "row", "rows"),
                    formatCount(keyCount, "minimal key", "minimal keys"),
                    formatCount(
                        items.size() - keyCount, "minimal dependency", "minimal dependencies"),
                    formatCount(report.getLong("max_violations"), "row", "rows"),
                    describeLevels(report)));
    ResultReader rules = RealRulesJson.findRules(report);
    text.append(rules == null ? "" : RuleText.formatRules(new TableRules(rules), top == 0));
    for (boolean keys : List.of(true, false)) {
      List<JsonObject> broken =
          rankItems(items, keys).stream()
              .filter(item -> item.getLong("violation_count") > 0)
              .toList();
      if (!broken.isEmpty()) {
        int shownCount = Math.min(broken.size(), top == 0 ? DEFAULT_TOP : top);
        text.append(
            "\nMinimal %s that some rows break, real or not (%d of %s, by size and rows to remove)\n"
                .formatted(keys ? "keys" : "dependencies", shownCount, formatCount(broken.size())));
        for (JsonObject item : broken.subList(0, shownCount)) {
          text.append(
              "%9s  %s\n"
                  .formatted(
                      formatCount(item.getLong("violation_count")), CheckText.formatItem(item)));
        }
      }
    }
    return text + "\nMore: --top N. Every item: --format csv. The rows: keymine violations.\n";
  }

  static String formatCsv(JsonObject report) {
    StringBuilder text = new StringBuilder("kind,lhs,level,rhs,violation_count\n");
    for (JsonObject item : report.getObjects("items")) {
      text.append(
          String.join(
              ",",
              item.getString("kind"),
              item.getStrings("lhs").stream()
                  .map(Names::formatCsvName)
                  .collect(Collectors.joining(", ", "\"", "\"")),
              Integer.toString(item.getList("lhs").size()),
              item.hasValue("rhs") ? '"' + Names.formatCsvName(item.getString("rhs")) + '"' : "",
              item.getLong("violation_count") + "\n"));
    }
    return text.toString();
  }

  private static String describeLevels(JsonObject report) {
    long checkedLevel = report.getLong("checked_level");
    return checkedLevel == report.getLong("column_count")
        ? "Searched up to " + formatCount(checkedLevel, "LHS column", "LHS columns") + "."
        : "PARTIAL RESULT: " + Phrases.describePartialResult((int) checkedLevel);
  }

  /** Omits the dependencies whose LHS is itself a key of the result, since they add nothing. */
  private static List<JsonObject> rankItems(List<JsonObject> items, boolean keys) {
    Set<List<String>> keyColumns =
        items.stream()
            .filter(item -> !item.hasValue("rhs"))
            .map(item -> item.getStrings("lhs"))
            .collect(Collectors.toSet());
    return items.stream()
        .filter(item -> keys ? !item.hasValue("rhs") : !keyColumns.contains(item.getStrings("lhs")))
        .sorted(RANK)
        .toList();
  }
}
