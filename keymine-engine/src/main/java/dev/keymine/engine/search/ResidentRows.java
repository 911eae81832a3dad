package dev.keymine.engine.search;

import dev.keymine.engine.shuffle.StreamInput;
import dev.keymine.engine.validation.ValidateRows;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One wide stream of a wave, on which batches of candidates are validated until it is finished. */
final class ResidentRows {
  private static final int MAX_PARTITION_COUNT = 2048;
  private static final int MIN_PARTITION_ROW_COUNT = 64;
  private static final int PARTITIONS_PER_THREAD = 16;

  private final ClusterSession session;
  private final Knowledge knowledge;
  private final StreamInput input;
  private final ColumnSet route;
  private final ColumnSet sentColumns;
  private final List<ValidateRows.Reducer> reducers = new ArrayList<>();

  ResidentRows(
      ClusterSession session,
      Knowledge knowledge,
      Wave wave,
      int streamIndex,
      ColumnSet route,
      ColumnSet sentColumns) {
    this.session = session;
    this.knowledge = knowledge;
    this.input = wave.getInput(streamIndex);
    this.route = route;
    this.sentColumns = sentColumns;
    int chunkRowCount = session.config.validation().chunkRowCount();
    for (int i = 0; i < wave.reducerIds().size(); i++) {
      long recordCount = wave.getRecordCount(streamIndex, i);
      long parallelCount =
          Math.min(
              recordCount / MIN_PARTITION_ROW_COUNT,
              (long) PARTITIONS_PER_THREAD * session.getWorkerThreadCount());
      int partitionCount =
          Math.clamp(Math.max(recordCount / chunkRowCount, parallelCount), 1, MAX_PARTITION_COUNT);
      if (recordCount > 1) {
        reducers.add(
            new ValidateRows.Reducer(
                wave.reducerIds().get(i), recordCount, new boolean[partitionCount], 0));
      }
    }
  }

  /** Returns the reducers that have a pair of rows, with none of their partitions finished. */
  List<ValidateRows.Reducer> getReducers() {
    return reducers;
  }

  long getRecordCount() {
    long count = 0;
    for (ValidateRows.Reducer reducer : reducers) {
      count += reducer.recordCount();
    }
    return count;
  }

  /**
   * Returns the reducers with all partitions skipped but those between two fractions of their
   * number.
   */
  static List<ValidateRows.Reducer> selectSlice(
      List<ValidateRows.Reducer> reducers, double start, double end) {
    List<ValidateRows.Reducer> slice = new ArrayList<>();
    for (ValidateRows.Reducer reducer : reducers) {
      boolean[] skipped = new boolean[reducer.finished().length];
      Arrays.fill(skipped, true);
      Arrays.fill(
          skipped,
          (int) Math.ceil(start * skipped.length),
          (int) Math.ceil(end * skipped.length),
          false);
      slice.add(new ValidateRows.Reducer(reducer.workerId(), reducer.recordCount(), skipped, 0));
    }
    slice.removeIf(ValidateRows.Reducer::isFinished);
    return slice;
  }

  /** Validates {@code candidates} once. The reply lists only the reducers that are not finished. */
  ValidateRows.Reply validateCandidates(
      ItemBlock candidates,
      Anomaly[] anomalies,
      List<ValidateRows.Reducer> pending,
      long witnessBudget) {
    if (pending.isEmpty()) {
      return new ValidateRows.Reply(new long[candidates.wordCount()][0], pending, null);
    }
    ValidateRows.Task task =
        new ValidateRows.Task(
            input,
            route,
            sentColumns,
            knowledge.space.close(route).minus(route),
            knowledge.space.weights(),
            anomalies,
            candidates,
            knowledge.cover.getRhs(),
            Math.clamp(witnessBudget / pending.size(), 1, Integer.MAX_VALUE),
            session.config.validation());
    // The root of the tree is the driver's own worker if possible, which saves a hop.
    List<ValidateRows.Reducer> ordered = new ArrayList<>(pending);
    String ownId = session.context.config().workerId();
    ordered.sort((a, b) -> Boolean.compare(b.workerId().equals(ownId), a.workerId().equals(ownId)));
    ValidateRows.Reply reply =
        session
            .getTransport()
            .call(ordered.getFirst().workerId(), new ValidateRows(session.tag, task, ordered));
    if (reply.failedReducerId() != null) {
      throw session.excludeReducer(reply.failedReducerId());
    }
    List<ValidateRows.Reducer> unfinished = new ArrayList<>(reply.reducers());
    unfinished.removeIf(ValidateRows.Reducer::isFinished);
    if (unfinished.isEmpty() && pending.size() == reducers.size()) {
      List<ReducerSpeeds.Measurement> measurements = new ArrayList<>();
      for (ValidateRows.Reducer reducer : reply.reducers()) {
        measurements.add(
            new ReducerSpeeds.Measurement(
                reducer.workerId(), reducer.recordCount(), reducer.elapsedNanos()));
      }
      session.speeds.updateSpeeds(measurements);
    }
    return new ValidateRows.Reply(reply.agreeSets(), unfinished, null);
  }
}
