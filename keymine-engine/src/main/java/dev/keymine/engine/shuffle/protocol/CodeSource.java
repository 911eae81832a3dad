package dev.keymine.engine.shuffle.protocol;

/** The codes of some rows, a column at a time. */
public interface CodeSource {
  int getRowCount();

  /**
   * Returns an array that starts with the codes of a table column. The next call may overwrite it.
   */
  long[] readColumn(int columnIndex);
}
