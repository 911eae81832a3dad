package dev.keymine.engine.search.region.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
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

  private final ClusterSession session;
  private final StreamFactory streams;
  private final ColumnSet wideColumns;

  @GuardedBy("this")
  private ColumnSet omittedColumns;

  /** Whether the latest task has found few new sets. */
  @GuardedBy("this")
  private boolean findsFewSets;

  /** {@code omittableColumns} are those of {@code wideColumns} on which all pairs differ. */
  ColumnChooser(
      ClusterSession session,
      StreamFactory streams,
      ColumnSet wideColumns,
      ColumnSet omittableColumns) {
    this.session = session;
    this.streams = streams;
    this.wideColumns = wideColumns;
    omittedColumns = omittableColumns;
  }

  /** Returns null for whole records. */
  synchronized @Nullable RecordLayout chooseLayout() {
    if (omittedColumns.isEmpty()) {
      return null;
    }

    RecordLayout layout = streams.createLayout(wideColumns.minus(omittedColumns));
    return session.config.forcesPartialRecords()
            || (findsFewSets
                && layout.getByteCount()
                    <= MAX_PARTIAL_SHARE * streams.createLayout(wideColumns).getByteCount())
        ? layout
        : null;
  }

  synchronized void recordRound(LoadedTask task, ValidateRows.Reply reply) {
    findsFewSets = MIN_ROWS_PER_NEW_SET * reply.newSetCount() <= task.getRecordCount(0);
    ValidateRows.Fetch fetch = reply.fetch();
    if (fetch != null) {
      omittedColumns = omittedColumns.minus(fetch.neededColumns());
      session.statistics.addCount("partial_tasks", 1);
      session.statistics.addCount("completed_partial_tasks", fetch.completed() ? 1 : 0);
      session.statistics.addCount("foreign_pairs", fetch.foreignPairCount());
    }
  }
}
