package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;

/** Random access to the merged items of a result, a bounded block at a time. Thread-safe. */
public interface BlockSource extends AutoCloseable {
  int getBlockCount();

  /** Returns an upper bound of the number of merged items. */
  long getItemCount();

  /** Returns a block that the caller owns, with the word count that the classes need. */
  ItemBlock readBlock(int blockIndex);

  @Override
  default void close() {}
}
