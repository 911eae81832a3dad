package dev.keymine.engine.validation.protocol;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A left-hand side, and the right-hand sides whose violations are counted.
 *
 * @param lhs table indexes
 * @param rhs table indexes, or {@link #KEY}
 */
public record Candidate(int[] lhs, int[] rhs) {
  /** The right-hand side of a key, on which no two rows agree. */
  public static final int KEY = -1;

  /** Returns the LHS, and then the columns of the RHS. */
  public int[] listColumns() {
    return IntStream.concat(Arrays.stream(lhs), Arrays.stream(rhs).filter(column -> column != KEY))
        .toArray();
  }

  public boolean includesKey() {
    return Arrays.stream(rhs).anyMatch(column -> column == KEY);
  }
}
