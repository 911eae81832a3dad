package dev.keymine.kernel.region;

import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's work with agree sets: it plans nodes, and checks the pairs that wait at them.
 *
 * <p>A node's pairs are checked together, to pay for selecting its sets. Pairs and sets go down
 * further plans side by side, and the last few pairs are looked up. Only the plans that many pairs
 * reach are kept. The most selective branch goes first, so the supersets of an agree set tend to be
 * reported before it.
 */
final class PairChecker {
  /** What a plan and its branches cost for each agree set, in scanned sets. */
  private static final int PLAN_COST_PER_SET = 16;

  /** What a lookup costs besides its scan, in the same unit. */
  private static final int LOOKUP_COST = 64;

  /** The lookups after which their mean cost decides whether a plan is cheaper. */
  private static final int TRIAL_LOOKUP_COUNT = 4;

  /** A plan is kept if one check sends it this fraction of a full list of pending pairs. */
  private static final int KEPT_PLAN_DIVISOR = 8;

  /** Pairs wait at least until their lookups would cost as much as this many small plans. */
  private static final int MIN_PLANS_PER_CHECK = 16;

  private static final int MAX_PENDING_COUNT = 2048;

  /** A plan from this many sets is kept in any case. */
  private static final int KEPT_PLAN_SET_COUNT = 1 << 16;

  private final RoundState round;
  private final KernelSelector kernels;
  private final List<ColumnSet> closures;
  private final BranchPlanner planner;
  private final int planCost;

  // By depth below the highest node whose sets are selected.
  private final NodeSets setsByDepth;
  private final List<SetBuffer> pairsByDepth = new ArrayList<>();

  private final SetBuffer lostSets;
  private final long[] emptySet;
  private final long[] agreeSet;
  private final long[] lhs;
  private final long[] openRhs;

  /** That of the node that is checked. */
  private int pendingLimit;

  PairChecker(RoundState round) {
    this.round = round;
    closures = round.task.closures();
    kernels = round.kernels;
    planner =
        new BranchPlanner(
            kernels,
            closures,
            round.task.getImplications(),
            round::isCancelled,
            round::countPlanningWork);
    planCost = round.budget.limits().planCost();
    emptySet = new long[round.comparator.setWordCount];
    agreeSet = emptySet.clone();
    lostSets = new SetBuffer(emptySet.length);
    lhs = emptySet.clone();
    openRhs = emptySet.clone();
    setsByDepth = new NodeSets(round);
  }

  /** Plans {@code region} with all known sets, as child {@code branchIndex} of {@code parent}. */
  PlanNode addNode(
      @Nullable PlanNode parent, int branchIndex, PairRegion region, ColumnOrder order) {
    long cost = setsByDepth.selectRegion(region);
    SetBuffer sets = setsByDepth.getSets(0);
    cost += estimatePlanCost(sets);
    PlanNode node =
        round.getTree().addNode(createPlan(region, order, sets), parent, branchIndex, 0, cost);
    node.setCount = sets.size;
    return node;
  }

  /**
   * Adds the nodes below {@code parent} down to that of the whole region, and returns the first.
   * Each splits by one more column, until rows agree on the route and not only on its hash.
   */
  PlanNode addRouteNodes(@Nullable PlanNode parent) {
    PairRegion region = round.task.region();
    ColumnSet empty = new ColumnSet(emptySet);
    int[] route =
        (round.task.route().isEmpty() ? empty.with(ItemBlock.KEY_BIT) : round.task.route())
            .toArray();
    // From the last node up, since no pair may stop before it.
    PlanNode node = addNode(null, 0, region, ColumnOrder.of(region.allowed()));
    boolean needsOldPairs = round.task.lostSets() == null || round.task.lostSets()[0].length > 0;
    for (int i = 0; i < (parent == null ? route.length : parent.remainingRouteLength - 1); i++) {
      ColumnSet path = empty.with(Arrays.copyOfRange(route, i + 1, route.length));
      Plan plan =
          new Plan(
              new PairRegion(path, empty, empty, region.rhs(), PairRegion.UNLIMITED),
              node.plan.order(),
              empty,
              List.of(new Branch(route[i], region.rhs())),
              needsOldPairs ? empty.with(route[i]) : empty);
      PlanNode child = node;
      node = child.tree.addNode(plan, null, 0, i + 1, 0);
      node.tree.attachNode(child, node);
    }
    if (parent != null) {
      node.tree.attachNode(node, parent);
    }
    return node;
  }

  /** Replaces {@code node}, since an RHS that is open in its plan has been refuted. */
  PlanNode replaceNode(PlanNode node) {
    return addNode(node.parent.get(), node.branchIndex, node.plan.region(), node.plan.order());
  }

  /** Lets {@code pairs} wait at {@code node}, until that has enough. */
  void addPairs(PlanNode node, SetBuffer pairs) {
    if (pairs.size == 0) {
      return;
    }
    round.countPendingPairs(pairs.size);
    int pendingCount = node.addPendingPairs(pairs);
    if (pendingCount >= getPendingLimit(node)) {
      checkPendingPairs(List.of(node));
    } else if (pendingCount == pairs.size) {
      round.addWaitingNode(node);
    }
  }

