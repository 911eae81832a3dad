package dev.keymine.storage.expression;

/**
 * Decides when a conflict between a column's bytes and a notation, such as that of dates, refuses
 * an ordering. Among many random ids, a few have any given notation by chance.
 */
final class ConflictTracker {
  private long notationSurplus;
  private boolean hasConflict;

  /** Returns whether there was a conflict, and at least half of the values have the notation. */
  boolean addValue(boolean hasNotation, boolean isConflict) {
    notationSurplus += hasNotation ? 1 : -1;
    hasConflict |= isConflict;
    return hasConflict && notationSurplus >= 0;
  }
}
