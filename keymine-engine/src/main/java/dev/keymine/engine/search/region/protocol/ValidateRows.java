package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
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
   */
  public record Reply(SetReports reports, boolean[] finished, long workCount) {}
}
