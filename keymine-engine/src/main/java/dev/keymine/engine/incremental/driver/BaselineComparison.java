package dev.keymine.engine.incremental.driver;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.shuffle.driver.RowSample;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Baseline} says about the job's snapshot. The old rows are among those that the
 * earlier job searched, so whatever a pair of them refutes, one of {@code validSets} or {@code
 * lostSets} refutes too.
 *
 * @param jobId the earlier job
 * @param validSets agree sets of rows of the job's snapshot
 * @param lostSets the baseline's other sets, whose rows may have been deleted
 * @param digestColumnIndexes the table columns of each kind of digest among the inherited witnesses
 * @param oldDistinctCounts returns the number of values of some table columns among the old rows,
 *     or null if it is unknown
 */
public record BaselineComparison(
    String jobId,
    NewRows newRows,
    long deletedRowCount,
    InheritedSets validSets,
    InheritedSets lostSets,
    List<int[]> digestColumnIndexes,
    Function<int[], @Nullable Long> oldDistinctCounts) {
  /**
   * Loads the best baseline that {@code specification} names, and compares it with the snapshot.
   *
   * @throws ReuseException if none can be used
   */
  public static BaselineComparison create(
      ClusterSession session,
      JobSpecification specification,
      int[] selectedColumns,
      RowSample sample,
      BaselineClient client) {
    if (specification.previousSnapshotIds().isEmpty()) {
      throw new ReuseException(explainMissingJob(session.options.previous()));
    }
    // The packed cover, the deleted rows and the index of the witnesses exist together.
    long memoryBytes = specification.driverMemoryBytes() / 3;
    BaselineClient.Loaded loaded =
        client.loadBaseline(specification.previousSnapshotIds(), memoryBytes);
    Baseline baseline = loaded.baseline();
    RowChanges changes =
        new RowMatcher(session, selectedColumns, sample, baseline, 2 * memoryBytes).findChanges();
    WitnessInheritor witnesses = new WitnessInheritor(session, session.table, client, loaded);
    List<int[]> digestColumnIndexes =
        loaded.key().equals(client.getKey())
            ? baseline.digestColumnIndexes()
            : witnesses.inheritWitnesses(changes);
    boolean hasAllRows = changes.deletedRowCount() == 0;
    InheritedSets lostSets =
        hasAllRows
            ? InheritedSets.selectNone(baseline)
            : witnesses.findLostSets(Math.min(memoryBytes, session.config.maxWaveBytes()));
    return new BaselineComparison(
        baseline.jobId(),
        changes.newRows(),
        changes.deletedRowCount(),
        lostSets.createComplement(),
        lostSets,
        digestColumnIndexes,
        hasAllRows ? baseline::findDistinctCount : _ -> null);
  }

  private static String explainMissingJob(@Nullable String previous) {
    if (previous == null) {
      return "no earlier job with the same schema and options has searched to its end, on a snapshot that still exists and has a file in common with this one";
    }
    return previous.equals(JobOptions.NO_PREVIOUS)
        ? "the job's options exclude earlier jobs"
        : "the snapshot of the named job is deleted, unreadable, or has another schema";
  }
}
