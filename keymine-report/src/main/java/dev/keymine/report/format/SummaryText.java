package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.DependencyRanker;
import dev.keymine.report.rank.Summary;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lays out a {@link Summary} for a terminal. */
final class SummaryText {
  private static final int LINE_WIDTH = 100;
  private static final int DEFAULT_EQUIVALENCE_COUNT = 10;
  private static final int DEFAULT_NEAR_KEY_COUNT = 3;
  private static final int DEFAULT_BROKEN_DEPENDENCY_COUNT = 5;
  private static final String ACCIDENTAL_HEADING =
      "Explained by chance, so more rows may break them\n";

  private final Summary summary;

  /** Whether lists are cut to one line each, and not wrapped. */
  private final boolean fitsScreen;

  private final StringBuilder text = new StringBuilder();

  private SummaryText(Summary summary, boolean fitsScreen) {
    this.summary = summary;
    this.fitsScreen = fitsScreen;
  }

  static String format(ResultReader reader, FormatOptions options) {
    SummaryText layout = new SummaryText(Summary.create(reader, options.top()), options.top() == 0);
    layout.appendOverview();
    // Shows at a glance whether the header and the delimiter were read as expected.
    layout.appendList(
        "Columns: ",
        Names.getNames(reader.getColumnNames(), reader.getHeader().selectedColumns()),
        ", ",
        0);
    layout.appendKeys();
    layout.appendColumns();
    layout.appendDependencies();
    layout.appendNearMisses();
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

  private void appendKeys() {
    if (summary.keys().isEmpty()) {
      text.append('\n').append(Phrases.describeMissingKey(summary.complete())).append('\n');
      text.append(
          summary.complete() ? "To see two equal rows: keymine explain --duplicates\n" : "");
      return;
    }
    text.append("\nKeys (")
        .append(
            summary.keys().size() < summary.keyCount() ? "top " + summary.keys().size() + ", " : "")
        .append("by evidence, size and NULLs)\n");
    boolean accidentalReached = false;
    for (Summary.Key key : summary.keys()) {
      if (!accidentalReached && key.accidental()) {
        accidentalReached = true;
        text.append(ACCIDENTAL_HEADING);
      }
      text.append("  ")
          .append(
              key.columns().isEmpty()
                  ? "(no columns: the table has fewer than two rows)"
                  : Names.formatNames(key.columns()))
          .append(
              key.nullableColumns().isEmpty()
                  ? ""
                  : "  (NULLs in " + Names.formatNames(key.nullableColumns()) + ")")
          .append(
              key.expectedViolations() == null
                  ? ""
                  : "  (chance predicts "
                      + formatPrediction(key.expectedViolations())
                      + " collisions)")
          .append('\n');
    }
  }

  private void appendColumns() {
    if (!summary.constantColumns().isEmpty()) {
      text.append('\n');
      appendList("Constant columns: ", summary.constantColumns(), ", ", 0);
    }
    List<List<String>> groups = summary.equivalentColumns();
    if (groups.isEmpty()) {
      return;
    }
    text.append(
        "\nEquivalent columns (each determines the others; the first stands for its group)\n");
    appendItems(groups, DEFAULT_EQUIVALENCE_COUNT, group -> appendList("  ", group, " = ", 0));
  }

  /** Appends up to {@code screenCount} items if lists are cut, and then the number omitted. */
  private <T> void appendItems(List<T> items, int screenCount, Consumer<T> appendItem) {
    int shownCount = fitsScreen ? Math.min(items.size(), screenCount) : items.size();
    items.subList(0, shownCount).forEach(appendItem);
    if (shownCount < items.size()) {
      text.append(' ').append(formatOmittedCount(items.size() - shownCount)).append('\n');
    }
  }

  private void appendDependencies() {
    List<Summary.DependencyGroup> groups = summary.dependencies();
    if (groups.isEmpty()) {
      return;
    }
    text.append("\nTop dependencies, by redundancy (rows minus distinct LHS values")
        .append(
            groups.stream().allMatch(Summary.DependencyGroup::exact)
                ? ")\n"
                : "; ? if not counted)\n");
    int width =
        groups.stream().mapToInt(group -> formatRedundancy(group).length()).max().orElseThrow();
    String heading = "";
    for (Summary.DependencyGroup group : groups) {
      String groupHeading =
          group.accidental()
              ? ACCIDENTAL_HEADING
              : group.lhs().size() > DependencyRanker.MAX_SMALL_LEVEL
                  ? "With a larger LHS, which is more often accidental\n"
                  : "";
      text.append(groupHeading.equals(heading) ? "" : groupHeading);
      heading = groupHeading;
      String redundancy = formatRedundancy(group);
      String start =
          " ".repeat(2 + width - redundancy.length())
              + redundancy
              + "  "
              + Names.formatNames(group.lhs())
              + " -> ";
      if (fitsScreen) {
        appendList(start, group.rhs(), ", ", group.otherRhs().size());
      } else {
        appendList(
            start,
            Stream.concat(group.rhs().stream(), group.otherRhs().stream()).toList(),
            ", ",
            0);
      }
    }
  }

  private void appendNearMisses() {
    List<Summary.NearlyUniqueColumn> columns = summary.nearlyUniqueColumns();
    if (columns.isEmpty() && summary.brokenDependencies().isEmpty()) {
      return;
    }
    text.append(
        "\nBroken by a few rows (a selection; all: --max-error; their rows: keymine violations)\n");
    appendItems(
        columns,
        DEFAULT_NEAR_KEY_COUNT,
        column ->
            text.append(
                "  %s is unique but for %s\n"
                    .formatted(
                        Names.formatName(column.column()),
                        Phrases.formatCount(column.duplicateRowCount(), "row", "rows"))));
    appendItems(
        summary.brokenDependencies(),
        DEFAULT_BROKEN_DEPENDENCY_COUNT,
        item ->
            text.append(
                "  %s holds but for %s\n"
                    .formatted(
                        new ResultItem(item.kind(), item.lhs(), item.rhs()).formatText(),
                        Phrases.formatCount(item.removalRowCount(), "row", "rows"))));
  }

  /** Rounds to two digits, since the prediction is no more precise. */
  private static String formatPrediction(long count) {
    return Phrases.formatCount(BigDecimal.valueOf(count).round(new MathContext(2)).longValue());
  }

  private static String formatRedundancy(Summary.DependencyGroup group) {
    return group.exact() ? Phrases.formatCount(group.redundancy()) : "?";
  }

  /**
   * Appends {@code start} and the names, then the number of names omitted here or by the caller.
   */
  private void appendList(String start, List<String> names, String separator, int omittedCount) {
    int lineStart = text.length();
    text.append(start).append(Names.formatName(names.getFirst()));
    int shownCount = 1;
    for (; shownCount < names.size(); shownCount++) {
      String name = Names.formatName(names.get(shownCount));
      int remainingCount = names.size() - shownCount - 1 + omittedCount;
      int suffixLength =
          fitsScreen ? formatOmittedCount(remainingCount).length() : separator.length();
      if (text.length() - lineStart + separator.length() + name.length() + suffixLength
          <= LINE_WIDTH) {
        text.append(separator);
      } else if (fitsScreen) {
        break;
      } else {
        text.append(separator.stripTrailing()).append('\n');
        lineStart = text.length();
        text.repeat(' ', Math.min(start.length(), LINE_WIDTH / 3));
      }
      text.append(name);
    }
    text.append(formatOmittedCount(names.size() - shownCount + omittedCount)).append('\n');
  }

  private static String formatOmittedCount(int count) {
    return count == 0 ? "" : " (+" + count + " more)";
  }
}
