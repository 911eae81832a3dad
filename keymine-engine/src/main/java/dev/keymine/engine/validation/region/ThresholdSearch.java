package dev.keymine.engine.validation.region;

import dev.keymine.engine.validation.protocol.PairRegion;
import dev.keymine.engine.validation.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Finds, for each RHS of a region, a weight below which every LHS is refuted, apart from the
 * supersets of a few <em>exceptions</em>, which are mostly real dependencies.
 */
final class ThresholdSearch {
  private static final int MAX_EXCEPTION_COUNT = 8;

  /** Light left-hand sides have many refuting sets, so the search starts with a sample of them. */
  private static final int SAMPLED_SET_COUNT = 8192;

  private static final int SETS_PER_REFILL = 128;
  private static final int NODE_COST = 2048;

  /** By bit of the first word. That of the key bit also applies to the later words. */
  final int[] thresholds = new int[Long.SIZE];

  final List<Candidate> exceptions = new ArrayList<>();

  /** In scanned sets. */
  long cost;

  private final RoundState round;
  private final BranchPlanner planner;
  private final ColumnWeights weights;
  private final PairSample sample;
  private final int[] order;
  private final long maxCost;
  private final List<SetBuffer> setsByDepth = new ArrayList<>();
  private final SetBuffer selected;
  private final List<Integer> path = new ArrayList<>();

  /** By weight, the right-hand sides whose threshold is not above it. */
  private final ColumnSet[] finishedRhs;

  /**
   * No LHS with {@code columns} was searched for {@code rhs}. The lightest open one may have {@code
   * weight}.
   */
  record Candidate(ColumnSet columns, ColumnSet rhs, int weight) {}

  /** {@code selected} is scratch space. */
  ThresholdSearch(
      RoundState round,
      BranchPlanner planner,
      SetBuffer selected,
      ColumnWeights weights,
      PairSample sample,
      int[] order,
      int maxThreshold,
      long maxCost) {
    this.round = round;
    this.planner = planner;
    this.selected = selected;
    this.weights = weights;
    this.order = order;
    this.sample = sample;
    this.maxCost = maxCost;
    Arrays.fill(thresholds, maxThreshold);
    finishedRhs = new ColumnSet[maxThreshold];
    Arrays.fill(finishedRhs, weights.ones().retainBelow(0));
  }

  /** Returns whether the search has finished within its cost. */
  boolean searchRegion(PairRegion region) {
    setsByDepth.add(new SetBuffer(selected.words.length));
    addSets(region, SAMPLED_SET_COUNT);
    return visitRegion(region, 0);
  }

  private boolean visitRegion(PairRegion region, int weight) {
    SetBuffer sets = setsByDepth.get(path.size());
    ColumnSet open = sets.findUnrefuted(region.rhs());
    while (!open.isEmpty()
        && addSets(region.removeRhs(region.rhs().minus(open)), SETS_PER_REFILL)) {
      open = sets.findUnrefuted(open);
    }
    if (!open.isEmpty()) {
      explainCandidate(open);
    }
    List<ColumnSet> closures = round.task.closures();
    int[] light = new int[order.length];
    int lightCount = 0;
    for (int column : order) {
      if (region.allowed().contains(column)
          && weight + weights.sumWeights(closures.get(column), region.path())
              < finishedRhs.length) {
        light[lightCount++] = column;
      }
    }
    PairRegion rest = region.removeRhs(open);
    cost += NODE_COST + 8L * sets.size;
    if (setsByDepth.size() == path.size() + 1) {
      setsByDepth.add(new SetBuffer(selected.words.length));
    }
    SetBuffer partSets = setsByDepth.get(path.size() + 1);
    for (Branch branch :
        planner.planBranches(sets, rest, Arrays.copyOf(light, lightCount)).reversed()) {
      ColumnSet closure = closures.get(branch.column());
      int partWeight = weight + weights.sumWeights(closure, region.path());
      ColumnSet rhs = branch.rhs().minus(finishedRhs[partWeight]);
      PairRegion part = rest.requireColumn(closure, rhs);
      for (Candidate exception : exceptions) {
        if (part.path().containsAll(exception.columns)) {
          part = part.removeRhs(exception.rhs);
        }
      }
      rest = rest.removeColumn(branch.column());
      if (!part.rhs().isEmpty()) {
        partSets.size = 0;
        partSets.addRefuting(sets, 0, sets.size, part);
        cost += sets.size;
        path.add(branch.column());
        if (cost > maxCost || round.isCancelled() || !visitRegion(part, partWeight)) {
          return false;
        }
        path.removeLast();
      }
    }
    return true;
  }

  /** Gives the regions of the path some sets of {@code region}, and returns whether it has any. */
  private boolean addSets(PairRegion region, int maxCount) {
    cost += round.sets.selectSets(region, selected);
    for (int depth = 0; depth <= path.size(); depth++) {
      for (int i = 0; i < selected.size; i += Math.ceilDiv(selected.size, maxCount)) {
        setsByDepth.get(depth).addSet(selected, i);
      }
    }
    return selected.size > 0;
  }

  /**
   * Makes exceptions of the smallest parts of the path that nearly determine its open {@code rhs}.
   */
  private void explainCandidate(ColumnSet rhs) {
    ColumnSet empty = rhs.retainBelow(0);
    ColumnSet rest = rhs;
    for (int distance = 0; distance < path.size(); distance++) {
      for (int i = path.size() - 1; i >= distance && !rest.isEmpty(); i--) {
        ColumnSet lhs = empty.with(path.get(i), path.get(i - distance));
        ColumnSet determined = sample.findDetermined(lhs, rest);
        cost += NODE_COST;
        if (!determined.isEmpty()) {
          addException(lhs, determined);
          rest = rest.minus(determined);
        }
      }
    }
    if (!rest.isEmpty()) {
      addException(empty.with(path.stream().mapToInt(Integer::intValue).toArray()), rest);
    }
  }

  /** Beyond the limit, the heaviest exception lowers the thresholds of its right-hand sides. */
  private void addException(ColumnSet columns, ColumnSet openRhs) {
    ColumnSet merged =
        exceptions.stream()
            .filter(other -> other.columns.equals(columns))
            .map(Candidate::rhs)
            .reduce(openRhs, ColumnSet::union);
    exceptions.removeIf(
        other -> other.columns.containsAll(columns) && merged.containsAll(other.rhs));
    ColumnSet closure =
        Arrays.stream(columns.toArray())
            .mapToObj(round.task.closures()::get)
            .reduce(columns, ColumnSet::union);
    exceptions.add(
        new Candidate(columns, merged, weights.sumWeights(closure, columns.retainBelow(0))));
    exceptions.sort(Comparator.comparingInt(Candidate::weight));
    if (exceptions.size() <= MAX_EXCEPTION_COUNT) {
      return;
    }
    Candidate heaviest = exceptions.removeLast();
    ColumnSet rhs =
        heaviest.rhs.equals(heaviest.rhs.retainBelow(Long.SIZE).without(ItemBlock.KEY_BIT))
            ? heaviest.rhs
            : round.task.region().rhs().with(ItemBlock.KEY_BIT);
    for (int bit : rhs.retainBelow(Long.SIZE).toArray()) {
      thresholds[bit] = Math.min(thresholds[bit], heaviest.weight);
    }
    for (int weight = heaviest.weight; weight < finishedRhs.length; weight++) {
      finishedRhs[weight] = finishedRhs[weight].union(rhs);
    }
    exceptions.removeIf(other -> finishedRhs[other.weight].containsAll(other.rhs));
  }
}
