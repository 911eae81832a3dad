package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.rpc.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks a reducer for the agree sets that finish a region on the rows of a wide stream. Reducers
 * keep no search state, so a repeated request cannot lose a witness.
 *
 * @param task null if {@link StoreTask} has delivered it as {@code taskId}
 * @param finished by partition, whether to skip it; its length is the partition count
 * @param witnessTarget the baseline to which the reducer adds its witnesses, or null
 */
public record ValidateRows(
    JobTag tag,
    @Nullable RoundTask task,
    int slotIndex,
    long taskId,
    StreamInput input,
    long recordCount,
    boolean[] finished,
    WitnessPage.@Nullable Target witnessTarget)
    implements Request<RoundResult> {}
