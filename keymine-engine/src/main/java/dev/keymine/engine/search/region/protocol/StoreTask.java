package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Delivers a fragment of a large task to {@code workerIds}, for the following {@link ValidateRows}.
 * It is sent to the first worker, which passes it on to the others through a tree. A worker keeps
 * the newest task of each slot and stream.
 *
 * @param task without its agree sets
 * @param sets those of fragment {@code fragmentIndex} of {@code fragmentCount}
 * @param fanout how many workers the first one sends the fragment to
 */
public record StoreTask(
    JobTag tag,
    int slotIndex,
    int streamIndex,
    long taskId,
    RoundTask task,
    PackedSets sets,
    int fragmentIndex,
    int fragmentCount,
    List<String> workerIds,
    int fanout)
    implements Request<Acknowledgement> {
  /** A fragment reaches 200 reducers in four hops. */
  public static final int TREE_FANOUT = 4;

  /** Returns the requests that the first worker sends on. */
  public List<StoreTask> listSubtrees() {
    List<StoreTask> subtrees = new ArrayList<>();
    int size = Math.ceilDiv(workerIds.size() - 1, fanout);
    for (int start = 1; start < workerIds.size(); start += size) {
      List<String> ids =
          List.copyOf(workerIds.subList(start, Math.min(start + size, workerIds.size())));
      subtrees.add(
          new StoreTask(
              tag,
              slotIndex,
              streamIndex,
              taskId,
              task,
              sets,
              fragmentIndex,
              fragmentCount,
              ids,
              TREE_FANOUT));
    }
    return subtrees;
  }
}
