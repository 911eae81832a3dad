package dev.keymine.engine.job;

import dev.keymine.api.JobOptions;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;

/**
 * What a driver runs.
 *
 * @param remainingMillis the rest of the job's timeout, or 0 for none
 * @param driverMemoryBytes the memory for the negative cover, the candidates and the result
 * @param previousSnapshotIds the snapshots whose baselines the job may start from, best first
 * @param savesBaseline whether a later job may start from this one
 * @param referencedSnapshots the other snapshots that the job's task names
 * @param elapsedMillis the time since the job's first driver started
 */
public record JobSpecification(
    JobTag tag,
    Snapshot snapshot,
    JobOptions options,
    long remainingMillis,
    long driverMemoryBytes,
    List<String> previousSnapshotIds,
    boolean savesBaseline,
    List<Snapshot> referencedSnapshots,
    long elapsedMillis) {
  /** Describes a job on one snapshot. */
  public JobSpecification(
      JobTag tag,
      Snapshot snapshot,
      JobOptions options,
      long remainingMillis,
      long driverMemoryBytes,
      List<String> previousSnapshotIds,
      boolean savesBaseline) {
    this(
        tag,
        snapshot,
        options,
        remainingMillis,
        driverMemoryBytes,
        previousSnapshotIds,
        savesBaseline,
        List.of(),
        /* elapsedMillis= */ 0);
  }

  /** Describes a job that neither uses a baseline nor leaves one. */
  public JobSpecification(
      JobTag tag,
      Snapshot snapshot,
      JobOptions options,
      long remainingMillis,
      long driverMemoryBytes) {
    this(tag, snapshot, options, remainingMillis, driverMemoryBytes, List.of(), false);
  }

  public JobSpecification withReferencedSnapshots(List<Snapshot> snapshots) {
    return new JobSpecification(
        tag,
        snapshot,
        options,
        remainingMillis,
        driverMemoryBytes,
        previousSnapshotIds,
        savesBaseline,
        snapshots,
        elapsedMillis);
  }

  public JobSnapshots getSnapshots() {
    return new JobSnapshots(snapshot, referencedSnapshots);
  }
}
