package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One wide stream of a wave, on which batches of candidates are validated until it is finished. */
final class WaveValidator {
  private static final int MAX_PARTITION_COUNT = 2048;
  private static final int MIN_PARTITION_ROW_COUNT = 64;
  private static final int PARTITIONS_PER_THREAD = 16;

  private final TaskSender tasks;
  private final Wave wave;
  private final int streamIndex;
  private final ColumnSet route;

  private final List<Reducer> reducers = new ArrayList<>();

  /**
   * The progress of one of the wave's reducers.
   *
   * @param finished by partition, whether to skip it
   */
  record Reducer(int index, boolean[] finished) {
    boolean isFinished() {
      for (boolean partitionFinished : finished) {
        if (!partitionFinished) {
          return false;
        }
      }
      return true;
    }
  }

  /** The outcome of one validation of a batch. */
  record Round(long[][] agreeSets, List<Reducer> unfinished) {}

  WaveValidator(
      ClusterSession session,
      SearchState state,
      Wave wave,
      int streamIndex,
      ColumnSet route,
      ColumnSet sentColumns) {
    tasks = new TaskSender(session, state, wave.getLaneIndex(), route, sentColumns);
    this.wave = wave;
    this.streamIndex = streamIndex;
    this.route = route;

    int chunkRowCount = session.config.validation().chunkRowCount();
    for (int i = 0; i < wave.getReducerCount(); i++) {
      long recordCount = wave.getPart(i).getRecordCount(streamIndex);
      long parallelCount =
          Math.min(
              recordCount / MIN_PARTITION_ROW_COUNT,
              (long) PARTITIONS_PER_THREAD * session.workers.getMaxThreadCount());
      int partitionCount =
          Math.clamp(Math.max(recordCount / chunkRowCount, parallelCount), 1, MAX_PARTITION_COUNT);
      if (recordCount > 1) {
        reducers.add(new Reducer(i, new boolean[partitionCount]));
      }
    }
  }

  /** Returns the reducers that have a pair of rows, with none of their partitions finished. */
  List<Reducer> getReducers() {
    return reducers;
  }

  long getRecordCount() {
    long count = 0;
    for (Reducer reducer : reducers) {
      count += wave.getPart(reducer.index()).getRecordCount(streamIndex);
    }
    return count;
  }

  /**
   * Returns the reducers with all partitions skipped but those between two fractions of their
   * number.
   */
  static List<Reducer> selectSlice(List<Reducer> reducers, double start, double end) {
    List<Reducer> slice = new ArrayList<>();
    for (Reducer reducer : reducers) {
      boolean[] skipped = new boolean[reducer.finished().length];
      Arrays.fill(skipped, true);
      Arrays.fill(
          skipped,
          (int) Math.ceil(start * skipped.length),
          (int) Math.ceil(end * skipped.length),
          false);
      slice.add(new Reducer(reducer.index(), skipped));
    }
    slice.removeIf(Reducer::isFinished);
    return slice;
  }

  /** Returns the number of pairs if all rows of each reducer were one group. */
  double getMaxPairCount() {
    double pairCount = 0;
    for (Reducer reducer : reducers) {
      pairCount +=
          Math.pow((double) wave.getPart(reducer.index()).getRecordCount(streamIndex), 2) / 2;
    }
    return pairCount;
  }

  /** Validates the dependency of {@code rhs} on the route, once and on all partitions. */
  Round validateRoute(ColumnSet rhs, long witnessBudget) {
    return validateCandidates(
        Item.toBlock(route.words().length, List.of(new Item(route, rhs))),
        new Anomaly[0],
        reducers,
        witnessBudget);
  }

  /** Validates {@code candidates} once on the unfinished partitions of {@code pending}. */
  Round validateCandidates(
      ItemBlock candidates, Anomaly[] anomalies, List<Reducer> pending, long witnessBudget) {
    if (pending.isEmpty()) {
      return new Round(new long[candidates.wordCount()][0], pending);
    }
    Map<Integer, boolean[]> finishedByReducer = new LinkedHashMap<>();
    List<String> workerIds = new ArrayList<>();
    for (Reducer reducer : pending) {
      finishedByReducer.put(reducer.index(), reducer.finished());
      workerIds.add(wave.getPart(reducer.index()).getWorkerId());
    }
    TaskSender.SentTask task =
        tasks.sendTask(
            tasks.createTask(
                wave.getPart(0).getInput(streamIndex),
                candidates,
                anomalies,
                witnessBudget / pending.size()),
            workerIds);
    List<ValidateRows.Reply> replies =
        wave.callReducers(
            List.copyOf(finishedByReducer.keySet()),
            (index, part) ->
                task.createRequest(
                    part.getInput(streamIndex),
                    part.getRecordCount(streamIndex),
                    Objects.requireNonNull(finishedByReducer.get(index))));
    List<Reducer> unfinished = new ArrayList<>();
    for (int i = 0; i < replies.size(); i++) {
      unfinished.add(new Reducer(pending.get(i).index(), replies.get(i).finished()));
    }
    unfinished.removeIf(Reducer::isFinished);
    return new Round(tasks.mergeReplies(replies), unfinished);
  }
}
