package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.trie.SplitNode;
import dev.keymine.engine.validation.trie.TrieSplitNode;
import dev.keymine.engine.validation.trie.Workspace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits large groups by the route, and then by columns that many join keys share.
 *
 * @param keys keys that contain {@code column}, or null while the route group's size is unknown
 */
record JoinSplitNode(JoinPlan plan, int column, @Nullable List<JoinKey> keys) implements SplitNode {
  @Override
  public int getColumn() {
    return column;
  }

  @Override
  public boolean refutesOwn(long[] agreeSet) {
    return false;
  }

  @Override
  public List<SplitNode> listChildren(RowSource group, long[] commonSet) {
    for (int i = plan.route.length - 1; i >= 0; i--) {
      if ((commonSet[0] >>> plan.route[i] & 1) == 0) {
        return List.of(new JoinSplitNode(plan, plan.route[i], null));
      }
    }
    List<SplitNode> children = new ArrayList<>();
    List<JoinKey> remaining = new ArrayList<>();
    for (JoinKey key :
        keys != null ? keys : plan.getKeys(JoinPlan.getSizeClass(group.rowCount()), group)) {
      if ((key.columns & ~commonSet[0]) == 0) {
        children.addAll(new TrieSplitNode(key.getFallbackTrie(), 0).listChildren(group, commonSet));
      } else {
        remaining.add(key);
      }
    }
    while (!remaining.isEmpty()) {
      int shared = findSharedColumn(remaining, commonSet[0]);
      List<JoinKey> containing = new ArrayList<>();
      List<JoinKey> others = new ArrayList<>();
      for (JoinKey key : remaining) {
        ((key.columns >>> shared & 1) != 0 ? containing : others).add(key);
      }
      children.add(new JoinSplitNode(plan, shared, containing));
      remaining = others;
    }
    return children;
  }

  @Override
  public void validateChunk(Workspace workspace, long[] records, Groups chunk) {
    if (keys == null) {
      plan.getJoiner(workspace).joinRouteGroups(records, chunk);
    } else {
      plan.getJoiner(workspace).joinGroups(records, chunk, keys);
    }
  }

  /**
   * Returns the column outside {@code commonSet} that is in the most keys; of equals, the highest.
   */
  private static int findSharedColumn(List<JoinKey> keys, long commonSet) {
    int[] counts = new int[Long.SIZE];
    for (JoinKey key : keys) {
      for (long rest = key.columns & ~commonSet; rest != 0; rest &= rest - 1) {
        counts[Long.numberOfTrailingZeros(rest)]++;
      }
    }
    int best = 0;
    for (int column = 1; column < Long.SIZE; column++) {
      best = counts[column] >= counts[best] ? column : best;
    }
    return best;
  }
}
