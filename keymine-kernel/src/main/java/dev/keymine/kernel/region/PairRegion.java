package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/**
 * A region of the lattice, and the pairs of rows that are searched for it: those that agree on
 * {@code path} and on no member of {@code excluded}. Its left-hand sides are the path with at most
 * {@code extensionLimit} members of {@code allowed}. It is <em>finished</em> when the cover refutes
 * every dependency of a member of {@code rhs} on such an LHS that one of those pairs violates.
 *
 * @param excluded columns whose pairs belong to other regions
 */
public record PairRegion(
    ColumnSet path, ColumnSet allowed, ColumnSet excluded, ColumnSet rhs, int extensionLimit) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /** Returns the region of all subsets of {@code allowed} with at most {@code maxSize} members. */
  public static PairRegion createRoot(ColumnSet allowed, ColumnSet rhs, int maxSize) {
    ColumnSet empty = allowed.retainBelow(0);
    return new PairRegion(empty, allowed, empty, rhs, maxSize);
  }

  public boolean isLimited() {
    return extensionLimit != UNLIMITED;
  }

  /**
   * Returns the subregion with one more path column; {@code closure} is what that column
   * determines.
   */
  public PairRegion requireColumn(ColumnSet closure, ColumnSet openRhs) {
    return new PairRegion(
        path.union(closure),
        allowed.minus(closure),
        excluded,
        openRhs.minus(closure),
        isLimited() ? extensionLimit - 1 : UNLIMITED);
  }

  /**
   * Returns the subregion without {@code column}. Under a limit, a pair that agrees on the column
   * still matters here, because this subregion admits one more of the other columns.
   */
  public PairRegion removeColumn(int column) {
    return removeColumns(allowed.retainBelow(0).with(column));
  }

  /** See {@link #removeColumn}. */
  public PairRegion removeColumns(ColumnSet columns) {
    return new PairRegion(
        path,
        allowed.minus(columns),
        isLimited() ? excluded : excluded.union(columns),
        rhs,
        extensionLimit);
  }

  /**
   * Returns those of {@code columns} on which every pair of this region differs, since they are
   * excluded or determine an excluded column.
   */
  public ColumnSet findDifferingColumns(ColumnSet columns, List<ColumnSet> closures) {
    return columns
        .retainBelow(0)
        .with(
            Arrays.stream(columns.minus(path).toArray())
                .filter(column -> !closures.get(column).intersect(excluded).isEmpty())
                .toArray());
  }

  public PairRegion removeRhs(ColumnSet decidedRhs) {
    return new PairRegion(path, allowed, excluded, rhs.minus(decidedRhs), extensionLimit);
  }
}
