package dev.keymine.lattice;

import java.util.List;

/**
 * The real rules of a table. They imply all others that are real.
 *
 * @param rules best first
 * @param searchedLevel the largest LHS size that was searched for dependencies
 * @param truncated whether a limit on the work may have omitted rules
 * @param keysTruncated whether those may include a key of up to {@link #MAX_LEVEL} columns
 */
public record RealRules(
    List<RealRule> rules, int searchedLevel, boolean truncated, boolean keysTruncated) {
  /** The most LHS columns of a real dependency. */
  public static final int MAX_LEVEL = 3;

  /** A column that is constant in fewer rows may well be so by chance. */
  public static final int MIN_CONSTANT_ROW_COUNT = 100;

  /** Rules of which any kind may have been omitted if {@code truncated}. */
  public RealRules(List<RealRule> rules, int searchedLevel, boolean truncated) {
    this(rules, searchedLevel, truncated, truncated);
  }
}
