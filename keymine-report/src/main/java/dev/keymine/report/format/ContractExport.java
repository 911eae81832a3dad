package dev.keymine.report.format;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.model.RuleRowCount;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The real rules as a first contract for {@code keymine check}. Every name is quoted. */
final class ContractExport {
  private ContractExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    ProfileResult header = reader.getHeader();
    TableRules rules = new TableRules(reader);
    List<String> notes = ExportedKeys.createNotes(rules.findOmission());
    notes.addAll(
        ExportedKeys.describeOtherKeys(
            reader, rules, new KeyRanker(reader, rules).findTopKeys(options.getExportCount())));
    if (rules.listRules().stream().anyMatch(rule -> rule.violationCount() > 0)) {
      notes.add("A rule with max_violations does not hold: violation_count rows break it now.");
    }
    // A result without a checked level has no counts of NULLs either.
    List<String> notNull =
        Arrays.stream(header.selectedColumns())
            .mapToObj(header.columns()::get)
            .filter(column -> column.nullCount() == 0 && header.checkedLevel() >= 0)
            .map(ColumnStatistics::name)
            .toList();
    // Half of the rows are required, so that a table that lost most of them does not pass.
    StringBuilder yaml =
        new StringBuilder(Phrases.formatExportHeader(reader, "#", notes))
            .append("min_rows: " + Math.max(1, header.rowCount() / 2) + "\n")
            .append(header.nullsDistinct() ? "nulls: distinct\n" : "")
            .append("not_null: " + formatList(notNull) + "\nkeys:\n");
    rules
        .listKeys()
        .forEach(key -> yaml.append(formatRule("columns: " + formatList(key.lhs()), key, reader)));
    yaml.append("dependencies:\n");
    for (TableRules.Group group : TableRules.groupDependencies(rules.listRules())) {
      Map<List<?>, List<Summary.Rule>> rulesBySettings =
          group.rules().stream()
              .sorted(Comparator.comparingLong(Summary.Rule::violationCount))
              .collect(
                  Collectors.groupingBy(
                      rule -> List.of(rule.violationCount(), rule.skipsNulls()),
                      LinkedHashMap::new,
                      Collectors.toList()));
      for (List<Summary.Rule> alike : rulesBySettings.values()) {
        String rhs = formatList(new TableRules.Group(group.lhs(), alike).listRhs());
        yaml.append(
            formatRule(
                "lhs: " + formatList(group.lhs()) + ", rhs: " + rhs, alike.getFirst(), reader));
      }
    }
    return yaml.toString();
  }

  static String formatList(List<String> names) {
    return names.stream().map(Names::quote).collect(Collectors.joining(", ", "[", "]"));
  }

  private static String formatRule(String columns, Summary.Rule rule, ResultReader reader) {
    long count = rule.violationCount();
    return "  - {"
        + columns
        + (rule.skipsNulls() ? ", nulls: skip" : "")
        + ", violation_count: "
        + count
        + (count == 0 ? "" : ", max_violations: " + formatTolerance(rule, reader))
        + "}\n";
  }

  /**
   * Returns a percentage of the rule's rows, which still fits a table that has grown, or a count if
   * the result does not show how many rows the rule has.
   */
  private static String formatTolerance(Summary.Rule rule, ResultReader reader) {
    double toleratedCount = TableRules.computeTolerance(rule.violationCount());
    RuleRowCount rowCount =
        RuleRowCount.of(
            reader, rule.lhs(), rule.skipsNulls() || reader.getHeader().nullsDistinct());
    if (!rowCount.isPrecise()) {
      return Long.toString((long) Math.ceil(toleratedCount));
    }
    return BigDecimal.valueOf(Math.min(99, 100 * toleratedCount / rowCount.min()))
            .round(new MathContext(2, RoundingMode.CEILING))
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }
}
