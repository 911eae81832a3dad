package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.job.WorkerCapacity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers for the tasks of one stage. The lock of the {@link ReducerPool} guards it.
 */
final class ReducerChooser {
  /** Workers that join or leave are noticed after this long. */
  private static final long REFRESH_NANOS = Duration.ofMillis(100).toNanos();

  /** A task that exceeds all capacities goes to a worker with this share of the largest one. */
  private static final double LARGEST_SHARE = 0.75;

  private final ReducerPool pool;
  private final Supplier<List<WorkerCapacity>> listCandidates;
  private final int maxMemberCount;

  /** The workers that have had a task of the stage, and so may have its plans. */
  private final Set<Reducer> members = new HashSet<>();

  private List<Reducer> candidates = List.of();
  private long refreshNanos;

  /** {@code listCandidates} returns the usable workers, the preferred ones first. */
  ReducerChooser(
      ReducerPool pool, Supplier<List<WorkerCapacity>> listCandidates, int maxMemberCount) {
    this.pool = pool;
    this.listCandidates = listCandidates;
    this.maxMemberCount = maxMemberCount;
  }

  /**
   * Returns the worker with the fewest tasks that {@code filter} accepts, if any.
   *
   * @param minTaskBytes unless no worker has that much memory, the size that it must be able to
   *     take
   */
  @Nullable Reducer chooseReducer(double minTaskBytes, Predicate<Reducer> filter) {
    return chooseReducer(minTaskBytes, maxMemberCount, filter);
  }

  /**
   * Returns a worker without a task. {@code mayAddMember} lifts the stage's limit of reducers, as
   * does a limit of one.
   */
  @Nullable Reducer chooseIdleReducer(double minTaskBytes, boolean mayAddMember) {
    return chooseReducer(
        minTaskBytes,
        mayAddMember || maxMemberCount == 1 ? Integer.MAX_VALUE : maxMemberCount,
        reducer -> reducer.getTaskCount() == 0);
  }

  private @Nullable Reducer chooseReducer(
      double minTaskBytes, int memberLimit, Predicate<Reducer> filter) {
    List<Reducer> usable = listUsableReducers();
    double maxCapacityBytes = 0;
    for (Reducer reducer : usable) {
      maxCapacityBytes = Math.max(maxCapacityBytes, reducer.getCapacityBytes());
    }
    double requiredBytes = Math.min(minTaskBytes, LARGEST_SHARE * maxCapacityBytes);
    usable.removeIf(reducer -> reducer.getCapacityBytes() < requiredBytes);
    int memberCount = 0;
    for (Reducer reducer : usable) {
      memberCount += members.contains(reducer) ? 1 : 0;
    }
    Reducer best = null;
    int minRank = Integer.MAX_VALUE;
    for (Reducer reducer : usable) {
      boolean isMember = members.contains(reducer);
      int rank = 2 * reducer.getTaskCount() + (isMember ? 0 : 1);
      if (rank < minRank && (isMember || memberCount < memberLimit) && filter.test(reducer)) {
        best = reducer;
        minRank = rank;
      }
    }
    return best;
  }

  void addMember(Reducer reducer) {
    members.add(reducer);
  }

  int countMembers() {
    return members.size();
  }

  void invalidateCandidates() {
    candidates = List.of();
  }

  /** If all workers are backing off, the retries of the stage set the pace instead. */
  private List<Reducer> listUsableReducers() {
    long nowNanos = System.nanoTime();
    if (candidates.isEmpty() || nowNanos - refreshNanos > REFRESH_NANOS) {
      candidates = new ArrayList<>();
      for (WorkerCapacity worker : listCandidates.get()) {
        candidates.add(pool.getReducer(worker));
      }
      refreshNanos = nowNanos;
    }
    List<Reducer> usable = new ArrayList<>(candidates);
    usable.removeIf(reducer -> reducer.isBackingOff(nowNanos));
    if (usable.isEmpty()) {
      usable.addAll(candidates);
      usable.removeIf(reducer -> reducer.getTaskCount() > 0);
    }
    return usable;
  }
}
