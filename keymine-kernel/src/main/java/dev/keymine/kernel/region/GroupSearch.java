package dev.keymine.kernel.region;

import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.GroupStack.Group;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's depth-first search of groups of rows, along the round's {@link PlanTree}. A group is
 * finished before the next one starts, so that its records stay in the cache. Each {@link
 * GroupMethod} ends in pairs for the {@link PairFilter}.
 */
final class GroupSearch {
  private static final int MAX_SCREENED_SIZE = 4096;

  /** With only new rows as partners, a group of this many chunks is still worth screening. */
  private static final int SCREENED_CHUNK_COUNT = 2;

  /** Pairs are handed to the filter in blocks of this size. */
  private static final int BLOCK_SIZE = GroupScan.MAX_LISTED_COUNT;

  final PairChecker checker;

  private final RoundState round;
  private final PairFilter filter;
  private final GroupSplitter splitter;
  private final GroupScan scan;
  private final ScreenPlanner screenPlanner;
  private final long[] screenedPairs;
  private GroupStack stack = new GroupStack(0, new int[0]);
  private long[] records = {};
  private long screenWorkCount;

  GroupSearch(RoundState round) {
    this.round = round;
    RoundLimits limits = round.budget.limits();
    checker = new PairChecker(round);
    filter = new PairFilter(round, checker, Math.max(BLOCK_SIZE, limits.chunkRowCount()));
    boolean hasNewRows = round.task.lostSets() != null;
    splitter = new GroupSplitter(round.comparator, filter, limits, hasNewRows);
    scan =
        new GroupScan(
            round.comparator,
            hasNewRows
                ? SCREENED_CHUNK_COUNT * limits.chunkRowCount()
                : Math.min(MAX_SCREENED_SIZE, limits.chunkRowCount()));
    screenPlanner =
        new ScreenPlanner(round.kernels, round.sets, round.comparator, round.task.closures());
    screenedPairs = new long[Signatures.BLOCK_SIZE * scan.signatures.capacity];
  }

  /** Returns the rows that were split and the pairs that were compared. */
  long getWorkCount() {
    return splitter.splitCount + filter.pairCount + scan.rowCount + screenWorkCount;
  }

  void startStack(GroupStack groups) {
    stack = groups;
    records = round.partitions[groups.partition];
    filter.startPartition(groups.partition);
    // A whole partition is listed only now, so that the queue takes no memory.
    if (groups.rows.length == 0) {
      groups.rows = new int[round.countRows(groups.partition)];
      Arrays.setAll(groups.rows, i -> i * round.comparator.recordWordCount);
    }
  }

  /** Goes on for about {@code workCount}, leaves no pair in the filter, and returns its work. */
  long advanceSearch(int workCount) {
    long startWorkCount = getWorkCount();
    while (!stack.isEmpty()
        && getWorkCount() < startWorkCount + workCount
        && !round.isCancelled()) {
      searchBranch(stack.pop());
    }
    filter.flushPairs();
    return getWorkCount() - startWorkCount;
  }

  private void searchBranch(Group group) {
    Branch branch = group.getBranch();
    PlanNode node = group.node();
    boolean constant = group.shift() == Long.SIZE || group.constants().contains(branch.column());
    // Without a limit, the later branches exclude the pairs of this one.
    if (group.branchIndex() + 1 < group.endBranchIndex()
        && (!constant || node.plan.region().isLimited())) {
      stack.push(group.selectBranches(group.branchIndex() + 1, group.endBranchIndex()));
    }
    boolean needsOldPairs = node.plan.oldPairBranches().contains(branch.column());
    if (group.constants().containsAll(branch.rhs()) || (!needsOldPairs && group.newEnd() == 0)) {
      return;
    }
    PlanNode child = round.findChild(node, group.branchIndex());
    if (child == null && node.remainingRouteLength > 0) {
      child = checker.addRouteNodes(node);
    }
    if (constant) {
      enterChild(group, child);
      return;
    }
    // Pairs would not extend an outdated tree, or one with a limit.
    if (child == null && (!round.isGrowing(node.tree) || node.plan.region().isLimited())) {
      child = checker.addNode(node, group.branchIndex(), createSubregion(group), node.plan.order());
    }
    splitter.splitGroup(records, stack, group, child == null ? node : child, needsOldPairs);
  }

  private PairRegion createSubregion(Group group) {
    return group.node().plan.createSubregion(group.branchIndex(), round.task.closures());
  }

