package dev.keymine.kernel.region;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides the allowed columns of a region into a <em>tail</em>, within which the agree sets refute
 * every LHS, and <em>branches</em>. Every open candidate then contains a branch. Not thread-safe.
 *
 * <p>The tail grows greedily, in {@link Refuters}. A column outside it is no branch if one of its
 * {@link Implications#proxies} is outside too, since the branch of that has all its pairs.
 */
public final class BranchPlanner {
  /** Testing a column costs as much as scanning this many more sets. */
  private static final int COLUMN_OVERHEAD_SET_COUNT = 16;

  private final KernelSelector kernels;
  private final List<ColumnSet> closures;
  private final Implications implications;
  private final DecidedRhs decidedRhs;
  private final BooleanSupplier cancelled;
  private final LongConsumer workCounter;
  private final int wordCount;
  private final long[] emptySet;

  private final Refuters refuters;

  /** The sets of a branch whose candidates {@link #nested} looks for. */
  private final SetBuffer branchSets;

  private @Nullable BranchPlanner nested;

  /** A column, and the right-hand sides that are open for it with the tail and earlier branches. */
  public record Branch(int column, ColumnSet rhs) {}

  /**
   * Creates a planner.
   *
   * @param closures by bit, the column and those that it is verified to determine
   * @param cancelled once it is true, long steps end early with more branches than needed
   * @param workCounter receives the words of agree sets that each choice of branches scans at most
   */
  BranchPlanner(
      KernelSelector kernels,
      List<ColumnSet> closures,
      Implications implications,
      BooleanSupplier cancelled,
      LongConsumer workCounter) {
    this.kernels = kernels;
    this.workCounter = workCounter;
    this.closures = closures;
    this.implications = implications;
    decidedRhs = new DecidedRhs(closures, implications.decidedItems());
    this.cancelled = cancelled;
    wordCount = closures.getFirst().words().length;
    emptySet = new long[wordCount];
    refuters = new Refuters(kernels, wordCount);
    branchSets = new SetBuffer(wordCount);
  }

  /**
   * Returns those of {@code sets} that refute something in {@code region}, in word-major layout.
   */
  public static long[][] selectSets(KernelSelector kernels, SetList sets, PairRegion region) {
    int wordCount = sets.getWords().length;
    SetBuffer selected = new SetBuffer(wordCount);
    selected.addRefuting(
        kernels.getKernel(), new SetBuffer(sets.getWords(), sets.size()), 0, sets.size(), region);
    Arrays.setAll(selected.words, w -> Arrays.copyOf(selected.words[w], selected.size));
    return selected.words;
  }

  /** As the other overload, for word-major {@code sets}. */
  public static List<Branch> planBranches(
      KernelSelector kernels,
      long[][] sets,
      PairRegion region,
      int[] order,
      List<ColumnSet> closures,
      Implications implications,
      Compute compute) {
    Compute.TaskGroup tasks = compute.createGroup();
    List<Branch> branches = new ArrayList<>();
    BranchPlanner planner =
        new BranchPlanner(kernels, closures, implications, tasks::hasFailed, _ -> {});
    tasks.submit(() ->
        branches.addAll(planner.planBranches(new SetBuffer(sets, sets[0].length), region, order)));
    tasks.await();
    return branches;
  }

  /**
   * Returns the branches of {@code region} by ascending column. They are to be searched from the
   * last to the first.
   *
   * @param sets agree sets that contain the path, and refute every RHS for the path alone
   * @param order at least the allowed columns, those on which most pairs agree first
   */
  List<Branch> planBranches(SetBuffer sets, PairRegion region, int[] order) {
    return region.extensionLimit() == 0
        ? new ArrayList<>()
        : chooseBranches(sets, region, order, region.isLimited());
  }

  /** Returns whether {@code sets}, which contain its path, leave a candidate in {@code region}. */
  boolean hasCandidate(SetBuffer sets, PairRegion region, int[] order) {
    if (region.rhs().isEmpty()) {
      return false;
    }
    workCounter.accept(
        (long) region.allowed().size() * (sets.size + COLUMN_OVERHEAD_SET_COUNT) * wordCount);
    if (sets.removeRefuted(kernels.getKernel(), emptySet, region.rhs().words().clone())) {
      return true;
    }
    if (region.extensionLimit() <= 1) {
      for (int column : region.extensionLimit() == 0 ? new int[0] : region.allowed().toArray()) {
        if (!findOpenRhs(sets, region, column, region.rhs()).isEmpty()) {
          return true;
        }
      }
      return false;
    }
    if (cancelled.getAsBoolean()) {
      return true;
    }
    PairRegion rest = region;
    for (Branch branch :
        chooseBranches(sets, region, order, /* appliesLimit= */ false).reversed()) {
      if (hasCandidateInSubregion(
          sets, rest.requireColumn(closures.get(branch.column), branch.rhs), order)) {
        return true;
      }
      rest = rest.removeColumn(branch.column);
    }
    return false;
  }

  /** Returns the allowed columns in {@code order} on which a pair of {@code region} can agree. */
  static int[] listUsableColumns(PairRegion region, int[] order, List<ColumnSet> closures) {
    int[] columns = new int[order.length];
    int count = 0;
    for (int column : order) {
      if (region.allowed().contains(column)
          && !intersects(closures.get(column).words(), region.excluded().words())) {
        columns[count++] = column;
      }
    }
    return Arrays.copyOf(columns, count);
  }

  private List<Branch> chooseBranches(
      SetBuffer sets, PairRegion region, int[] order, boolean appliesLimit) {
    long[] rhs = region.rhs().words();
    refuters.loadSets(sets, rhs, decidedRhs.listByColumn(region.path()));
    int[] columns = listUsableColumns(region, order, closures);
    workCounter.accept((long) columns.length * sets.size * wordCount);
    int count = 0;
    long[] open = new long[wordCount];
    // The columns that are not in the tail.
    long[] outside = new long[wordCount];
    for (int column : columns) {
      if (hasProxy(region, column, outside) || refuters.findUnrefuted(column, rhs, open)) {
        columns[count++] = column;
        outside[column >>> 6] |= 1L << column;
      } else {
        refuters.addToTail(column);
      }
    }
    Arrays.sort(columns, 0, count);
    if (appliesLimit) {
      count = retainShortCandidates(sets, region, order, columns, count);
    }
    List<Branch> branches = new ArrayList<>(count);
    long[] proxied = new long[wordCount];
    for (int i = 0; i < count; i++) {
      proxied[columns[i] >>> 6] |= hasProxy(region, columns[i], outside) ? 1L << columns[i] : 0;
    }
    ColumnSet remaining = new ColumnSet(outside).minus(new ColumnSet(proxied));
    int[] proxiedColumns = new ColumnSet(proxied).toArray();
    for (int i = 0; i < count; i++) {
      if (!remaining.contains(columns[i])) {
        continue;
      }
      remaining = remaining.without(columns[i]);
      // Such a column is allowed in the first branch that it determines, and no later one.
      for (int column : proxiedColumns) {
        ColumnSet closure = closures.get(column);
        if (closure.contains(columns[i]) && !intersects(closure.words(), remaining.words())) {
          refuters.addToTail(column);
        }
      }
      if (refuters.findUnrefuted(columns[i], rhs, open)) {
        ColumnSet openRhs = new ColumnSet(open.clone());
        branches.add(
            new Branch(
                columns[i],
                region.extensionLimit() == 1
                    ? findOpenRhs(sets, region, columns[i], openRhs)
                    : openRhs));
      }
      refuters.addToTail(columns[i]);
    }
    return branches;
  }

  /** Under a limit, a column has no proxy, since that would count as a member of its LHS. */
  private boolean hasProxy(PairRegion region, int column, long[] candidates) {
    return !region.isLimited()
        && intersects(implications.proxies().get(column).words(), candidates);
  }

  /**
   * Moves to the tail those of the first {@code count} branch {@code columns} whose candidates all
   * exceed the limit, and returns the number of the others.
   */
  private int retainShortCandidates(
      SetBuffer sets, PairRegion region, int[] order, int[] columns, int count) {
    ColumnSet tail =
        region.allowed().minus(new ColumnSet(emptySet).with(Arrays.copyOf(columns, count)));
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      PairRegion subregion =
          new PairRegion(
                  region.path(), tail, region.excluded(), region.rhs(), region.extensionLimit())
              .requireColumn(closures.get(columns[i]), region.rhs());
      if (hasCandidateInSubregion(sets, subregion, order)) {
        columns[retainedCount++] = columns[i];
      } else {
        tail = tail.with(columns[i]);
        refuters.addToTail(columns[i]);
      }
    }
    return retainedCount;
  }

  private boolean hasCandidateInSubregion(SetBuffer sets, PairRegion subregion, int[] order) {
    if (nested == null) {
      nested = new BranchPlanner(kernels, closures, implications, cancelled, workCounter);
    }
    branchSets.size = 0;
    branchSets.addRefuting(kernels.getKernel(), sets, 0, sets.size, subregion);
    return nested.hasCandidate(branchSets, subregion, order);
  }

  /** Returns the members of {@code rhs} that are open for the path with only {@code column}. */
  private ColumnSet findOpenRhs(SetBuffer sets, PairRegion region, int column, ColumnSet rhs) {
    ColumnSet open = rhs.minus(decidedRhs.listByColumn(region.path()).get(column));
    var _ =
        sets.removeRefuted(
            kernels.getKernel(), new ColumnSet(emptySet).with(column).words(), open.words());
    return open;
  }

  static boolean intersects(long[] first, long[] second) {
    long common = 0;
    for (int w = 0; w < first.length; w++) {
      common |= first[w] & second[w];
    }
    return common != 0;
  }
}
