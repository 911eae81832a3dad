package dev.keymine.engine.search.fingerprint.driver;

import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.cost.CostModel;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Looks for rows that agree on far more columns than chance explains. One such pair refutes
 * millions of candidates, and no sample contains it. A <em>probe</em> checks as a key an LHS that
 * chance alone would make unique, and so finds every pair that agrees on the LHS.
 *
 * <p>A pair that is still missing differs somewhere in each earlier LHS. A new LHS therefore takes
 * the columns with the most selectivity for their <em>risk</em> of differing in such a pair.
 */
final class NearDuplicateProber {
  /** An LHS may have this many bits less than there are pairs, so about 16 collide by chance. */
  private static final int TOLERATED_COLLISION_BITS = 4;

  /** The tolerance if the columns are too few for a better LHS. A check can list 2^14 conflicts. */
  private static final int MAX_TOLERATED_COLLISION_BITS = 11;

  /** Added to an LHS that shares two columns with one that overflowed, since they may correlate. */
  private static final int OVERFLOW_MARGIN_BITS = 10;

  private static final int MAX_OVERFLOW_COUNT = 3;

  /** One probe sorts while the other waits for the network. */
  private static final int PROBES_PER_ROUND = 2;

  private static final int DRAWS_PER_PROBE = 4;

  private static final int MAX_ROUND_COUNT = 16;

  /** Probes follow no candidate while a round multiplies the near-duplicates by this. */
  private static final double MIN_DISJOINT_GROWTH = 1.15;

  /** With this many near-duplicates, more are likely even after a round that finds none. */
  private static final int MANY_NEAR_DUPLICATES = 16;

  /** Before any evidence, how often near-duplicates differ in a column, and that guess's weight. */
  private static final double PRIOR_DIFFERENCE_RATE = 0.05;

  private static final double PRIOR_IDENTIFIER_DIFFERENCE_RATE = 0.5;
  private static final double PRIOR_PAIR_COUNT = 16;

  /** The probes may cost this share of the search by regions that they are to replace. */
  private static final double BUDGET_SHARE = 0.25;

  /** Nearly all pairs agree on a column with less selectivity, which is useless to a probe. */
  private static final double MIN_INFORMATIVE_BITS = 0.1;

  private final JobContext job;
  private final SearchState state;
  private final SearchSpace space;
  private final FingerprintValidator validator;
  private final CostModel.Budget budget;
  private final ColumnSet columns;
  private final ColumnSet informativeColumns;
  private final ProbeSelectivity selectivity;
  private final Random random = new Random(1);

  /** By bit, the column and the non-unique columns that determine it. */
  private final List<ColumnSet> determinants = new ArrayList<>();

  private final Set<ColumnSet> nearDuplicates = new HashSet<>();
  private final List<ColumnSet> overflowedLhsList = new ArrayList<>();
  private int toleratedBits = TOLERATED_COLLISION_BITS;
  private int roundCount;
  private int overflowCount;
  private int unproductiveRoundCount;

  NearDuplicateProber(
      JobContext job, SearchState state, FingerprintValidator validator, CostModel costs) {
    budget = costs.createBudget("probe_work", BUDGET_SHARE);
    this.job = job;
    this.state = state;
    this.validator = validator;
    space = state.space;
    columns = space.getRepeatingColumns();
    informativeColumns =
        space
            .getEmptySet()
            .with(
                Arrays.stream(columns.toArray())
                    .filter(bit -> space.selectivityBits()[bit] >= MIN_INFORMATIVE_BITS)
                    .toArray());
    selectivity = new ProbeSelectivity(state, validator.getEvidence(), job.rowCount);
    determinants.addAll(Collections.nCopies(space.getBitCount(), space.getEmptySet()));
    for (int bit : columns.toArray()) {
      for (int determined : space.closures().get(bit).toArray()) {
        determinants.set(determined, determinants.get(determined).with(bit));
      }
    }
    collectNearDuplicates();
  }

