package dev.keymine.engine.search.region.round;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One wide stream of a wave, on which the reducers search regions. Thread-safe. */
public final class WaveSearch {
  private static final int MAX_PARTITION_COUNT = 256;

  /** A partition has at least this many chunks. */
  private static final int CHUNKS_PER_PARTITION = 4;

  /** Each slice of a wave ends at this many times the partitions of the one before. */
  private static final int SLICE_GROWTH = 4;

  /** The first slice is omitted if the largest bucket has over this many times its rows. */
  private static final int MAX_BUCKET_SLICE_RATIO = 2;

  private final ClusterSession session;
  private final SearchState state;
  private final TaskSender tasks;
  private final Wave wave;
  private final int streamIndex;

  /** By reducer index, its number of partitions, or 0 if it has no pair of rows. */
  private final int[] partitionCounts;

  public WaveSearch(
      ClusterSession session,
      SearchState state,
      Wave wave,
      int streamIndex,
      ColumnSet sentColumns) {
    this.session = session;
    this.state = state;
    tasks = new TaskSender(session, state, wave.getSlotIndex(), sentColumns);
    this.wave = wave;
    this.streamIndex = streamIndex;
    int partitionRowCount = CHUNKS_PER_PARTITION * session.config.validation().chunkRowCount();
    partitionCounts = new int[wave.getReducerCount()];
    for (int i = 0; i < partitionCounts.length; i++) {
      long recordCount = wave.getReducerInput(i).getRecordCount(streamIndex);
      partitionCounts[i] =
          recordCount < 2 ? 0 : Math.clamp(recordCount / partitionRowCount, 1, MAX_PARTITION_COUNT);
    }
  }

  /**
   * Finishes {@code regionTask} on all rows of the wave. A wave of several reducers can serve no
   * further task.
   *
   * @param sliced whether small slices go first. Reducers do not see each other's agree sets, and
   *     so report many that are not maximal while the cover knows little of the region.
   */
  public void searchTask(RegionTask regionTask, boolean sliced) {
    RoundMonitor monitor = new RoundMonitor(session, state, regionTask.region());
    int start = 0;
    int maxCount = Arrays.stream(partitionCounts).reduce(1, Math::max);
    int firstEnd = Math.ceilDiv(maxCount, SLICE_GROWTH * SLICE_GROWTH);
    // All reducers would wait for one whose slice has a large group.
    double minEnd = maxCount * wave.getLargestBucketShare() / MAX_BUCKET_SLICE_RATIO;
    while (firstEnd < Math.min(minEnd, maxCount)) {
      firstEnd *= SLICE_GROWTH;
    }
    for (int end = sliced && partitionCounts.length > 1 ? firstEnd : MAX_PARTITION_COUNT;
        start < MAX_PARTITION_COUNT;
        end *= SLICE_GROWTH) {
      Map<Integer, boolean[]> pending = selectPartitions(start, end);
      while (!pending.isEmpty()) {
        boolean isLastSlice = end >= maxCount;
        addReplies(
            regionTask,
            pending,
            monitor.monitorRound(
                listWorkerIds(pending),
                () ->
                    runRound(regionTask, pending, isLastSlice, RoundTask.UNLIMITED_PLANNING_WORK)));
      }
      start = end;
    }
  }

  /**
   * Searches {@code regionTask} until a witness budget is spent or {@link
   * RoundTask#planningWorkLimit} is exceeded, and returns whether it is finished.
   */
  public boolean trySearchTask(RegionTask regionTask, long planningWorkLimit) {
    Map<Integer, boolean[]> pending = selectPartitions(0, MAX_PARTITION_COUNT);
    if (!pending.isEmpty()) {
      addReplies(
          regionTask,
          pending,
          runRound(regionTask, pending, /* isLastSlice= */ false, planningWorkLimit));
    }
    return pending.isEmpty();
  }

  /** Returns, by the index of each reducer with a partition in the range, which ones to skip. */
  private Map<Integer, boolean[]> selectPartitions(int start, int end) {
    Map<Integer, boolean[]> skippedByReducer = new TreeMap<>();
    for (int i = 0; i < partitionCounts.length; i++) {
      if (start < partitionCounts[i]) {
        boolean[] skipped = new boolean[partitionCounts[i]];
        Arrays.fill(skipped, true);
        Arrays.fill(skipped, start, Math.min(end, skipped.length), false);
        skippedByReducer.put(i, skipped);
      }
    }
    return skippedByReducer;
  }

  private List<String> listWorkerIds(Map<Integer, boolean[]> pending) {
    return pending.keySet().stream()
        .map(index -> wave.getReducerInput(index).getWorkerId())
        .toList();
  }

  /** Searches the {@code pending} partitions once. */
  private List<RoundResult> runRound(
      RegionTask regionTask,
      Map<Integer, boolean[]> pending,
      boolean isLastSlice,
      long planningWorkLimit) {
    TaskSender.SentTask task =
        tasks.sendTask(
            regionTask,
            wave.getReducerInput(0).getInput(streamIndex),
            listWorkerIds(pending),
            planningWorkLimit);
    return wave.callReducers(
        List.copyOf(pending.keySet()),
        (index, rows) ->
            task.createRequest(
                rows.getInput(streamIndex),
                rows.getRecordCount(streamIndex),
                Objects.requireNonNull(pending.get(index))),
        reply -> isLastSlice && reply.isFinished());
  }

  /** Adds the agree sets of a round, and removes from {@code pending} what it has finished. */
  private void addReplies(
      RegionTask regionTask, Map<Integer, boolean[]> pending, List<RoundResult> replies) {
    List<Integer> indexes = List.copyOf(pending.keySet());
    tasks.addReplies(regionTask, replies);
    for (int i = 0; i < replies.size(); i++) {
      pending.put(indexes.get(i), replies.get(i).finished());
      if (replies.get(i).isFinished()) {
        pending.remove(indexes.get(i));
      }
    }
  }
}
