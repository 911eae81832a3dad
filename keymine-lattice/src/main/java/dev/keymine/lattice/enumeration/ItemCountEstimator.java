package dev.keymine.lattice.enumeration;

import dev.keymine.common.Futures;
import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how many left-hand sides a cover's result has, by stochastic enumeration: it expands
 * the trees of minimal hitting sets level by level, and keeps a uniform sample of each level. The
 * estimate is unbiased. It takes one scan of the cover for each level, and needs no index.
 */
public final class ItemCountEstimator {
  private static final int SAMPLED_NODE_COUNT = 128;
  private static final int UNPACKED_SET_COUNT = 1 << 16;

  private final NegativeCover cover;
  private final Region region;

  /** {@code region} must have no required columns. */
  public ItemCountEstimator(NegativeCover cover, Region region) {
    this.cover = cover;
    this.region = region;
  }

  /** Returns an estimate that is independent of earlier ones. */
  public double estimateCount(RandomGenerator random) {
    List<Node> nodes = new ArrayList<>();
    for (int rhs : cover.getRhs().toArray()) {
      nodes.add(new Node(rhs, region.required(), region.allowed().without(rhs)));
    }
    double count = 0;
    // Each node stands for `weight` nodes of its level.
    for (double weight = 1; !nodes.isEmpty(); ) {
      scanCover(nodes);
      List<Node> children = new ArrayList<>();
      for (Node node : nodes) {
        if (node.edge == null) {
          count += weight / node.countMinimalRhs();
        } else if (node.lhs.size() < region.maxSize()) {
          node.addChildren(node.edge, children);
        }
      }
      Collections.shuffle(children, random);
      nodes = children.subList(0, Math.min(children.size(), SAMPLED_NODE_COUNT));
      weight *= children.size() / Math.max(1.0, nodes.size());
    }
    return count;
  }

  private void scanCover(List<Node> nodes) {
    NegativeCover.Contents contents = cover.getContents();
    scanSets(contents.list().getWords(), contents.list().size(), nodes);
    for (PackedSets part : contents.getPackedSets().splitBlocks(UNPACKED_SET_COUNT)) {
      long[][] sets = part.unpackSets(new SequentialCompute());
      scanSets(sets, sets[0].length, nodes);
    }
  }

  private void scanSets(long[][] sets, int setCount, List<Node> nodes) {
    for (Node node : nodes) {
      Futures.throwIfInterrupted();
      for (int i = 0; i < setCount; i++) {
        if (SetList.countMissing(sets, i, node.lhs.words()) <= 1) {
          node.addSet(ColumnSet.read(sets, i));
        }
      }
    }
  }

  /** An LHS each of whose columns is needed for {@code rhs}, and what a scan has found for it. */
  private final class Node {
    final int rhs;
    final ColumnSet lhs;

    /** The columns that the subtree may add. */
    final ColumnSet allowed;

    /** The fewest allowed columns that a refuting set lacks, or null if no set refutes the node. */
    @Nullable ColumnSet edge;

    private final int[] members;

    /** By member, and last for none: the right-hand sides that the LHS without it determines. */
    private final ColumnSet[] determined;

    /** By member: the columns whose addition leaves that member needed. */
    private final ColumnSet[] compatible;

    Node(int rhs, ColumnSet lhs, ColumnSet allowed) {
      this.rhs = rhs;
      this.lhs = lhs;
      this.allowed = allowed;
      members = lhs.toArray();
      determined = new ColumnSet[members.length + 1];
      compatible = new ColumnSet[members.length];
      Arrays.fill(determined, cover.getRhs());
      Arrays.fill(compatible, region.required());
    }

    /** {@code set} lacks at most one member. */
    void addSet(ColumnSet set) {
      int missing = set.containsAll(lhs) ? -1 : lhs.minus(set).findHighestBit();
      int index = missing < 0 ? members.length : Arrays.binarySearch(members, missing);
      determined[index] = determined[index].intersect(set);
      if (set.contains(rhs)) {
        return;
      }
      if (missing >= 0) {
        compatible[index] = compatible[index].union(set);
      } else if (edge == null || allowed.minus(set).size() < edge.size()) {
        edge = allowed.minus(set);
      }
    }

    /** Returns the number of trees in which this unrefuted LHS is a leaf. */
    int countMinimalRhs() {
      ColumnSet minimal = determined[members.length].minus(lhs);
      for (int i = 0; i < members.length; i++) {
        minimal = minimal.minus(determined[i]);
      }
      return minimal.size();
    }

    void addChildren(ColumnSet columns, List<Node> children) {
      ColumnSet childAllowed = allowed.minus(columns);
      for (int column : columns.toArray()) {
        if (Arrays.stream(compatible).allMatch(others -> others.contains(column))) {
          children.add(new Node(rhs, lhs.with(column), childAllowed));
          childAllowed = childAllowed.with(column);
        }
      }
    }
  }
}
