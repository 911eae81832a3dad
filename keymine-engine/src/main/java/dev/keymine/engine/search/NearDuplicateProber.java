package dev.keymine.engine.search;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnWeights;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Looks for rows that agree on far more columns than chance explains, by checking nearly unique
 * blocks of columns as keys. One such pair refutes millions of candidates, and no sample contains
 * it.
 */
final class NearDuplicateProber {
  private static final int SEED_BLOCK_COUNT = Integer.getInteger("sbc", 2);

  /** A block may be this many bits short of unique, which gives a few hundred chance collisions. */
  private static final int SLACK_BITS = 8;

  private final Knowledge knowledge;
  private final NarrowValidator narrow;
  private final int targetWeight;
  private final SplittableRandom random = new SplittableRandom(1);

  NearDuplicateProber(ClusterSession session, Knowledge knowledge, NarrowValidator narrow) {
    this.knowledge = knowledge;
    this.narrow = narrow;
    targetWeight =
        2 * (2 * (Long.SIZE - Long.numberOfLeadingZeros(session.rowCount)) - 1 - SLACK_BITS);
  }

  /**
   * Probes disjoint blocks of the least selective columns, which are the least likely to be where
   * two near-duplicates differ. The weights may rest on dependencies that are not verified.
   */
  void probeDisjointBlocks(ColumnWeights weights) {
    List<NarrowValidator.Check> checks = new ArrayList<>();
    ColumnSet unused = knowledge.universe.without(ItemBlock.KEY_BIT);
    while (checks.size() < SEED_BLOCK_COUNT) {
      ColumnSet block = extend(knowledge.space.getEmptySet(), unused.toArray(), weights);
      if (block.isEmpty() || weights.weigh(block) < targetWeight) {
        break;
      }
      checks.add(createCheck(block));
      unused = unused.minus(block);
    }
    narrow.runChecks(checks);
  }

  /** Probes one of {@code candidates}, extended by columns that are not in its RHS. */
  void probeCandidate(ItemBlock candidates) {
    Item candidate = Item.read(candidates, random.nextInt(candidates.size()));
    ColumnSet others =
        knowledge.universe.without(ItemBlock.KEY_BIT).minus(knowledge.space.uniqueColumns());
    List<Integer> padding = new ArrayList<>();
    for (int bit : others.toArray()) {
      if (candidate.isKey()
          || knowledge.space.weights().closures().get(bit).intersect(candidate.rhs()).isEmpty()) {
        padding.add(bit);
      }
    }
    Collections.shuffle(padding, random);
    ColumnSet block =
        extend(
            candidate.lhs(),
            padding.stream().mapToInt(Integer::intValue).toArray(),
            knowledge.space.weights());
    narrow.runChecks(List.of(createCheck(block)));
  }

  private ColumnSet extend(ColumnSet start, int[] columns, ColumnWeights weights) {
    ColumnSet block = start;
    for (int i = 0; i < columns.length && weights.weigh(block) < targetWeight; i++) {
      block = block.with(columns[i]);
    }
    return block;
  }

  private NarrowValidator.Check createCheck(ColumnSet block) {
    return narrow.createCheck(
        new Item(block, knowledge.space.getEmptySet().with(ItemBlock.KEY_BIT)), false);
  }
}
