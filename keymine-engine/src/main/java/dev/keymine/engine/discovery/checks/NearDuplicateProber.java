package dev.keymine.engine.discovery.checks;

import dev.keymine.engine.discovery.knowledge.SearchSpace;
import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Looks for rows that agree on far more columns than chance explains. One such pair refutes
 * millions of candidates, and no sample contains it. A <em>probe</em> checks as a key a block of
 * columns that chance alone would make unique, and so finds every pair that agrees on the block.
 *
 * <p>A pair that is still missing differs somewhere in each earlier block. A new block therefore
 * takes the columns with the most selectivity for their <em>risk</em> of differing in such a pair.
 */
final class NearDuplicateProber {
  /** A block may have this many bits less than there are pairs, so about 16 collide by chance. */
  private static final int TOLERATED_COLLISION_BITS = 4;

  /**
   * The tolerance if the columns are too few for a better block. A check can list 2^14 conflicts.
   */
  private static final int MAX_TOLERATED_COLLISION_BITS = 11;

  /**
   * Added to a block that shares two columns with one that overflowed, since they may correlate.
   */
  private static final int OVERFLOW_MARGIN_BITS = 10;

  private static final int MAX_OVERFLOW_COUNT = 3;

  /** One probe sorts while the other waits for the network. */
  private static final int BLOCKS_PER_ROUND = 2;

  private static final int DRAWS_PER_BLOCK = 4;

  private static final int MAX_ROUND_COUNT = 16;

  /** Blocks follow no candidate while a round multiplies the near-duplicates by this. */
  private static final double MIN_DISJOINT_GROWTH = 1.15;

  /** With this many near-duplicates, more are likely even after a round that finds none. */
  private static final int MANY_NEAR_DUPLICATES = 16;

  /** Before any evidence, how often near-duplicates differ in a column, and that guess's weight. */
  private static final double PRIOR_DIFFERENCE_RATE = 0.05;

  private static final double PRIOR_IDENTIFIER_DIFFERENCE_RATE = 0.5;
  private static final double PRIOR_PAIR_COUNT = 16;

  private final ClusterSession session;
  private final SearchState state;
  private final SearchSpace space;
  private final FingerprintValidator validator;
  private final ColumnSet columns;
  private final BlockSelectivity selectivity;
  private final Random random = new Random(1);

  /** By bit, the column and the non-unique columns that determine it. */
  private final List<ColumnSet> determinants = new ArrayList<>();

  private final Set<ColumnSet> nearDuplicates = new HashSet<>();
  private final List<ColumnSet> overflowedBlocks = new ArrayList<>();
  private int toleratedBits = TOLERATED_COLLISION_BITS;
  private int roundCount;
  private int overflowCount;
  private int unproductiveRoundCount;

  NearDuplicateProber(ClusterSession session, SearchState state, FingerprintValidator validator) {
    this.session = session;
    this.state = state;
    this.validator = validator;
    space = state.space;
    columns = state.universe.without(ItemBlock.KEY_BIT).minus(space.uniqueColumns());
    selectivity = new BlockSelectivity(state, validator.getEvidence(), session.rowCount);
    determinants.addAll(Collections.nCopies(space.getBitCount(), space.getEmptySet()));
    for (int bit : columns.toArray()) {

      for (int determined : space.closures().get(bit).toArray()) {
        determinants.set(determined, determinants.get(determined).with(bit));
      }
    }
    collectNearDuplicates();
  }

  /** Probes blocks that overlap little, for as long as that finds many new pairs. */
  void probeDisjointBlocks() {
    // A restored checkpoint has these probes behind it.
    boolean continues = listProbedBlocks().size() < BLOCKS_PER_ROUND;
    while (continues) {
      int knownCount = nearDuplicates.size();
      int previousOverflowCount = overflowCount;
      continues =
          runRound(List.of())
              && overflowCount < MAX_OVERFLOW_COUNT
              && (overflowCount > previousOverflowCount
                  || nearDuplicates.size() > MIN_DISJOINT_GROWTH * knownCount);
    }
  }

