package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.trie.SplitNode;
import dev.keymine.engine.validation.trie.TrieSplitNode;
import dev.keymine.engine.validation.trie.Workspace;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits large groups by the route, and then by columns that many join keys share.
 *
 * @param columns the part of the node's path by which the rows still have to be split
 */
record JoinSplitNode(JoinNode node, long columns) implements SplitNode {
  @Override
  public int getColumn() {
    return node.plan.view.getSearchBit(Long.SIZE - 1 - Long.numberOfLeadingZeros(columns));
  }

  @Override
  public boolean refutesOwn(long[] agreeSet) {
    return false;
  }

  @Override
  public List<SplitNode> listChildren(RowSource group, long[] commonSet) {
    long common = node.plan.view.project(new ColumnSet(commonSet));
    if (!node.canBeViolated(common)) {
      return List.of();
    }
    if ((columns & ~common) != 0) {
      return List.of(new JoinSplitNode(node, columns & ~common));
    }

    JoinNode specialized = node.specialize(common);
    List<SplitNode> children = new ArrayList<>(specialized.getSplits(group));
    CandidateTrie ownTrie = specialized.getOwnTrie();
    if (ownTrie != null) {
      children.addAll(new TrieSplitNode(ownTrie, 0).listChildren(group, commonSet));
    }
    return children;
  }

  @Override
  public void validateChunk(Workspace workspace, long[] records, Groups chunk) {
    node.plan.getValidator(workspace).validateChunk(node, records, chunk, columns);
  }
}
