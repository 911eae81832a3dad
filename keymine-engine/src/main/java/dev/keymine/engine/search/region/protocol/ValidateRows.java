package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.region.OpenPairs;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.rpc.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks a reducer for the agree sets that finish the region of a feed on the rows of a task.
 *
 * @param finished by partition, whether to skip it; its length is the partition count
 * @param witnessTarget the baseline to which the reducer adds its witnesses, or null
 */
public record ValidateRows(
    JobTag tag,
    FeedPosition position,
    StreamInput input,
    long recordCount,
    boolean[] finished,
    WitnessPage.@Nullable Target witnessTarget)
    implements Request<ValidateRows.Reply> {

  /**
   * The outcome of one round.
   *
   * @param finished by partition, whether the region is finished on its rows once the cover has
   *     {@code reports} and all acknowledged ones
   * @param newSetCount the pairs of the region that have refuted something new, about
   * @param fetch null unless the round had partial records
   */
  public record Reply(
      SetReports reports,
      boolean[] finished,
      long workCount,
      long newSetCount,
      @Nullable Fetch fetch) {}

  /**
   * What a reducer has fetched of the fields that its partial records omit.
   *
   * @param completed whether it needed those of all records
   * @param foreignPairCount see {@link OpenPairs}
   * @param neededColumns those that the records of later tasks should have, or null for all
   */
  public record Fetch(
      long sizeBytes,
      boolean completed,
      long foreignPairCount,
      @Nullable ColumnSet neededColumns) {}
}
