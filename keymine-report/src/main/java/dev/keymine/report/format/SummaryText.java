package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Lays out a {@link Summary} for a terminal. */
final class SummaryText {
  private static final int DEFAULT_EQUIVALENCE_COUNT = 10;

  /** The accidental groups that are shown beside real dependencies. */
  private static final int DEFAULT_ACCIDENTAL_GROUP_COUNT = 3;

  private final Summary summary;

  /** Whether lists are cut to one line each, and not wrapped. */
  private final boolean fitsScreen;

  private final StringBuilder text = new StringBuilder();
  private final ListLayout lists;

  private SummaryText(Summary summary, boolean fitsScreen) {
    this.summary = summary;
    this.fitsScreen = fitsScreen;
    lists = new ListLayout(text, fitsScreen);
  }

  static String format(ResultReader reader, FormatOptions options) {
    SummaryText layout = new SummaryText(Summary.create(reader, options.top()), options.top() == 0);
    layout.appendOverview();
    // Shows at a glance whether the header and the delimiter were read as expected.
    List<String> columns =
        Names.getNames(reader.getColumnNames(), reader.getHeader().selectedColumns());
    layout.lists.appendList("Columns: ", columns, ", ", 0);
    if (layout.summary.rowCount() > 1) {
      layout.text.append(RuleText.formatRules(new TableRules(reader), layout.fitsScreen));
    }
    layout.appendColumns();
    layout.appendMissingKey(columns, columns.size() < reader.getColumnNames().size());
    layout.appendKeys();
    layout.appendDependencies();
    layout.text.append(
        "\nMore: --top N. Every item: --format csv. Why one is missing: keymine explain.\n");
    return layout.text.toString();
  }

  private void appendOverview() {
    text.append(Phrases.formatCount(summary.rowCount(), "row", "rows"))
        .append(", ")
        .append(Phrases.formatCount(summary.columnCount(), "column", "columns"))
        .append(summary.nullsDistinct() ? ", NULLs distinct: " : ": ")
        .append(Phrases.formatCount(summary.keyCount(), "minimal key", "minimal keys"))
        .append(
            summary.keysOnly()
                ? " (dependencies were not searched)"
                : ", "
                    + Phrases.formatCount(
                        summary.dependencyCount(), "minimal dependency", "minimal dependencies"))
        .append('\n');
    if (!summary.complete()) {
      text.append("PARTIAL RESULT: ")
          .append(Phrases.describePartialResult(summary.checkedLevel()))
          .append('\n');
    }
  }

  private void appendMissingKey(List<String> profiledColumns, boolean omitsColumns) {
    if (!summary.keys().isEmpty()) {
      return;
    }
    text.append('\n').append(Phrases.describeMissingKey(summary.complete())).append('\n');
    if (summary.complete()) {
      StringJoiner command = new StringJoiner(" ", "To see two equal rows: keymine explain ", "\n");
      if (omitsColumns) {
        CommandArguments.addOption(
            command, "--lhs", CommandArguments.formatColumns(profiledColumns));
      } else {
        command.add("--duplicates");
      }
      CommandArguments.addOption(command, "--nulls", summary.nullsDistinct() ? "distinct" : null);
      text.append(command);
    }
  }

  private void appendKeys() {
    List<Summary.Key> keys =
        summary.keys().stream().filter(key -> key.accidental() || key.columns().isEmpty()).toList();
    if (keys.isEmpty()) {
      return;
    }
    text.append("\nKeys that chance explains, so more rows may break them")
        .append(summary.keys().size() < summary.keyCount() ? " (the smallest)\n" : "\n");
    for (Summary.Key key : keys) {
      text.append("  ")
          .append(
              key.columns().isEmpty()
                  ? "(no columns: the table has fewer than two rows)"
                  : Names.formatNames(key.columns()))
          .append(
              key.nullableColumns().isEmpty()
                  ? ""
                  : "  (NULLs in " + Names.formatNames(key.nullableColumns()) + ")")
          .append('\n');
    }
  }

  private void appendColumns() {
    if (!summary.constantColumns().isEmpty()) {
      text.append('\n');
      lists.appendList("Constant columns: ", summary.constantColumns(), ", ", 0);
    }
    List<List<String>> groups = summary.equivalentColumns();
    if (groups.isEmpty()) {
      return;
    }
    text.append(
        "\nEquivalent columns (each determines the others; the first stands for its group)\n");
    lists.appendItems(
        groups, DEFAULT_EQUIVALENCE_COUNT, group -> lists.appendList("  ", group, " = ", 0));
  }

  private void appendDependencies() {
    boolean hasRealGroup = summary.dependencies().stream().anyMatch(group -> !group.accidental());
    List<Summary.DependencyGroup> groups =
        summary.dependencies().stream()
            .filter(Summary.DependencyGroup::accidental)
            .limit(fitsScreen && hasRealGroup ? DEFAULT_ACCIDENTAL_GROUP_COUNT : Long.MAX_VALUE)
            .toList();
    if (groups.isEmpty()) {
      return;
    }
    text.append(
            "\nTop dependencies that chance explains, by redundancy (rows minus distinct LHS values")
        .append(
            groups.stream().allMatch(Summary.DependencyGroup::exact)
                ? ")\n"
                : "; ? if not counted)\n");
    int width =
        groups.stream().mapToInt(group -> formatRedundancy(group).length()).max().orElseThrow();

    for (Summary.DependencyGroup group : groups) {
      String redundancy = formatRedundancy(group);
      String start =
          " ".repeat(2 + width - redundancy.length())
              + redundancy
              + "  "
              + Names.formatNames(group.lhs())
              + " -> ";
      if (fitsScreen) {
        lists.appendList(start, group.rhs(), ", ", group.otherRhs().size());
      } else {
        lists.appendList(
            start,
            Stream.concat(group.rhs().stream(), group.otherRhs().stream()).toList(),
            ", ",
            0);
      }
    }
  }

  private static String formatRedundancy(Summary.DependencyGroup group) {
    return group.exact() ? Phrases.formatCount(group.redundancy()) : "?";
  }
}