  /** Returns whether the table has near-duplicates, and recent probes have found new ones. */
  boolean isProductive() {
    return !nearDuplicates.isEmpty()
        && unproductiveRoundCount < (nearDuplicates.size() < MANY_NEAR_DUPLICATES ? 1 : 4)
        && overflowCount < MAX_OVERFLOW_COUNT
        && roundCount < MAX_ROUND_COUNT;
  }

  /** Returns the columns that are nearly unique. */
  ColumnSet listIdentifiers() {
    ColumnSet identifiers = space.getEmptySet();
    for (int bit : columns.toArray()) {
      identifiers = selectivity.isIdentifier(bit) ? identifiers.with(bit) : identifiers;
    }
    return identifiers;
  }

  /**
   * Looks for the pairs that refute {@code candidates}, most of which are probably false. Returns
   * false if that is not worth a probe.
   */
  boolean probeCandidates(List<Item> candidates) {
    return isProductive() && runRound(candidates);
  }

  /** Returns false if the columns are not selective enough for a block. */
  private boolean runRound(List<Item> candidates) {
    List<ColumnSet> probedBlocks = listProbedBlocks();
    List<Check> checks = new ArrayList<>();
    // The RHS of a drawn candidate may exclude too many columns, so each block gets several draws.
    int drawCount = BLOCKS_PER_ROUND * (candidates.isEmpty() ? 1 : DRAWS_PER_BLOCK);
    for (int i = 0; i < drawCount && checks.size() < BLOCKS_PER_ROUND; i++) {
      ColumnSet block = chooseBlock(probedBlocks, candidates);
      if (isSelective(block) && !probedBlocks.contains(block)) {
        probedBlocks.add(block);
        checks.add(validator.createCheck(new Item(block, state.getKeySet()), false));
      }
    }
    if (checks.isEmpty() && toleratedBits < MAX_TOLERATED_COLLISION_BITS) {
      toleratedBits = MAX_TOLERATED_COLLISION_BITS;
      return runRound(candidates);
    }
    if (checks.isEmpty() || roundCount++ == MAX_ROUND_COUNT) {
      roundCount = MAX_ROUND_COUNT;
      return false;
    }
    int knownCount = nearDuplicates.size();
    session.statistics.addCount("probes", checks.size());
    var _ = validator.runChecks(checks);
    probedBlocks.removeAll(listProbedBlocks());
    overflowedBlocks.addAll(probedBlocks);
    overflowCount += probedBlocks.isEmpty() ? 0 : 1;
    collectNearDuplicates();
    unproductiveRoundCount = nearDuplicates.size() > knownCount ? 0 : unproductiveRoundCount + 1;
    // Shorter blocks avoid more pairs, and leave more choice among the columns.
    toleratedBits =
        unproductiveRoundCount > 0 && !candidates.isEmpty()
            ? MAX_TOLERATED_COLLISION_BITS
            : toleratedBits;
    session.log.logDetail(() ->
        "probes blocks=%s candidates=%d near_duplicates=%d overflows=%d"
            .formatted(
                checks.stream().map(check -> check.item().lhs()).toList(),
                candidates.size(),
                nearDuplicates.size(),
                overflowCount));
    return true;
  }

  /**
   * Chooses a block. With {@code candidates}, no known pair refutes the block for the RHS of one of
   * them. Unless the block really determines that RHS, a missing pair then agrees on it.
   */
  private ColumnSet chooseBlock(List<ColumnSet> probedBlocks, List<Item> candidates) {
    double[] risks = estimateRisks(probedBlocks, candidates);
    List<Integer> order = new ArrayList<>();
    for (int bit : columns.toArray()) {
      order.add(bit);
    }
    order.sort((a, b) ->
        Double.compare(
            space.selectivityBits()[b] / risks[b], space.selectivityBits()[a] / risks[a]));
    if (candidates.isEmpty()) {
      return extendBlock(space.getEmptySet(), order);
    }
    Item candidate = candidates.get(random.nextInt(candidates.size()));
    int[] rhsBits = candidate.rhs().toArray();
    int rhs = candidate.isKey() ? ItemBlock.KEY_BIT : rhsBits[random.nextInt(rhsBits.length)];
    List<Integer> padding = new ArrayList<>(order);
    padding.removeIf(determinants.get(rhs)::contains);
    ColumnSet block = extendBlock(space.getEmptySet(), padding).union(candidate.lhs());
    ColumnSet core = candidate.lhs();
    for (int bit : order.reversed()) {
      if (core.contains(bit) && state.cover.findUnrefuted(block.without(bit)).contains(rhs)) {
        block = block.without(bit);
        core = core.without(bit);
      }
    }
    return extendBlock(core, padding);
  }

