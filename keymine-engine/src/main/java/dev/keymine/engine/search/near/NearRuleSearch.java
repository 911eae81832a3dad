package dev.keymine.engine.search.near;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.fingerprint.driver.FingerprintCheck;
import dev.keymine.engine.search.level.driver.MinorityRowSearch;
import dev.keymine.engine.search.near.NearRuleSampler.Rules;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides the rules {@code c -> A} that few pairs violate, before the first pass.
 *
 * <p>Such a rule leaves short candidates {@code c, X -> A}, which make {@code c} and the columns of
 * X branches of nearly every node. Once the cover has all violations of the rule, plans take it to
 * hold. A rule that would cost more than it gains is left to the pivots.
 */
public final class NearRuleSearch {
  /** A group of up to this many rows takes one worker a few seconds. */
  private static final double MAX_SHORT_GROUP_SIZE = 1 << 20;

  /** A larger group may have this share of one reducer's part of the table. */
  private static final double MAX_GROUP_SHARE = 0.25;

  /** The filter of a rule's rows has this many buckets for each of its values, within limits. */
  private static final int BUCKETS_PER_VALUE = 256;

  private static final int MAX_BUCKET_COUNT = 1 << 16;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final RegionSearch regions;
  private final int pivotCount;

  /** The rules that are decided once their {@link #tasks} are finished. */
  private final List<Item> plannedRules = new ArrayList<>();

  private final List<RegionTask> tasks = new ArrayList<>();
  private int scanCount;

  private NearRuleSearch(
      ClusterSession session, SearchState state, RowSample sample, RegionSearch regions) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.regions = regions;
    PairRegion root = state.getOpenRegion(PairRegion.UNLIMITED);
    pivotCount = state.planBranches(root, root.allowed().toArray()).size();
  }

  /**
   * Adds decided rules to {@code state}, whose level 1 is finished and which has no level limit.
   */
  public static void decideRules(
      ClusterSession session, SearchState state, RowSample sample, RegionSearch regions) {
    // From a baseline, the pivots search only the pairs of a few rows.
    if (session.rowCount >= session.config.minNearRuleRowCount()
        && (state.pairScope == null || !state.pairScope.keepsMostSets())) {
      new NearRuleSearch(session, state, sample, regions).decideSampledRules();
    }
  }

  private void decideSampledRules() {
    List<Rules> sampled =
        new NearRuleSampler(state.space, sample).listRules(state.cover.getRhs(), session.compute);
    sampled.forEach(this::compareMinorityRows);
    NearRuleCosts costs =
        new NearRuleCosts(
            session.rowCount,
            pivotCount,
            sampled.stream()
                .mapToDouble(
                    rules -> rules.findMaxLiftBits(removeDecided(rules.lhs(), rules.rhs())))
                .sum());
    sampled.forEach(rules -> planRegion(rules, costs));
    // The routes and the plans wait for the rules, so a large group is divided among the workers.
    double reducerRowCount = (double) session.rowCount / session.workers.listReducerIds().size();
    regions.searchTasks(tasks, Math.max(MAX_SHORT_GROUP_SIZE, MAX_GROUP_SHARE * reducerRowCount));
    plannedRules.forEach(state::addDecided);
    session.statistics.addCount("near_rule_regions", tasks.size());
  }

  /** Decides the rules that only a few rows break, which needs no wide shuffle. */
  private void compareMinorityRows(Rules rules) {
    ColumnSet open = removeDecided(rules.lhs(), rules.unviolatedRhs());
    // The highest RHS goes first, since its closure is decided with it.
    while (!open.isEmpty()
        && scanCount++ < pivotCount
        && MinorityRowSearch.decideRule(
            session,
            session.table,
            session.stages,
            state,
            regions.getFingerprintValidator(),
            rules.lhs(),
            open.findHighestBit())) {
      session.statistics.addCount("near_rule_scans", 1);
      open = removeDecided(rules.lhs(), open.without(open.findHighestBit()));
    }
  }

  /** Plans the search of the open {@code rules} on only the values of the LHS that violate them. */
  private void planRegion(Rules rules, NearRuleCosts costs) {
    Item rule = new Item(rules.lhs(), removeDecided(rules.lhs(), rules.rhs()));
    if (rule.lhs().isEmpty() || rule.rhs().isEmpty()) {
      return;
    }
    double liftBits = rules.findMaxLiftBits(rule.rhs());
    double gain = costs.estimateGain(liftBits);
    if (!isAdmitted(rule, "check", liftBits, gain, costs.estimateCost(0))) {
      return;
    }
    FingerprintCheck check = regions.getFingerprintValidator().findConflicts(rule);
    if (check.isVerified()) {
      state.addChecked(rule);
      return;
    }
    RegionTask task =
        new RegionTask(
            PairRegion.createRoot(
                    state.space.getRepeatingColumns(), rule.rhs(), PairRegion.UNLIMITED)
                .requireColumn(state.space.computeClosure(rule.lhs()), rule.rhs()),
            rule.lhs(),
            check.hasOverflowed() ? List.of() : List.of(createFilter(check)));
    double cost = costs.estimateCost(regions.estimateRowCount(task));
    if (isAdmitted(rule, "region", liftBits, gain, cost)) {
      plannedRules.add(rule);
      tasks.add(task);
    }
  }

  private boolean isAdmitted(Item rule, String step, double liftBits, double gain, double cost) {
    boolean admitted = cost < gain || session.config.forcesNearRuleRegions();
    session.log.logDetail(() ->
        "near %s step=%s lift_bits=%.1f gain_per_row=%.0f cost_per_row=%.0f admitted=%b"
            .formatted(
                rule, step, liftBits, gain / session.rowCount, cost / session.rowCount, admitted));
    return admitted;
  }

  private static BucketFilter createFilter(FingerprintCheck check) {
    ShuffleKey key = check.getPlan().key();
    long[] values = check.listConflictingKeys(Integer.MAX_VALUE);
    boolean[] buckets = new boolean[Math.min(MAX_BUCKET_COUNT, BUCKETS_PER_VALUE * values.length)];
    for (long value : values) {
      buckets[key.getBucket(value, buckets.length)] = true;
    }
    return new BucketFilter(key, buckets);
  }

  /** Returns the members of {@code rhs} that no decided or planned rule has for {@code lhs}. */
  private ColumnSet removeDecided(ColumnSet lhs, ColumnSet rhs) {
    ColumnSet closure = state.space.computeClosure(lhs);
    List<Item> items = new ArrayList<>(state.getImplications().decidedItems());
    items.addAll(plannedRules);
    ColumnSet open = rhs;
    for (Item item : items) {
      open = closure.containsAll(item.lhs()) ? open.minus(item.rhs()) : open;
    }
    return open;
  }
}
