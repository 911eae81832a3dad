package dev.keymine.kernel.region;

import java.util.Arrays;

/**
 * One thread's pairs that no link of a {@link PlanTree} leads on from, listed by node. Reaching a
 * node's objects costs a dozen cache misses and a lock, so its pairs are handed over together.
 */
final class StoppedPairs {
  /** A small tree still grows with each check, so its pairs are handed over sooner. */
  private static final long PAIRS_PER_NODE = 8;

  private final RoundState round;
  private final PairChecker checker;

  /** Agree sets, each followed by its rows in {@link #partition}. */
  private final SetBuffer pairs;

  private final SetBuffer nodePairs;

  /** By pair, one more than the index of the previous pair of its node, or 0. */
  private int[] previousPairs = {};

  /** By node, one more than the index of its last pair, or 0. */
  private int[] lastPairs = {};

  /** The nodes that have pairs. */
  private int[] nodeIndexes = {};

  private int nodeCount;
  private PlanTree tree;
  private int partition;

  StoppedPairs(RoundState round, PairChecker checker) {
    this.round = round;
    this.checker = checker;
    tree = round.getTree();
    pairs = new SetBuffer(round.comparator.setWordCount + 1);
    nodePairs = new SetBuffer(pairs.words.length);
  }

  /**
   * Adds the pairs of {@code source} that the first {@code count} {@code cursors} name.
   *
   * @param cursors each with the complement of a node's index in {@code nodeTree}, and then the
   *     index of the pair
   */
  void addPairs(
      PlanTree nodeTree,
      int partitionIndex,
      RecordArray records,
      SetBuffer source,
      long[] cursors,
      int count) {
    if (!nodeTree.equals(tree) || partitionIndex != partition) {
      flushPairs();
      tree = nodeTree;
      partition = partitionIndex;
    }
    int nodeCapacity = tree.getNodeCapacity();
    reservePairs(count, nodeCapacity);

    int start = pairs.size;
    for (int w = 0; w < pairs.words.length; w++) {
      long[] words = source.words[w];
      long[] target = pairs.words[w];
      for (int i = 0; i < count; i++) {
        target[start + i] = words[(int) cursors[i]];
      }
    }
    long[] rows = pairs.words[pairs.words.length - 1];
    for (int i = 0; i < count; i++) {
      rows[start + i] = records.findPartitionRows(rows[start + i]);
      int nodeIndex = ~(int) (cursors[i] >> Integer.SIZE);
      int previous = lastPairs[nodeIndex];
      previousPairs[start + i] = previous;
      lastPairs[nodeIndex] = start + i + 1;
      nodeIndexes[nodeCount] = nodeIndex;
      nodeCount += (previous - 1) >>> 31;
    }
    pairs.size += count;

    if (pairs.size
        >= Math.min(round.budget.getMaxStoppedPairCount(), PAIRS_PER_NODE * nodeCapacity)) {
      flushPairs();
    }
  }

  /** Lets all pairs wait at their nodes, except those that a node's filter or a screen rejects. */
  void flushPairs() {
    for (int i = 0; i < nodeCount; i++) {
      PlanNode node = tree.getNode(nodeIndexes[i]);
      gatherPairs(nodeIndexes[i]);
      // A link does not test the path, which a pair with a distinct NULL may lack.
      nodePairs.size =
          round
              .kernels
              .getKernel()
              .copyMatching(nodePairs.words, 0, nodePairs.size, node.filter, nodePairs.words, 0);
      node.removeRejectedPairs(nodePairs);

      long[] rows = nodePairs.words[nodePairs.words.length - 1];
      for (int j = 0; j < nodePairs.size; j++) {
        rows[j] = round.locatePair(partition, rows[j]);
      }
      checker.addPairs(node, nodePairs);
    }
    pairs.size = 0;
    nodeCount = 0;
    checker.limitPendingPairs();
  }

  private void reservePairs(int count, int nodeCapacity) {
    pairs.reserveSets(count);
    int capacity = pairs.words[0].length;
    if (previousPairs.length < capacity) {
      previousPairs = Arrays.copyOf(previousPairs, capacity);
      nodeIndexes = Arrays.copyOf(nodeIndexes, capacity);
      nodePairs.size = 0;
      nodePairs.reserveSets(capacity);
    }
    if (lastPairs.length < nodeCapacity) {
      lastPairs = Arrays.copyOf(lastPairs, nodeCapacity);
    }
  }

  /** Moves the pairs of a node to {@link #nodePairs}. */
  private void gatherPairs(int nodeIndex) {
    int count = 0;
    for (int next = lastPairs[nodeIndex]; next > 0; next = previousPairs[next - 1], count++) {
      for (int w = 0; w < pairs.words.length; w++) {
        nodePairs.words[w][count] = pairs.words[w][next - 1];
      }
    }
    nodePairs.size = count;
    lastPairs[nodeIndex] = 0;
  }
}
