package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a reducer pull some ranges of each of {@code outputs}, and keep them under the lease {@code
 * taskId}. A failure names the holder that did not answer, if any.
 *
 * @param openIds see {@link ReleaseLease}
 * @param rangeBounds the start and the end of each of some disjoint runs of ranges
 * @param plannedBytes the records' size in the unit of {@link RecordLayout#getPlannedBytes}
 * @param relayIds the workers of the relay grid, or none to call the holders directly
 * @param partialLayout if present, the fields of the only stream that are pulled now. The reducer
 *     may fetch the others while it keeps the task.
 * @param minCompressedRowCount as in {@link PullSlice}, for the slices of other workers
 */
public record LoadTask(
    JobTag tag,
    long taskId,
    long[] openIds,
    long stageId,
    List<Output> outputs,
    int[] rangeBounds,
    long plannedBytes,
    List<String> relayIds,
    @Nullable RecordLayout partialLayout,
    long minCompressedRowCount)
    implements Request<LoadTask.Reply> {

  public record Output(String holderId, long outputId) {}

  /** For each of {@code outputs}, its slice's size as it was sent, and the time of its pull. */
  public record Reply(long[] sliceBytes, long[] pullNanos) {}
}