  /** Returns, by bit, a weight for the chance that a missing pair differs in that column. */
  private double[] estimateRisks(List<ColumnSet> probedBlocks, List<Item> candidates) {
    double[] rates = new double[space.getBitCount()];
    for (int bit : columns.toArray()) {

      double differenceCount =
          PRIOR_PAIR_COUNT
              * (selectivity.isIdentifier(bit)
                  ? PRIOR_IDENTIFIER_DIFFERENCE_RATE
                  : PRIOR_DIFFERENCE_RATE * space.closures().get(bit).size());
      for (ColumnSet agreeSet : nearDuplicates) {
        differenceCount += agreeSet.contains(bit) ? 0 : 1;
      }
      rates[bit] = differenceCount / (PRIOR_PAIR_COUNT + nearDuplicates.size());
    }
    double[] risks = rates.clone();
    for (ColumnSet block : probedBlocks) {
      double totalRate = 0;
      for (int bit : block.toArray()) {
        totalRate += rates[bit];
      }
      for (int bit : block.toArray()) {
        risks[bit] += rates[bit] / totalRate;
      }
    }
    for (Item candidate : candidates) {
      for (int bit : candidate.isKey() ? new int[0] : candidate.rhs().toArray()) {
        risks[bit] += 1.0 / candidates.size();
      }
    }
    // A pair that differs in a column also differs in its determinants.
    for (int bit : columns.toArray()) {
      for (int determinant : determinants.get(bit).toArray()) {
        risks[determinant] = Math.max(risks[determinant], risks[bit]);
      }
    }
    return risks;
  }

  /** Adds columns in {@code order} until the block is selective, and drops those it can spare. */
  private ColumnSet extendBlock(ColumnSet core, List<Integer> order) {
    ColumnSet block = core;
    for (int bit : order) {
      if (!isSelective(block) && countMissingBits(block.with(bit)) < countMissingBits(block)) {
        block = block.with(bit);
      }
    }
    for (int bit : order.reversed()) {
      if (block.contains(bit) && !core.contains(bit) && isSelective(block.without(bit))) {
        block = block.without(bit);
      }
    }
    return block;
  }

  private boolean isSelective(ColumnSet block) {
    return !block.isEmpty() && countMissingBits(block) == 0;
  }

  private double countMissingBits(ColumnSet block) {
    int marginBits = 0;
    for (ColumnSet overflowed : overflowedBlocks) {
      marginBits += block.intersect(overflowed).size() > 1 ? OVERFLOW_MARGIN_BITS : 0;
    }
    return selectivity.countMissingBits(block, toleratedBits - marginBits);
  }

  /** Returns the column sets for which the cover has every agreeing pair. */
  private List<ColumnSet> listProbedBlocks() {
    List<ColumnSet> blocks = new ArrayList<>();
    for (Item item : state.getDecidedItems()) {
      if (item.isKey() && item.lhs().size() > 1) {
        blocks.add(item.lhs());
      }
    }
    return blocks;
  }

  /**
   * A pair is a near-duplicate if it agrees on three quarters of the columns, and on half of those
   * outside the block. Correlated columns give many pairs that agree on less.
   */
  private void collectNearDuplicates() {
    List<ColumnSet> blocks = listProbedBlocks();
    SetList sets = state.cover.getSets();
    for (int i = 0; i < sets.size() && !blocks.isEmpty(); i++) {
      ColumnSet agreeSet = ColumnSet.read(sets.getWords(), i);
      int differenceCount = columns.minus(agreeSet).size();
      for (ColumnSet block :
          4 * differenceCount <= columns.size() ? blocks : List.<ColumnSet>of()) {
        if (agreeSet.containsAll(block) && 2 * differenceCount <= columns.minus(block).size()) {
          nearDuplicates.add(agreeSet);
        }
      }
    }
  }
}
