package dev.keymine.engine.validation.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a part of a large task to {@code workerIds}, for the following {@link ValidateRows}. It
 * is sent to the first worker, which passes it on to the others through a tree. A worker keeps the
 * newest task of each lane and stream.
 *
 * @param task without its agree sets
 * @param sets those of part {@code partIndex} of {@code partCount}
 * @param fanout how many workers the first one sends the part to
 */
public record StoreTask(
    JobTag tag,
    int laneIndex,
    long taskId,
    ValidateRows.Task task,
    PackedSets sets,
    int partIndex,
    int partCount,
    List<String> workerIds,
    int fanout)
    implements Request<StoreTask.Reply> {
  /** A part reaches 200 reducers in four hops. */
  public static final int TREE_FANOUT = 4;

  /** {@code failedWorkerId} did not answer; it is null if every worker has the part. */
  public record Reply(@Nullable String failedWorkerId) {}

  /** Returns the requests that the first worker sends on. */
  public List<StoreTask> listSubtrees() {
    List<StoreTask> subtrees = new ArrayList<>();
    int size = Math.ceilDiv(workerIds.size() - 1, fanout);
    for (int start = 1; start < workerIds.size(); start += size) {
      List<String> ids =
          List.copyOf(workerIds.subList(start, Math.min(start + size, workerIds.size())));
      subtrees.add(
          new StoreTask(
              tag, laneIndex, taskId, task, sets, partIndex, partCount, ids, TREE_FANOUT));
    }
    return subtrees;
  }
}
