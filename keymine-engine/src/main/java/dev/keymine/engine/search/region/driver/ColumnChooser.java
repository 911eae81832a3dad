package dev.keymine.engine.search.region.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the columns with which each task of one region is loaded, by what the earlier tasks have
 * found. No choice changes the result. Thread-safe.
 */
final class ColumnChooser {
  /** While tasks find a new set for fewer rows, too many pairs would be fetched. */
  private static final int MIN_ROWS_PER_NEW_SET = 5;

  /** A smaller saving does not repay the messages of the fetch. */
  private static final double MAX_PARTIAL_SHARE = 0.92;

  /**
   * The kernel cannot skip the pairs that agree on an omitted column, so this share of the pairs of
   * the route may do so at most.
   */
  private static final double MAX_AGREEMENT_RATE = 1.0 / 24;

  private static final int MAX_SAMPLE_ROW_COUNT = 4096;

  /** A column's rate in the whole table weighs as much as this many pairs of the route. */
  private static final int TABLE_RATE_WEIGHT = 32;

  private final ClusterSession session;
  private final Function<ColumnSet, RecordLayout> createLayout;
  private final ColumnSet wideColumns;

  /** The counter of the region's bytes. */
  final String bytesCounter;

  @GuardedBy("this")
  private ColumnSet omittedColumns;

  /** Whether the latest task has found few new sets. */
  @GuardedBy("this")
  private boolean findsFewSets;

  ColumnChooser(
      ClusterSession session,
      SearchState state,
      StreamFactory streams,
      RowSample sample,
      RegionTask task,
      Function<ColumnSet, RecordLayout> createLayout) {
    this.session = session;
    this.createLayout = createLayout;
    wideColumns = streams.getWideColumns(task.route());
    bytesCounter = task.isWithinCell() ? "heavy_value_bytes" : "light_value_bytes";

    ColumnSet omitted =
        task.region().findDifferingColumns(wideColumns.minus(task.route()), state.space.closures());

    if (!omitted.isEmpty() && !session.config.forcesPartialRecords()) {
      RowSample rows = sample.selectRows(task.scope(), MAX_SAMPLE_ROW_COUNT);
      long pairCount = rows.countValues(streams.getColumnIndexes(task.route())).pairCount();
      for (int column : omitted.toArray()) {
        double agreeingCount =
            rows.countValues(streams.getColumnIndexes(task.route().with(column))).pairCount()
                + TABLE_RATE_WEIGHT * Math.pow(2, -state.space.selectivityBits()[column]);
        if (agreeingCount > MAX_AGREEMENT_RATE * (pairCount + TABLE_RATE_WEIGHT)) {
          omitted = omitted.without(column);
        }
      }
    }
    omittedColumns = omitted;
  }

  /** Returns null for whole records. */
  synchronized @Nullable RecordLayout chooseLayout() {
    if (omittedColumns.isEmpty()) {
      return null;
    }

    RecordLayout layout = createLayout.apply(wideColumns.minus(omittedColumns));
    return session.config.forcesPartialRecords()
            || (findsFewSets
                && layout.getByteCount()
                    <= MAX_PARTIAL_SHARE * createLayout.apply(wideColumns).getByteCount())
        ? layout
        : null;
  }

  /** Also counts the round's fetch in the statistics. */
  synchronized void recordRound(LoadedTask task, ValidateRows.Reply reply) {
    findsFewSets = MIN_ROWS_PER_NEW_SET * reply.newSetCount() <= task.getRecordCount(0);
    ValidateRows.Fetch fetch = reply.fetch();
    if (fetch != null) {
      omittedColumns =
          omittedColumns.minus(Objects.requireNonNullElse(fetch.neededColumns(), wideColumns));
      session.statistics.countReceivedBytes(task.workerId(), fetch.sizeBytes());
      session.statistics.addCount(bytesCounter, fetch.sizeBytes());
      session.statistics.addCount("fetched_bytes", fetch.sizeBytes());
      session.statistics.addCount("partial_tasks", 1);
      session.statistics.addCount("completed_partial_tasks", fetch.completed() ? 1 : 0);
      session.statistics.addCount("foreign_pairs", fetch.foreignPairCount());
    }
  }
}
