package dev.keymine.engine.search.state;

import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The left-hand sides for which the cover is complete, so that those it does not refute hold.
 *
 * @param level all left-hand sides of at most this size
 * @param pivots by size limit, further ones that contain one of these columns
 */
public record FinishedRegions(int level, List<Pivots> pivots) {
  public static final FinishedRegions LEVEL_ONE = new FinishedRegions(1, List.of());

  /** The left-hand sides of at most {@code level} columns with a member of {@code columns}. */
  public record Pivots(int level, ColumnSet columns) {}

  public FinishedRegions addLevel(int finishedLevel) {
    List<Pivots> deeper = new ArrayList<>(pivots);
    deeper.removeIf(finished -> finished.level <= finishedLevel);
    return new FinishedRegions(Math.max(level, finishedLevel), deeper);
  }

  public FinishedRegions addPivots(int pivotLevel, ColumnSet columns) {
    List<Pivots> extended = new ArrayList<>(pivots);
    extended.add(new Pivots(pivotLevel, columns));
    return new FinishedRegions(level, extended);
  }

  /**
   * Returns those of {@code columns} that an open LHS of up to {@code maxSize} columns can have.
   */
  ColumnSet selectOpenColumns(ColumnSet columns, int maxSize) {
    ColumnSet open = columns;
    for (Pivots finished : pivots) {
      open = finished.level >= maxSize ? open.minus(finished.columns) : open;
    }
    return open;
  }
}
