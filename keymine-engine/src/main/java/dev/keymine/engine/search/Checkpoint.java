package dev.keymine.engine.search;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.LhsStatistics;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a search. It states facts about the snapshot's values, so it is valid under any
 * encoding and any epoch. The items are not stored, because the agree sets determine them.
 *
 * @param validatedLevels by pivot bit, the largest LHS size whose candidates all hold
 * @param unprobedColumns the columns that further probes for near-duplicates may use
 */
public record Checkpoint(
    SearchSpace space,
    long[][] agreeSets,
    List<Item> verifiedItems,
    int[] validatedLevels,
    List<LhsStatistics> lhsStatistics,
    ColumnSet unprobedColumns) {
  /** Stores a checkpoint on a worker. */
  public record Save(JobTag tag, Checkpoint checkpoint) implements Request<Acknowledgement> {}

  /**
   * Asks a worker for its checkpoint of a job, or with {@code progressOnly} for its progress alone.
   */
  public record Load(JobTag tag, boolean progressOnly) implements Request<Stored> {}

  /** The reply to {@link Load}; {@code progress} is -1 if the worker has no checkpoint. */
  public record Stored(long progress, @Nullable Checkpoint checkpoint) {}

  /** Returns a number that grows as the search advances. */
  long measureProgress() {
    return Arrays.stream(validatedLevels).asLongStream().sum()
        + space.getBitCount()
        - unprobedColumns.size();
  }

  long getSizeBytes() {
    return (long) Long.BYTES
        * agreeSets.length
        * (agreeSets[0].length + 16L * verifiedItems.size());
  }
}
