package dev.keymine.kernel.level;

/**
 * Groups of at least two rows. Group {@code i} is {@code rows[bounds[i], bounds[i + 1])}.
 * Immutable.
 */
record RowGroups(int[] rows, int[] bounds) {
  static RowGroups createSingle(int[] rows) {
    return new RowGroups(rows, new int[] {0, rows.length});
  }

  int getGroupCount() {
    return bounds.length - 1;
  }

  int getRowCount() {
    return bounds[bounds.length - 1];
  }

  /** Returns the groups at the first {@code count} of {@code indexes}, which ascend. */
  RowGroups selectGroups(int[] indexes, int count) {
    if (count == getGroupCount()) {
      return this;
    }
    int[] selectedBounds = new int[count + 1];
    for (int i = 0; i < count; i++) {
      selectedBounds[i + 1] = selectedBounds[i] + bounds[indexes[i] + 1] - bounds[indexes[i]];
    }
    int[] selected = new int[selectedBounds[count]];
    for (int i = 0; i < count; i++) {
      int start = selectedBounds[i];
      System.arraycopy(rows, bounds[indexes[i]], selected, start, selectedBounds[i + 1] - start);
    }
    return new RowGroups(selected, selectedBounds);
  }
}
