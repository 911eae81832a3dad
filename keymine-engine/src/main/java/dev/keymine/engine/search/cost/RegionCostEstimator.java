package dev.keymine.engine.search.cost;

import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Estimates the work of the reducers in a search by regions, with Knuth's estimator of the size of
 * a tree. A <em>walk</em> follows one sampled row down a random path of the plans, and multiplies
 * each node's work by the number of paths that the walk could have taken. The size of the row's
 * group at a node comes from its agree sets with the other sampled rows.
 */
final class RegionCostEstimator {
  private static final int MAX_WALK_COUNT = 16;

  /** A walk plans several nodes, which must cost little beside the search. */
  private static final int ROWS_PER_WALK = 4096;

  /** A deeper group is assumed to be paired. */
  private static final int MAX_DEPTH = 10;

  private static final int MAX_PARTNER_COUNT = 2048;

  /** A reducer compares all pairs of a group of this size. */
  private static final int MAX_PAIRED_GROUP_SIZE = 7;

  /** The work for each row and branch of a group that is split, and each of its subgroups. */
  private static final double SPLIT_WORK = 2;

  /** A rate in the whole sample weighs as much as this many pairs of a group. */
  private static final double PRIOR_PAIR_COUNT = 2;

  private final SearchState state;
  private final RowSample sample;
  private final long rowCount;
  private final PairRegion root;
  private final List<Branch> pivots;
  private final int walkCount;
  private final SplittableRandom random = new SplittableRandom(1);
  private int finishedWalkCount;
  private double work;

  /** One row's group at a node, and its agree sets with the sampled rows of that group. */
  private record Group(double otherRowCount, List<ColumnSet> agreeSets) {}

  /** Plans {@code root}. The cover must not change while the estimator is in use. */
  RegionCostEstimator(SearchState state, RowSample sample, long rowCount, PairRegion root) {
    this.state = state;
    this.sample = sample;
    this.rowCount = rowCount;
    this.root = root;
    pivots = planBranches(root);
    walkCount =
        pivots.isEmpty() || sample.getRowCount() < 2
            ? 0
            : (int) Math.min(rowCount / ROWS_PER_WALK, MAX_WALK_COUNT);
  }

  List<Branch> getPivots() {
    return pivots;
  }

  /** Returns the estimate, or a lower bound of it that is at least {@code sufficientWork}. */
  double estimateWork(double sufficientWork) {
    for (; finishedWalkCount < walkCount && work < sufficientWork; finishedWalkCount++) {
      Group table = new Group(rowCount - 1.0, compareRandomRow());
      double[] priorRates = new double[state.space.getBitCount()];
      for (int bit : root.allowed().toArray()) {
        priorRates[bit] =
            estimateRate(table, bit, Math.pow(2, -state.space.selectivityBits()[bit]));
      }
      work += rowCount * walkNode(root, pivots, table, priorRates, 0) / walkCount;
    }
    return work;
  }

  /** Returns the branches of {@code region}, of whose limit only the last level is applied. */
  private List<Branch> planBranches(PairRegion region) {
    if (region.extensionLimit() == 0) {
      return List.of();
    }
    PairRegion planned =
        new PairRegion(
            region.path(),
            region.allowed(),
            region.excluded(),
            region.rhs().minus(state.cover.findUnrefuted(region.path())),
            region.extensionLimit() == 1 ? 1 : PairRegion.UNLIMITED);
    return state.planBranches(planned, region.allowed().toArray());
  }

  private List<ColumnSet> compareRandomRow() {
    int count = Math.min(MAX_PARTNER_COUNT, sample.getRowCount() - 1);
    int row = random.nextInt(sample.getRowCount());
    int[] rows = new int[count];
    int[] partners = new int[count];
    for (int i = 0; i < count; i++) {
      rows[i] = row;
      partners[i] = (row + 1 + i * ((sample.getRowCount() - 1) / count)) % sample.getRowCount();
    }
    long[][] sets =
        sample
            .compareRows(state.space.listFirstMembers(), new int[0], rows, partners, count)
            .agreeSets();
    List<ColumnSet> agreeSets = new ArrayList<>();
    for (int i = 0; i < sets[0].length; i++) {
      agreeSets.add(ColumnSet.read(sets, i));
    }
    return agreeSets;
  }

  /** Returns the work for one row of {@code group}. It mirrors the reducers' choice of a method. */
  private double walkNode(
      PairRegion region, List<Branch> branches, Group group, double[] priorRates, int depth) {
    double[] subgroupSizes = new double[branches.size()];
    List<Integer> splitIndexes = new ArrayList<>();
    double splitWork = 0;
    double depthFactor = 1;
    for (int i = 0; i < subgroupSizes.length; i++) {
      int column = branches.get(i).column();
      double rate = estimateRate(group, column, priorRates[column]);
      depthFactor *= region.isLimited() ? 1 : 1 + rate / 2;
      subgroupSizes[i] = rate * group.otherRowCount;
      splitWork += 1 + Math.min(subgroupSizes[i] / 2, 1);
      if (subgroupSizes[i] >= MAX_PAIRED_GROUP_SIZE) {
        splitIndexes.add(i);
      }
    }
    double pairWork = group.otherRowCount * Math.min(0.5, estimateDifferingShare(group, region));
    if (depth == MAX_DEPTH || pairWork <= SPLIT_WORK * depthFactor * branches.size()) {
      return pairWork;
    }
    if (splitIndexes.isEmpty()) {
      return splitWork;
    }
    int index = splitIndexes.get(random.nextInt(splitIndexes.size()));
    PairRegion rest = region;
    for (Branch earlier : branches.subList(index + 1, branches.size())) {
      rest = rest.removeColumn(earlier.column());
    }
    Branch branch = branches.get(index);
    PairRegion child =
        rest.requireColumn(state.space.closures().get(branch.column()), branch.rhs());
    Group subgroup =
        new Group(
            subgroupSizes[index],
            group.agreeSets.stream().filter(set -> set.contains(branch.column())).toList());
    return splitWork
        + splitIndexes.size()
            * walkNode(child, planBranches(child), subgroup, priorRates, depth + 1);
  }

  /** Returns the share of {@code group} that agrees with the walk's row on {@code bit}. */
  private static double estimateRate(Group group, int bit, double priorRate) {
    int agreeingCount = 0;
    for (ColumnSet agreeSet : group.agreeSets) {
      agreeingCount += agreeSet.contains(bit) ? 1 : 0;
    }
    return (agreeingCount + PRIOR_PAIR_COUNT * priorRate)
        / (group.agreeSets.size() + PRIOR_PAIR_COUNT);
  }

  /** Returns the share of {@code group} that differs from the walk's row on an RHS. */
  private static double estimateDifferingShare(Group group, PairRegion region) {
    int differingCount = 0;
    for (ColumnSet agreeSet : group.agreeSets) {
      differingCount += agreeSet.containsAll(region.rhs()) ? 0 : 1;
    }
    return (differingCount + 0.5) / (group.agreeSets.size() + 1);
  }
}
