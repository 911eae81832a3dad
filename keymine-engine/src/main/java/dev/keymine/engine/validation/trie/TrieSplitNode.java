package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/** Splits large groups along the prefix trie of the candidates. */
public record TrieSplitNode(CandidateTrie node, int depth) implements SplitNode {
  @Override
  public int getColumn() {
    return node.getColumn();
  }

  @Override
  public boolean refutesOwn(long[] agreeSet) {
    return node.refutesOwn(agreeSet);
  }

  @Override
  public List<SplitNode> listChildren(RowSource group, long[] commonSet) {
    List<SplitNode> children = new ArrayList<>();
    for (CandidateTrie child : node.getChildren()) {
      if (!new ColumnSet(commonSet).containsAll(child.getSubtreeRhs())) {
        children.add(new TrieSplitNode(child, depth + 1));
      }
    }
    return children;
  }

  @Override
  public void validateChunk(Workspace workspace, long[] records, Groups chunk) {
    // The trie reads each record many times, so they are made adjacent first.
    workspace.trieValidator.validateChunk(
        node, depth, workspace.gatherRecords(records, chunk.rows), chunk.rows.length);
  }
}
