package dev.keymine.engine.discovery;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.discovery.RegionSearch.Part;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.Region;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Searches several regions at once, so that one uses the network or the driver's cores while the
 * others are reduced, and no reducer idles at the end of a round.
 *
 * <p>Each part runs in a <em>lane</em>, on a {@linkplain SearchState#createRegionState state of its
 * own}. Only the thread that calls this class touches the job's state.
 */
final class RegionScheduler implements AutoCloseable {
  /**
   * Agree sets of running parts reach the job's state, and so a checkpoint, at least this often.
   */
  private static final Duration MERGE_INTERVAL = Duration.ofSeconds(5);

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final Shuffler shuffler;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore narrowPermit = new Semaphore(1);
  private final Semaphore finishedExecutions = new Semaphore(0);
  private final Deque<Shuffler> idleLanes;
  private final int laneCount;

  /** The unfinished tasks. The subsets of a task's region are in earlier ones. */
  private final List<Task> tasks = new ArrayList<>();

  /**
   * The search of one region, which is finished when all of its parts are. Every set of the region
   * that the cover does not refute then holds.
   */
  static final class Search {
    private final ColumnSet rhs;
    private final boolean ofPivot;

    private int openPartCount = 1;
    private int splitCount;

    /**
     * Describes a search for the right-hand sides {@code rhs}.
     *
     * @param ofPivot whether the earlier searches of pivots decide all subsets outside the region.
     *     Any other search decides delegated items.
     */
    Search(ColumnSet rhs, boolean ofPivot) {
      this.rhs = rhs;
      this.ofPivot = ofPivot;
    }
  }

  private static final class Task {
    final Search search;
    final Part part;

    /** Whether it had no candidate, so that only an earlier task can give it one. */
    boolean deferred;

    @Nullable Execution execution;

    Task(Search search, Part part) {
      this.search = search;
      this.part = part;
    }
  }

  private record Execution(
      SearchState state, Shuffler lane, CompletableFuture<List<Part>> heavyParts) {}

  RegionScheduler(ClusterSession session, SearchState state, RowSample sample, Shuffler shuffler) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.shuffler = shuffler;
    idleLanes = new ArrayDeque<>(shuffler.createExtraLanes());
    laneCount = idleLanes.size();
  }

  /** Queues {@code search} of {@code part}, after all others. */
  void submitSearch(Search search, Part part) {
    tasks.add(new Task(search, part));
  }

  /** Runs the queued searches until {@code search} has finished. Later ones keep running. */
  void awaitSearch(Search search) {
    advanceTasks();
    while (search.openPartCount > 0) {
      try {
        var _ = finishedExecutions.tryAcquire(MERGE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
      advanceTasks();
      shuffler.saveProgress();
    }
  }

  int getRunningCount() {
    return laneCount - idleLanes.size();
  }

  /** Stops the running searches, and waits for them. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void advanceTasks() {
    for (Task task : List.copyOf(tasks)) {
      Execution execution = task.execution;
      if (execution != null && execution.heavyParts.isDone()) {
        List<Part> heavyParts = getHeavyParts(execution);
        state.mergeRegionState(execution.state);
        idleLanes.addFirst(execution.lane);
        finishTask(task, heavyParts);
      } else if (execution != null) {
        state.takeAgreeSets(execution.state);
      }
    }

    // Other searches start first, but on half of the lanes, since their small parts mostly wait.
    startOtherTasks(Math.ceilDiv(laneCount, 2));
    startPivotTasks();
    startOtherTasks(laneCount);
  }

  private void startOtherTasks(int maxRunningCount) {
    long runningCount =
        tasks.stream().filter(task -> !task.search.ofPivot && task.execution != null).count();
    for (Task task : tasks) {
      if (!task.search.ofPivot
          && task.execution == null
          && runningCount < maxRunningCount
          && !idleLanes.isEmpty()) {
        startTask(task, idleLanes.removeFirst());
        runningCount++;
      }
    }
  }

  private void startPivotTasks() {
    boolean first = true;
    for (Task task : List.copyOf(tasks)) {
      if (!task.search.ofPivot) {
        continue;
      }
      if (task.execution == null && (first || !task.deferred) && !idleLanes.isEmpty()) {
        if (hasCandidates(task.part.region())) {
          startTask(task, idleLanes.removeFirst());
        } else if (first) {
          finishTask(task, List.of());
          continue;
        } else {
          task.deferred = true;
        }
      }
      first = false;
    }
  }

  /** Returns whether {@code region} has open candidates that are minimal in the whole lattice. */
  private boolean hasCandidates(Region region) {
    Candidates candidates =
        state.enumerateOpenCandidates(
            region, Math.min(state.getBatchSize(), RegionSearch.MAX_INSPECTED_CANDIDATE_COUNT));
    List<Item> open = state.findOpenItems(candidates);
    return open == null || !open.isEmpty();
  }

  private void startTask(Task task, Shuffler lane) {
    SearchState regionState =
        state.createRegionState(
            task.part.region().required(), task.search.rhs, lane.getLargeWaveCount());
    if (!task.search.ofPivot) {
      regionState.setDelegatedItems(List.of());
    }
    int splitCount = task.search.splitCount;
    CompletableFuture<List<Part>> heavyParts = new CompletableFuture<>();
    task.execution = new Execution(regionState, lane, heavyParts);
    session.statistics.addCount("concurrent_parts", 1);
    executor.execute(() -> {
      Futures.completeWith(
          heavyParts,
          () ->
              new RegionSearch(session, regionState, sample, lane, narrowPermit)
                  .searchPart(task.part, splitCount, List.of()));
      finishedExecutions.release();
    });
  }

  /** Returns the result of a finished execution, or throws its failure with the type unchanged. */
  private static List<Part> getHeavyParts(Execution execution) {
    if (execution.heavyParts.isCompletedExceptionally()
        && execution.heavyParts.exceptionNow() instanceof RuntimeException failure) {
      throw failure;
    }
    return Futures.await(execution.heavyParts);
  }

  private void finishTask(Task task, List<Part> heavyParts) {
    Search search = task.search;
    int index = tasks.indexOf(task);
    tasks.remove(index);
    tasks.addAll(index, heavyParts.stream().map(part -> new Task(search, part)).toList());
    search.splitCount += heavyParts.isEmpty() ? 0 : 1;
    search.openPartCount += heavyParts.size() - 1;
  }
}
