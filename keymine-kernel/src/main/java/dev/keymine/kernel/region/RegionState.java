package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one reducer keeps of a region from one {@link RegionRound} to the next: its agree sets and
 * its plans. The public methods may be called while a round runs.
 */
public final class RegionState {
  /** Fewer sets are indexed on the calling thread. */
  private static final int MAX_SMALL_SET_COUNT = 1024;

  /** The task's sets, the index with its bitmaps, and the plan of the whole region. */
  private static final int SET_COPY_COUNT = 4;

  final KernelSelector kernels;
  final RoundTask task;
  final SetIndex sets;
  private final int setWordCount;

  // Only the running round uses these.
  RowComparator comparator;
  RowComparator alignedComparator;
  PlanTree tree;
  long treeWorkCount;
  @Nullable PlanNode root;

  /** The columns of the comparators. The screens of {@link #tree} read no others. */
  private ColumnSet sentColumns;

  private final Semaphore reportPermit = new Semaphore(1);

  /** The sets that the rounds have found, less those that were reported. */
  @GuardedBy("this")
  private SetList witnesses;

  private RegionState(KernelSelector kernels, RoundTask task) {
    this.kernels = kernels;
    this.task = task;
    setWordCount = task.agreeSets().length;
    sentColumns = task.sentColumns();
    comparator = new RowComparator(kernels, task, /* aligned= */ false);
    alignedComparator = new RowComparator(kernels, task, /* aligned= */ true);
    sets = new SetIndex(kernels, task);
    tree = new PlanTree(setWordCount, task.agreeSets()[0].length);
    witnesses = new SetList(setWordCount);
  }

  public static RegionState create(KernelSelector kernels, RoundTask task, Compute compute) {
    return task.agreeSets()[0].length <= MAX_SMALL_SET_COUNT
        ? new RegionState(kernels, task)
        : compute.call(() -> new RegionState(kernels, task));
  }

  /** Adds word-major agree sets that others have found. The rounds prune by them from now on. */
  public void addSets(long[][] agreeSets) {
    sets.addSets(agreeSets);
  }

  /**
   * Passes the maximal ones of the unreported witnesses to {@code report}. They count as reported
   * once that has returned, and a concurrent call waits until then.
   */
  public void reportWitnesses(Compute compute, Consumer<PackedSets> report) {
    Futures.runWithPermits(
        reportPermit,
        1,
        () -> {
          long[][] found = copyWitnesses();
          report.accept(
              PackedSets.packSets(
                  MaximalSetFilter.retainMaximal(found, task.coverRhs(), compute), compute));
          removeWitnesses(found[0].length);
        });
  }

  /** Returns the memory that this state takes between two rounds. */
  public long countBytes() {
    return (long) SET_COPY_COUNT * Long.BYTES * setWordCount * countSets() + tree.getByteCount();
  }

  /** Returns whether the records of {@code roundTask} omit columns; see {@link OpenPairs}. */
  public boolean isPartial(RoundTask roundTask) {
    return !roundTask.sentColumns().equals(task.sentColumns());
  }

  /** Prepares a round on the records of {@code roundTask}. */
  void selectRecords(RoundTask roundTask) {
    if (!roundTask.sentColumns().equals(sentColumns)) {
      if (!roundTask.sentColumns().containsAll(sentColumns)) {
        dropPlans();
      }
      comparator = new RowComparator(kernels, roundTask, /* aligned= */ false);
      alignedComparator = new RowComparator(kernels, roundTask, /* aligned= */ true);
      sentColumns = roundTask.sentColumns();
    }
  }

  void dropPlans() {
    tree = new PlanTree(setWordCount, countSets());
    treeWorkCount = 0;
    root = null;
  }

  long countSets() {
    return (long) task.agreeSets()[0].length + sets.countAddedSets();
  }

  /** A set is listed for a report before any thread can prune by it. */
  void addWitness(long[] agreeSet) {
    synchronized (this) {
      witnesses.add(agreeSet);
    }
    sets.addSet(agreeSet);
  }

  private synchronized long[][] copyWitnesses() {
    return SetList.concatenate(setWordCount, List.of(witnesses));
  }

  private synchronized void removeWitnesses(int count) {
    SetList rest = new SetList(setWordCount);
    for (int i = count; i < witnesses.size(); i++) {
      rest.add(witnesses.getWords(), i);
    }
    witnesses = rest;
  }
}