  /** Checks all waiting pairs if they are too many to wait for the end of the step. */
  void limitPendingPairs() {
    if (round.hasExcessPendingPairs()) {
      round.queueWaitingNodes();
      for (var nodes = round.dueNodes.poll(); nodes != null; nodes = round.dueNodes.poll()) {
        checkPendingPairs(nodes);
      }
    }
  }

  /** Reports those of the pairs that wait at {@code nodes} that refute something new. */
  void checkPendingPairs(List<PlanNode> nodes) {
    setsByDepth.startBatch(nodes);
    nodes.forEach(this::checkNode);
  }

  private SetBuffer getPairs(int depth) {
    while (pairsByDepth.size() <= depth) {
      pairsByDepth.add(new SetBuffer(emptySet.length + 1));
    }
    return pairsByDepth.get(depth);
  }

  private void checkNode(PlanNode node) {
    SetBuffer pairs = getPairs(0);
    node.takePendingPairs(pairs);
    if (pairs.size == 0) {
      return;
    }
    round.countPendingPairs(-pairs.size);
    if (round.isCancelled()) {
      return;
    }
    pendingLimit = getPendingLimit(node);
    PairRegion region = node.plan.region();
    int depth = setsByDepth.selectNode(node);

    if (pairs.size < pendingLimit && lookUpPairs(region, node.plan.order(), pairs, depth)) {
      return;
    }
    PlanNode current =
        node.plan.open().isEmpty() || checkPath(region, pairs, depth).equals(node.plan.open())
            ? node
            : replaceNode(node);
    checkBranches(current.plan, current, pairs, depth);
  }

  private int getPendingLimit(PlanNode node) {
    // Under a limit, plans cost far more and are not kept, so pairs wait as long as memory allows.
    if (node.plan.region().isLimited()) {
      return Math.clamp(
          round.budget.maxPendingPairCount() / round.budget.threadCount(), 1, Integer.MAX_VALUE);
    }
    return (int)
        Math.min(
            MAX_PENDING_COUNT,
            Math.max(node.cost, (long) MIN_PLANS_PER_CHECK * planCost) / LOOKUP_COST);
  }

  private long estimatePlanCost(SetBuffer sets) {
    return planCost + (long) PLAN_COST_PER_SET * sets.size;
  }

  private Plan createPlan(PairRegion region, ColumnOrder order, SetBuffer sets) {
    ColumnSet open = findOpenRhs(region, sets);

    List<Branch> branches = planner.planBranches(sets, region.removeRhs(open), order.columns());
    Collections.reverse(branches);
    return new Plan(region, order, open, branches, findOldPairBranches(region, branches, sets));
  }

  /**
   * Returns at least the columns of the branches in which a lost set refutes more than {@code
   * sets}.
   */
  private ColumnSet findOldPairBranches(PairRegion region, List<Branch> branches, SetBuffer sets) {
    long[][] allLostSets = round.task.lostSets();
    if (allLostSets == null) {
      return new ColumnSet(emptySet).with(branches.stream().mapToInt(Branch::column).toArray());
    }
    lostSets.size = 0;
    lostSets.addRefuting(
        kernels.getKernel(),
        new SetBuffer(allLostSets, allLostSets[0].length),
        0,
        allLostSets[0].length,
        region);
    ColumnSet columns = new ColumnSet(emptySet);
    for (int i = 0; i < lostSets.size && columns.size() < branches.size(); i++) {
      ColumnSet lostSet = ColumnSet.read(lostSets.words, i);
      ColumnSet rest = lostSet.intersect(region.allowed());
      for (Branch branch : branches) {
        if (rest.contains(branch.column())) {
          if (!columns.contains(branch.column())
              && !lostSet.containsAll(branch.rhs())
              && sets.removeRefuted(
                  kernels.getKernel(), rest.words(), branch.rhs().minus(lostSet).words())) {
            columns = columns.with(branch.column());
          }
          rest = rest.without(branch.column());
        }
      }
    }
    return columns;
  }

  private ColumnSet findOpenRhs(PairRegion region, SetBuffer sets) {
    long[] open = region.rhs().words().clone();
    var _ = sets.removeRefuted(kernels.getKernel(), emptySet, open);
    return new ColumnSet(open);
  }

