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

  final PairChecker checker;

  private final RoundState round;
  private final PairFilter filter;
  private final GroupSplitter splitter;
  private final RecordAligner aligner;
  private final GroupScan scan;
  private final ScreenPlanner screenPlanner;
  private final long[] screenedPairs;
  private GroupStack stack = new GroupStack(0, new int[0]);
  private RecordArray partitionRecords;
  private RecordArray records;
  private long screenWorkCount;

  GroupSearch(RoundState round) {
    this.round = round;
    RoundLimits limits = round.budget.limits();
    checker = new PairChecker(round);
    filter = new PairFilter(round, checker);
    boolean hasNewRows = round.task.lostSets() != null;
    splitter = new GroupSplitter(filter, limits, hasNewRows);
    aligner =
        new RecordAligner(
            round.task.layout(), round.alignedComparator, round.budget.maxCopiedRowCount());
    partitionRecords = new RecordArray(new long[0], round.comparator, null);
    records = partitionRecords;
    scan =
        new GroupScan(
            round.alignedComparator,
            hasNewRows
                ? SCREENED_CHUNK_COUNT * limits.chunkRowCount()
                : Math.min(MAX_SCREENED_SIZE, limits.chunkRowCount()));
    screenPlanner = new ScreenPlanner(round.kernels, round.sets, round.task.closures());
    screenedPairs = new long[Signatures.BLOCK_SIZE * scan.signatures.capacity];
  }

  /** Returns the rows that were split and the pairs that were compared. */
  long getWorkCount() {
    return splitter.splitCount + filter.pairCount + scan.rowCount + screenWorkCount;
  }

  void startStack(GroupStack groups) {
    stack = groups;
    partitionRecords = new RecordArray(round.partitions[groups.partition], round.comparator, null);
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
      searchBranch(popGroup());
    }
    filter.flushPairs();
    return getWorkCount() - startWorkCount;
  }

  /**
   * Pops a group, copies its records if it is the first on its path that fits, and selects them.
   */
  private Group popGroup() {
    Group group = stack.pop();
    if (stack.getCopy() == null && isWorthCopying(group)) {
      // The waiting pairs may be in the arrays that the copy overwrites.
      filter.flushPairs();
      group = aligner.copyGroup(partitionRecords.words, stack, group);
    }
    RecordArray groupRecords = Objects.requireNonNullElse(stack.getCopy(), partitionRecords);
    if (groupRecords != records) {
      records = groupRecords;
      filter.startRecords(stack.partition, records);
    }
    return group;
  }

  /** A large group of several codes is cut first, since its pieces fit the cache better. */
  private boolean isWorthCopying(Group group) {
    return round.kernels.getKernel().prefersAlignedRecords()
        && group.getSize()
            <= (group.shift() == Long.SIZE
                ? round.budget.maxCopiedRowCount()
                : round.budget.limits().chunkRowCount());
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
    ColumnSet constants = scan.scanGroup(records, stack, group);
    if (constants.containsAll(subregion.rhs())
        || BranchPlanner.intersects(constants.words(), subregion.excluded().words())) {
      return;
    }
    if (!constants.containsAll(subregion.path())) {
      // Otherwise the rows have distinct NULLs, which share a code but do not agree.
      if (scan.hasSeveralCodes(group.getBranch().column())) {
        splitter.separateFirstCode(records, stack, group);
      }
      return;
    }
    scan.selectPartners(subregion.rhs());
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
      case PAIR -> {
        scan.movePartners();
        filter.addGroup(
            node, stack.reserveCopy(group), group.start(), group.end(), scan.getPartnerCount());
      }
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
    PairScreen screen = node.screen;
    // The layout changes when the vector kernel has been compiled.
    if (screen != null && screen.aligned == records.comparator.aligned) {
      return screen;
    }
    if (!node.plan.region().isLimited()) {
      node.unscreenedCost +=
          (float) GroupMethod.estimateUnscreenedCost(node, group.getSize(), scan.getPartnerCount());
      if (node.unscreenedCost > ScreenPlanner.estimateCost(node, round.budget.limits())) {
        node.unscreenedCost = 0;
        screen =
            screenPlanner.planScreen(node.plan, records, scan.samplePairs(PairFilter.BATCH_SIZE));
        node.tree.setScreen(node, screen);
        return screen;
      }
    }
    return null;
  }

  private void screenPairs(Group group, PairScreen screen) {
    scan.compareRemainingRows();
    scan.movePartners();
    screen.computeSignatures(records.words, stack.rows, group.start(), scan.signatures);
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
      for (int from = 0; from < count; from += PairFilter.MAX_ADDED_COUNT) {
        listScreenedPairs(group, from, Math.min(count, from + PairFilter.MAX_ADDED_COUNT));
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
}
