package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.trie.ValidationRound;
import dev.keymine.engine.validation.trie.Workspace;
import dev.keymine.lattice.CandidateTrie;

/**
 * Validates the groups of one chunk, on one thread at a time. Groups of similar size are joined
 * together on the keys of their node, and each key's large buckets are the groups of a child node.
 * Frequent values thus get longer keys than rare ones.
 */
final class ChunkValidator {
  /**
   * All pairs of a group up to this size are tested if its rows have more in common than its node
   * assumes. A larger one gets a node of its own.
   */
  private static final int MAX_UNPLANNED_GROUP_SIZE = 128;

  private final ValidationRound round;
  private final Workspace workspace;
  private final JoinPlan plan;
  private final PairFilter filter;
  private final HashJoiner joiner;
  private final long[] commonSet = new long[1];
  private long[] records = {};

  ChunkValidator(Workspace workspace, JoinPlan plan) {
    this.workspace = workspace;
    this.plan = plan;
    round = workspace.round;
    filter = new PairFilter(round, plan);
    joiner = new HashJoiner(plan, filter);
  }

  /** Validates the rows of {@code chunk} that agree on {@code columns} against {@code node}. */
  void validateChunk(JoinNode node, long[] source, Groups chunk, long columns) {
    records = workspace.gatherRecords(source, chunk.rows);
    filter.setRecords(records);
    Groups groups =
        workspace.refiner.refineByAll(
            records,
            Groups.createSingle(chunk.rows.length, round.comparator.getWordCount()),
            plan.view.comparator,
            ColumnView.listColumns(columns));
    validateGroups(node, groups, true);
    filter.flushPairs();
  }

  /** Only the {@code outermost} call may load its groups into the joiner. */
  private void validateGroups(JoinNode node, Groups groups, boolean outermost) {
    Groups[] batches = new Groups[JoinNode.getSizeClass(groups.getRowCount()) + 1];
    for (int group = 0; group < groups.count; group++) {
      int start = groups.getStart(group);
      int size = groups.getSize(group);
      if (size <= HashJoiner.MAX_SMALL_BUCKET_SIZE) {
        testAllPairs(groups, group);
        continue;
      }
      plan.view.comparator.computeCommonSet(records, groups.rows, start, start + size, commonSet);
      long common = commonSet[0];
      if (!node.canBeViolated(common)) {
        continue;
      }
      if (!node.isSurprising(common)) {
        int sizeClass = JoinNode.getSizeClass(size);
        if (batches[sizeClass] == null) {
          batches[sizeClass] = new Groups();
        }
        batches[sizeClass].addGroup(groups.rows, start, start + size);
      } else if (size <= MAX_UNPLANNED_GROUP_SIZE) {
        testAllPairs(groups, group);
      } else {
        Groups single = new Groups();
        single.addGroup(groups.rows, start, start + size);
        validateBatch(node.specialize(common), JoinNode.getSizeClass(size), single, outermost);
      }
    }
    for (int sizeClass = 0; sizeClass < batches.length; sizeClass++) {
      if (batches[sizeClass] != null) {
        validateBatch(node, sizeClass, batches[sizeClass], outermost);
      }
    }
  }

  private void validateBatch(JoinNode node, int sizeClass, Groups batch, boolean outermost) {
    JoinKeys keys =
        node.getKeys(sizeClass, new RowSource(records, batch.getRowCount(), i -> batch.rows[i]));
    if (keys.testsAllPairs()) {
      for (int group = 0; group < batch.count; group++) {
        testAllPairs(batch, group);
      }
      return;
    }

    CandidateTrie ownTrie = node.getOwnTrie();
    if (ownTrie != null) {
      workspace.trieValidator.validateNode(ownTrie, 0, records, batch);
    }
    boolean loaded = outermost && keys.getCount() > 2;
    if (loaded) {
      joiner.loadGroups(records, batch);
    }
    for (int i = 0; i < keys.getCount() && !round.abandonIfBudgetSpent(workspace.partition); i++) {
      Groups buckets = joiner.joinGroups(records, batch, loaded, keys.getKey(i));
      if (buckets.count > 0) {
        validateGroups(keys.getChild(i), buckets, false);
      }
    }
  }

  private void testAllPairs(Groups groups, int group) {
    int start = groups.getStart(group);
    if (!round.abandonIfBudgetSpent(workspace.partition)) {
      for (int row = start + 1; row < groups.ends[group]; row++) {
        filter.addPartners(groups.rows, start, row);
      }
    }
  }
}