  /** Hands a group whose rows have one code in its first branch to the node of that branch. */
  private void enterChild(Group group, @Nullable PlanNode planned) {
    PairRegion subregion = planned == null ? createSubregion(group) : planned.plan.region();
    ColumnSet constants = scan.scanGroup(records, stack, group, subregion.rhs());
    // Distinct NULLs share a code, but do not agree.
    if (scan.getPartnerCount() == 0
        || !constants.containsAll(subregion.path())
        || !constants.intersect(subregion.excluded()).isEmpty()) {
      return;
    }
    PlanNode child = planned;
    if (child == null) {
      ColumnOrder order =
          group
              .node()
              .plan
              .order()
              .refineOrder(subregion, scan.samplePairs(ColumnOrder.MAX_PAIR_COUNT));
      child = checker.addNode(group.node(), group.branchIndex(), subregion, order);
    }
    if (!constants.containsAll(child.plan.open())) {
      scan.findViolations(
          child.plan.open().minus(constants),
          (agreeSet, rows) ->
              round.reportWitness(agreeSet, round.locatePair(stack.partition, rows)));
      child = checker.replaceNode(child);
    }
    int branchCount = child.plan.branches().size();
    if (branchCount > 0) {
      searchGroup(
          new Group(
              child, 0, branchCount, group.start(), group.end(), constants, 0, group.newEnd()));
    }
  }

  /** Searches the group that has just been scanned. */
  private void searchGroup(Group group) {
    PlanNode node = group.node();
    if (node.remainingRouteLength > 0) {
      stack.push(group);
      return;
    }
    PairScreen screen = scan.signatures.size == 0 ? null : findScreen(group);
    GroupMethod method =
        chooseMethod(
            group, screen, group.newEnd() == 0 ? GroupMethod.Pairs.OLD : GroupMethod.Pairs.ALL);
    if (method == GroupMethod.SPLIT && scan.trySelectNewPartners(group.newEnd())) {
      method = chooseMethod(group, screen, GroupMethod.Pairs.NEW);
      if (method != GroupMethod.SPLIT && !node.plan.oldPairBranches().isEmpty()) {
        stack.push(
            group.selectOldPairs(
                method == GroupMethod.PAIR ? 0 : Objects.requireNonNull(screen).branchIndex));
      }
    }
    switch (method) {
      case PAIR -> listAllPairs(group);
      case SCREEN -> screenPairs(group, Objects.requireNonNull(screen));
      case SPLIT -> stack.push(group);
    }
  }

  private GroupMethod chooseMethod(
      Group group, @Nullable PairScreen screen, GroupMethod.Pairs pairs) {
    return GroupMethod.chooseMethod(
        group.node(), screen, group.getSize(), scan.getPartnerCount(), pairs);
  }

  /** Returns the screen of a group's node, once its groups have cost as much as planning one. */
  private @Nullable PairScreen findScreen(Group group) {
    PlanNode node = group.node();
    if (node.screen == null && !node.plan.region().isLimited()) {
      node.unscreenedCost +=
          (float) GroupMethod.estimateUnscreenedCost(node, group.getSize(), scan.getPartnerCount());
      if (node.unscreenedCost > ScreenPlanner.estimateCost(node, round.budget.limits())) {
        node.unscreenedCost = 0;
        node.tree.setScreen(
            node,
            screenPlanner.planScreen(node.plan, records, scan.samplePairs(PairFilter.BATCH_SIZE)));
      }
    }
    return node.screen;
  }

  private void screenPairs(Group group, PairScreen screen) {
    scan.movePartners();
    screen.computeSignatures(records, stack.rows, group.start(), scan.signatures);
    int stepSize = scan.signatures.capacity / group.getSize() * Signatures.BLOCK_SIZE;
    int end = Math.ceilDiv(scan.getPartnerCount(), Signatures.BLOCK_SIZE) * Signatures.BLOCK_SIZE;
    long passCount = 0;
    for (int i = 0; i < end; i += stepSize) {
      int count =
          round
              .kernels
              .getKernel()
              .screenPairs(screen, scan.signatures, i, Math.min(end, i + stepSize), screenedPairs);
      passCount += count;
      for (int from = 0; from < count; from += BLOCK_SIZE) {
        listScreenedPairs(group, from, Math.min(count, from + BLOCK_SIZE));
      }
    }
    double pairCount = GroupMethod.countPairs(group.getSize(), scan.getPartnerCount());
    screen.updatePassRate((double) passCount, pairCount);
    screenWorkCount += (long) (pairCount * GroupMethod.SCREENED_PAIR_COST);
    if (screen.branchIndex > 0) {
      stack.push(group.selectBranches(0, screen.branchIndex));
    }
  }

  private void listScreenedPairs(Group group, int from, int to) {
    int offset = filter.addPairs(group.node(), to - from) - from;
    long[] target = filter.getRows();
    int[] rows = stack.rows;
    int start = group.start();
    for (int i = from; i < to; i++) {
      long pair = screenedPairs[i];
      target[offset + i] =
          (long) rows[start + (int) pair] << 32 | rows[start + (int) (pair >>> 32)];
    }
  }

  /** Lists the pairs in blocks of rows, so that each row is read from memory once. */
  private void listAllPairs(Group group) {
    scan.movePartners();
    for (int block = group.start(); block < group.end(); block += BLOCK_SIZE) {
      int end = Math.min(block + BLOCK_SIZE, group.end());
      for (int partner = group.start();
          partner < group.start() + scan.getPartnerCount();
          partner++) {
        int from = Math.max(block, partner + 1);
        scan.listPairs(
            partner, from, end - from, filter.getRows(), filter.addPairs(group.node(), end - from));
      }
    }
  }
}
