package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import java.util.List;
import java.util.stream.Collectors;

/** The YAML lines of a contract. Every name is quoted. */
public final class ContractLines {
  private ContractLines() {}

  /** Requires half of {@code rowCount}, so that a table that lost most rows does not pass. */
  public static String formatHeader(long rowCount, boolean nullsDistinct) {
    return "min_rows: "
        + Math.max(1, rowCount / 2)
        + "\n"
        + (nullsDistinct ? "nulls: distinct\n" : "");
  }

  /**
   * Returns an element of {@code keys} if {@code rhs} is empty, or else of {@code dependencies}.
   */
  public static String formatRule(List<String> lhs, List<String> rhs, long maxViolations) {
    return "  - {"
        + (rhs.isEmpty()
            ? "columns: " + formatList(lhs)
            : "lhs: " + formatList(lhs) + ", rhs: " + formatList(rhs))
        + (maxViolations == 0 ? "" : ", max_violations: " + maxViolations)
        + "}\n";
  }

  static String formatList(List<String> names) {
    return names.stream().map(Names::quote).collect(Collectors.joining(", ", "[", "]"));
  }
}
