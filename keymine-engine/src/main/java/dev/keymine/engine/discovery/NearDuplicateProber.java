package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Looks for rows that agree on far more columns than chance explains, by checking blocks of columns
 * as keys that chance alone would make unique. One such pair refutes millions of candidates, and no
 * sample contains it.
 */
final class NearDuplicateProber {
  private static final int MAX_SEED_BLOCK_COUNT = 8;

  /** With this many bits more than there are pairs of rows, a block rarely collides by chance. */
  private static final int MARGIN_BITS = 2;

  /**
   * Before any evidence, how often near-duplicates differ in a column, and the weight of that
   * guess.
   */
  private static final double PRIOR_ATTRIBUTE_DIFFERENCE_RATE = 0.05;

  private static final double PRIOR_DIFFERENCE_RATE = 0.3;
  private static final double PRIOR_PAIR_COUNT = 8;

  private final SearchState state;
  private final SearchSpace space;
  private final FingerprintValidator narrow;
  private final ColumnSet columns;
  private final double targetBits;
  private final SplittableRandom random = new SplittableRandom(1);

  /** By bit, the column and the non-unique columns that determine it. */
  private final List<ColumnSet> determinants = new ArrayList<>();

  private int blockCount;

  NearDuplicateProber(ClusterSession session, SearchState state, FingerprintValidator narrow) {
    this.state = state;
    this.narrow = narrow;
    space = state.space;
    columns = state.universe.without(ItemBlock.KEY_BIT).minus(space.uniqueColumns());
    targetBits = 2 * Math.log((double) session.rowCount) / Math.log(2) - 1 + MARGIN_BITS;
    determinants.addAll(Collections.nCopies(space.getBitCount(), space.getEmptySet()));
    for (int bit : columns.toArray()) {
      for (int determined : space.weights().closures().get(bit).toArray()) {
        determinants.set(determined, determinants.get(determined).with(bit));
      }
    }
  }

  /** Probes a block of unprobed columns. The probes end when one finds no new near-duplicates. */
  void probeDisjointBlock() {
    ColumnSet unused = columns.intersect(state.unprobedColumns);
    Set<ColumnSet> known = findNearDuplicates();
    ColumnSet block = extendBlock(space.getEmptySet(), unused, known);
    if (countBits(block) >= targetBits) {
      probeBlock(block);
    }
    boolean continues = known.addAll(findNearDuplicates()) && ++blockCount < MAX_SEED_BLOCK_COUNT;
    state.unprobedColumns = continues ? unused.minus(block) : space.getEmptySet();
  }

  /** Returns whether the table is known to have near-duplicates, so that it may have more. */
  boolean hasNearDuplicates() {
    return !findNearDuplicates().isEmpty();
  }

  /** Probes one of {@code candidates}, extended by columns that do not determine its RHS. */
  void probeCandidate(ItemBlock candidates) {
    Item candidate = Item.read(candidates, random.nextInt(candidates.size()));
    ColumnSet padding = columns;
    for (int bit : candidate.isKey() ? new int[0] : candidate.rhs().toArray()) {
      padding = padding.minus(determinants.get(bit));
    }
    probeBlock(extendBlock(candidate.lhs(), padding, findNearDuplicates()));
  }

  private void probeBlock(ColumnSet block) {
    narrow.runChecks(
        List.of(
            narrow.createCheck(
                new Item(block, space.getEmptySet().with(ItemBlock.KEY_BIT)), false)));
  }

  /**
   * Adds the columns that give the most selectivity for their risk of differing in a
   * near-duplicate.
   */
  private ColumnSet extendBlock(ColumnSet start, ColumnSet padding, Set<ColumnSet> nearDuplicates) {
    double[] scores = new double[space.getBitCount()];
    List<Integer> order = new ArrayList<>();
    for (int bit : padding.toArray()) {
      // An attribute, which is determined and determines nothing, is rarely part of a key.
      boolean attribute =
          determinants.get(bit).size() > 1 && space.weights().closures().get(bit).size() == 1;
      double differenceCount =
          PRIOR_PAIR_COUNT * (attribute ? PRIOR_ATTRIBUTE_DIFFERENCE_RATE : PRIOR_DIFFERENCE_RATE);
      for (ColumnSet agreeSet : nearDuplicates) {
        differenceCount += agreeSet.contains(bit) ? 0 : 1;
      }
      scores[bit] = space.selectivityBits()[bit] / (differenceCount + 0.02 * nearDuplicates.size());
      order.add(bit);
    }
    order.sort((a, b) -> Double.compare(scores[b], scores[a]));
    ColumnSet block = start;
    for (int bit : order) {
      double bits = countBits(block);
      if (bits < targetBits && countBits(block.with(bit)) >= bits + space.selectivityBits()[bit]) {
        block = block.with(bit);
      }
    }
    return block;
  }

  /** Returns the selectivity of a set. Of columns with a common determinant, only one counts. */
  private double countBits(ColumnSet set) {
    int[] members = set.toArray();
    ColumnSet counted = space.getEmptySet();
    double bits = 0;
    for (int i = members.length - 1; i >= 0; i--) {
      if (counted.intersect(determinants.get(members[i])).isEmpty()) {
        counted = counted.union(determinants.get(members[i]));
        bits += Math.floor(space.selectivityBits()[members[i]] * 16 + 1) / 16;
      }
    }
    return bits;
  }

  private Set<ColumnSet> findNearDuplicates() {
    Set<ColumnSet> nearDuplicates = new HashSet<>();
    SetList sets = state.cover.getSets();
    for (int i = 0; i < sets.size(); i++) {
      ColumnSet agreeSet = ColumnSet.read(sets.getWords(), i);
      if (2 * agreeSet.size() > columns.size() && countBits(agreeSet) > 1.5 * targetBits) {
        nearDuplicates.add(agreeSet);
      }
    }
    return nearDuplicates;
  }
}