  /** Probes left-hand sides that overlap little, for as long as that finds many new pairs. */
  void runDisjointProbes() {
    // A restored checkpoint has these probes behind it.
    boolean continues = listProbedLhs().size() < PROBES_PER_ROUND;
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

  /** Returns false if the columns are not selective enough for an LHS. */
  private boolean runRound(List<Item> candidates) {
    List<ColumnSet> probedLhsList = listProbedLhs();
    List<Check> checks = new ArrayList<>();
    // The RHS of a drawn candidate may exclude too many columns, so each LHS gets several draws.
    int drawCount = PROBES_PER_ROUND * (candidates.isEmpty() ? 1 : DRAWS_PER_PROBE);
    for (int i = 0; i < drawCount && checks.size() < PROBES_PER_ROUND; i++) {
      ColumnSet lhs = chooseLhs(probedLhsList, candidates);
      if (isSelective(lhs) && !probedLhsList.contains(lhs)) {
        probedLhsList.add(lhs);
        checks.add(validator.createCheck(new Item(lhs, state.getKeySet()), false));
      }
    }
    if (checks.isEmpty() && toleratedBits < MAX_TOLERATED_COLLISION_BITS) {
      toleratedBits = MAX_TOLERATED_COLLISION_BITS;
      return runRound(candidates);
    }
    if (checks.isEmpty() || roundCount++ == MAX_ROUND_COUNT || !canAfford(checks)) {
      roundCount = MAX_ROUND_COUNT;
      return false;
    }
    int knownCount = nearDuplicates.size();
    job.statistics.addCount("probes", checks.size());
    var _ = validator.runChecks(checks, budget);
    probedLhsList.removeAll(listProbedLhs());
    overflowedLhsList.addAll(probedLhsList);
    overflowCount += probedLhsList.isEmpty() ? 0 : 1;
    collectNearDuplicates();
    unproductiveRoundCount = nearDuplicates.size() > knownCount ? 0 : unproductiveRoundCount + 1;
    // Shorter left-hand sides avoid more pairs, and leave more choice among the columns.
    toleratedBits =
        unproductiveRoundCount > 0 && !candidates.isEmpty()
            ? MAX_TOLERATED_COLLISION_BITS
            : toleratedBits;
    job.log.logDetail(() ->
        "probes lhs=%s candidates=%d near_duplicates=%d overflows=%d"
            .formatted(
                checks.stream().map(check -> check.item().lhs()).toList(),
                candidates.size(),
                nearDuplicates.size(),
                overflowCount));
    return true;
  }

  /** The first round is the only evidence of whether the table has near-duplicates. */
  private boolean canAfford(List<Check> checks) {
    return roundCount == 1
        || budget.canSpend(BasisPlanner.sumCostBytes(checks) / CostModel.NARROW_BYTES_PER_WORK);
  }

  /**
   * Chooses an LHS. With {@code candidates}, no known pair refutes the LHS for the RHS of one of
   * them. Unless the LHS really determines that RHS, a missing pair then agrees on it.
   */
  private ColumnSet chooseLhs(List<ColumnSet> probedLhsList, List<Item> candidates) {
    double[] risks = estimateRisks(probedLhsList, candidates);
    List<Integer> order = new ArrayList<>();
    for (int bit : informativeColumns.toArray()) {
      order.add(bit);
    }
    order.sort((a, b) ->
        Double.compare(
            space.selectivityBits()[b] / risks[b], space.selectivityBits()[a] / risks[a]));
    if (candidates.isEmpty()) {
      return extendLhs(space.getEmptySet(), order);
    }
    Item candidate = candidates.get(random.nextInt(candidates.size()));
    int[] rhsBits = candidate.rhs().toArray();
    int rhs = candidate.isKey() ? ItemBlock.KEY_BIT : rhsBits[random.nextInt(rhsBits.length)];
    List<Integer> padding = new ArrayList<>(order);
    padding.removeIf(determinants.get(rhs)::contains);
    ColumnSet lhs = extendLhs(space.getEmptySet(), padding).union(candidate.lhs());
    ColumnSet core = candidate.lhs();
    for (int bit : order.reversed()) {
      if (core.contains(bit) && state.cover.findUnrefuted(lhs.without(bit)).contains(rhs)) {
        lhs = lhs.without(bit);
        core = core.without(bit);
      }
    }
    return extendLhs(core, padding);
  }

  /** Returns, by bit, a weight for the chance that a missing pair differs in that column. */
  private double[] estimateRisks(List<ColumnSet> probedLhsList, List<Item> candidates) {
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
    for (ColumnSet lhs : probedLhsList) {
      double totalRate = 0;
      for (int bit : lhs.toArray()) {
        totalRate += rates[bit];
      }
      for (int bit : lhs.toArray()) {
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

  /** Adds columns in {@code order} until the LHS is selective, and drops those it can spare. */
  private ColumnSet extendLhs(ColumnSet core, List<Integer> order) {
    ColumnSet lhs = core;
    for (int bit : order) {
      if (!isSelective(lhs) && countMissingBits(lhs.with(bit)) < countMissingBits(lhs)) {
        lhs = lhs.with(bit);
      }
    }
    for (int bit : order.reversed()) {
      if (lhs.contains(bit) && !core.contains(bit) && isSelective(lhs.without(bit))) {
        lhs = lhs.without(bit);
      }
    }
    return lhs;
  }

  private boolean isSelective(ColumnSet lhs) {
    return !lhs.isEmpty() && countMissingBits(lhs) == 0;
  }

  private double countMissingBits(ColumnSet lhs) {
    int marginBits = 0;
    for (ColumnSet overflowed : overflowedLhsList) {
      marginBits += lhs.intersect(overflowed).size() > 1 ? OVERFLOW_MARGIN_BITS : 0;
    }
    return selectivity.countMissingBits(lhs, toleratedBits - marginBits);
  }

  /** Returns the column sets for which the cover has every agreeing pair. */
  private List<ColumnSet> listProbedLhs() {
    List<ColumnSet> lhsList = new ArrayList<>();
    for (Item item : state.getDecidedItems()) {
      if (item.isKey() && item.lhs().size() > 1) {
        lhsList.add(item.lhs());
      }
    }
    return lhsList;
  }

  /**
   * A pair is a near-duplicate if it agrees on three quarters of the informative columns, and on
   * half of those outside the LHS. Correlated columns give many pairs that agree on less.
   */
  private void collectNearDuplicates() {
    List<ColumnSet> lhsList = listProbedLhs();
    SetList sets = state.cover.getSets();
    for (int i = 0; i < sets.size() && !lhsList.isEmpty(); i++) {
      ColumnSet agreeSet = ColumnSet.read(sets.getWords(), i);
      int differenceCount = informativeColumns.minus(agreeSet).size();
      boolean isSimilar = 4 * differenceCount <= informativeColumns.size();
      for (ColumnSet lhs : isSimilar ? lhsList : List.<ColumnSet>of()) {
        if (agreeSet.containsAll(lhs)
            && 2 * differenceCount <= informativeColumns.minus(lhs).size()) {
          nearDuplicates.add(agreeSet);
        }
      }
    }
  }
}
