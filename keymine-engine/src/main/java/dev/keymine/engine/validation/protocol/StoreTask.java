package dev.keymine.engine.validation.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a large task to {@code workerIds}, for the following {@link ValidateRows}. It is sent to
 * the first worker, which passes it on to the others through a tree. A worker keeps the newest task
 * of each lane and stream.
 */
public record StoreTask(
    JobTag tag, int laneIndex, long taskId, ValidateRows.Task task, List<String> workerIds)
    implements Request<StoreTask.Reply> {
  /** {@code failedWorkerId} did not answer; it is null if every worker has the task. */
  public record Reply(@Nullable String failedWorkerId) {}
}
