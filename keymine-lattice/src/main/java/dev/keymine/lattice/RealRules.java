package dev.keymine.lattice;

import java.util.List;

/**
 * The real rules of a table. They imply all others that are real.
 *
 * @param rules best first
 * @param searchedLevel the largest LHS size that was searched for dependencies
 * @param truncated whether a limit on the work may have omitted rules
 */
public record RealRules(List<RealRule> rules, int searchedLevel, boolean truncated) {
  /** The most LHS columns of a real dependency. */
  public static final int MAX_LEVEL = 3;

  /** A column that is constant in fewer rows may well be so by chance. */
  public static final int MIN_CONSTANT_ROW_COUNT = 100;
}