  /**
   * Checks {@code pairs}, which agree on the open right-hand sides of {@code plan}.
   *
   * @param node the node that has the plan, if it is kept
   */
  private void checkBranches(Plan plan, @Nullable PlanNode node, SetBuffer pairs, int depth) {
    SetBuffer subregionPairs = getPairs(depth + 1);
    SetBuffer sets = setsByDepth.getSets(depth);
    SetBuffer subregionSets = setsByDepth.getSets(depth + 1);
    ColumnSet agreeing = pairs.computeUnion(emptySet.length);
    for (int i = 0; i < plan.branches().size() && !round.isCancelled(); i++) {
      if (!agreeing.contains(plan.branches().get(i).column())) {
        continue;
      }
      PairRegion subregion = plan.createSubregion(i, closures);
      subregionPairs.size = 0;
      subregionPairs.addPairs(kernels.getKernel(), pairs, subregion);
      if (subregionPairs.size <= (subregion.isLimited() ? 0 : TRIAL_LOOKUP_COUNT / 2)) {
        for (int j = 0; j < subregionPairs.size; j++) {
          lookUpPair(subregion, plan.order(), subregionPairs, j, depth);
        }
        continue;
      }
      subregionSets.size = 0;
      subregionSets.addRefuting(kernels.getKernel(), sets, 0, sets.size, subregion);

      PlanNode parent =
          node != null && isPlanKept(node, i, subregionPairs, subregionSets) ? node : null;
      if (parent != null || !lookUpPairs(subregion, plan.order(), subregionPairs, depth + 1)) {
        var _ = checkPath(subregion, subregionPairs, depth + 1);
        ColumnOrder order =
            parent == null ? plan.order() : plan.order().refineOrder(subregion, subregionPairs);
        Plan subregionPlan = createPlan(subregion, order, subregionSets);
        // The child's selection skips more blocks than its parent's, but not in proportion.
        long cost = parent == null ? 0 : parent.cost / 4 + estimatePlanCost(subregionSets);

        PlanNode child =
            parent == null ? null : parent.tree.addNode(subregionPlan, parent, i, 0, cost);
        if (child != null) {
          child.setCount = subregionSets.size;
        }
        checkBranches(subregionPlan, child, subregionPairs, depth + 1);
      }
    }
  }

  private boolean isPlanKept(PlanNode parent, int branchIndex, SetBuffer pairs, SetBuffer sets) {
    return (pairs.size * KEPT_PLAN_DIVISOR >= pendingLimit || sets.size >= KEPT_PLAN_SET_COUNT)
        && round.canKeepPlan(parent.tree)
        && !parent.plan.region().isLimited()
        && parent.findChild(branchIndex) == null;
  }

  /** Reports the pairs that violate an RHS for the path alone, and returns those that stay open. */
  private ColumnSet checkPath(PairRegion region, SetBuffer pairs, int depth) {
    ColumnSet open = findOpenRhs(region, setsByDepth.getSets(depth));
    for (int i = 0; i < pairs.size && !open.isEmpty(); i++) {
      if (SetList.countMissing(pairs.words, i, open.words()) > 0) {
        reportPair(pairs, i, depth);
        if (round.listsPairs) {
          pairs.removeSet(i--);
        } else {
          var _ = SetList.retainMembers(pairs.words, i, open.words());
        }
      }
    }
    return open;
  }

  /** Looks up and removes pairs until a plan would cost less. Returns whether none is left. */
  private boolean lookUpPairs(PairRegion region, ColumnOrder order, SetBuffer pairs, int depth) {
    SetBuffer sets = setsByDepth.getSets(depth);
    long startCount = sets.scannedCount;
    for (int count = 0; pairs.size > 0 && !round.isCancelled(); count++) {
      long meanCost =
          LOOKUP_COST
              + (sets.scannedCount - startCount + sets.size / 4) / (count + TRIAL_LOOKUP_COUNT);
      if (meanCost * pairs.size > estimatePlanCost(sets)) {
        return false;
      }
      lookUpPair(region, order, pairs, --pairs.size, depth);
    }
    return true;
  }

  /** Reports a pair unless the sets at {@code depth} refute all that it does in {@code region}. */
  private void lookUpPair(
      PairRegion region, ColumnOrder order, SetBuffer pairs, int index, int depth) {
    long differing = 0;
    for (int w = 0; w < lhs.length; w++) {
      long set = pairs.words[w][index];
      lhs[w] = set & (region.allowed().words()[w] | region.path().words()[w]);
      openRhs[w] = region.rhs().words()[w] & ~set;
      differing |= openRhs[w];
    }

    SetBuffer sets = setsByDepth.getSets(depth);
    if (differing != 0
        && sets.removeRefuted(kernels.getKernel(), lhs, openRhs)
        && (!region.isLimited() || violatesShortLhs(region, order, sets))) {
      reportPair(pairs, index, depth);
    }
  }

  private boolean violatesShortLhs(PairRegion region, ColumnOrder order, SetBuffer sets) {
    return planner.hasCandidate(
        sets,
        new PairRegion(
            region.path(),
            new ColumnSet(lhs).minus(region.path()),
            region.excluded(),
            new ColumnSet(openRhs),
            region.extensionLimit()),
        order.columns());
  }

  private void reportPair(SetBuffer pairs, int index, int depth) {
    pairs.readSet(index, agreeSet);
    round.reportWitness(agreeSet, pairs.words[agreeSet.length][index]);
    for (int i = 0; i <= depth && !round.listsPairs; i++) {
      setsByDepth.getSets(i).addSet(pairs, index);
    }
  }
}
