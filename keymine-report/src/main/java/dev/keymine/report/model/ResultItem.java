package dev.keymine.report.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One expanded key or dependency, by column name.
 *
 * @param kind {@code key} or {@code fd}
 * @param lhs in table order
 * @param rhs null for a key
 */
public record ResultItem(String kind, List<String> lhs, @Nullable String rhs) {
  /** The RHS column index that denotes a key. */
  public static final int NO_RHS = -1;

  /** Returns one line for people, such as {@code key (a, b)} or {@code (a, b) -> c}. */
  public String formatText() {
    String columns = "(" + Names.formatNames(lhs) + ")";
    return rhs == null ? "key " + columns : columns + " -> " + Names.formatName(rhs);
  }
}
