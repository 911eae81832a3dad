package dev.keymine.engine.rule.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A left-hand side, and the right-hand sides whose violations are counted.
 *
 * @param lhs table indexes
 * @param rhs table indexes, or {@link #KEY}
 * @param jointRhs whether the columns of {@code rhs} are one right-hand side, as the fields of a
 *     struct are
 */
public record Candidate(int[] lhs, int[] rhs, boolean jointRhs) {
  /** The right-hand side of a key, on which no two rows agree. */
  public static final int KEY = -1;

  public Candidate(int[] lhs, int[] rhs) {
    this(lhs, rhs, false);
  }

  /** Returns a candidate for each right-hand side. */
  public List<Candidate> splitRhs() {
    return jointRhs
        ? List.of(this)
        : Arrays.stream(rhs).mapToObj(column -> new Candidate(lhs, new int[] {column})).toList();
  }

  /** Returns the columns of the RHS; a key has none. */
  public int[] listRhsColumns() {
    return Arrays.stream(rhs).filter(column -> column != KEY).toArray();
  }

  /** Returns the LHS, and then the columns of the RHS. */
  public int[] listColumns() {
    return IntStream.concat(Arrays.stream(lhs), Arrays.stream(listRhsColumns())).toArray();
  }

  public boolean includesKey() {
    return Arrays.stream(rhs).anyMatch(column -> column == KEY);
  }
}
