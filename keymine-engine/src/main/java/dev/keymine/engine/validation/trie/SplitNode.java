package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowSource;
import java.util.List;

/**
 * A node of the tree of columns by which {@link GroupSplitter} cuts rows into chunks. It stands for
 * candidates that only rows that agree on its path can refute.
 */
public interface SplitNode {
  /** Returns the last column of the path. It is not called for a root. */
  int getColumn();

  /** Returns whether {@code agreeSet} refutes the candidate whose LHS is the path. */
  boolean refutesOwn(long[] agreeSet);

  /**
   * Returns the nodes for the other candidates in a {@code group} whose rows agree on {@code
   * commonSet}, which contains the path.
   */
  List<SplitNode> listChildren(RowSource group, long[] commonSet);

  /** Validates {@code chunk}, which is one group that agrees on the path of the parent. */
  void validateChunk(Workspace workspace, long[] records, Groups chunk);
}
