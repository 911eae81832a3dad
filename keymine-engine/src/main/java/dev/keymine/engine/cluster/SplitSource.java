package dev.keymine.engine.cluster;

import dev.keymine.engine.job.WorkerCapacity;
import java.util.List;

/** The rows that a job's senders read: an encoding, or the shard files. */
public interface SplitSource {
  /**
   * Makes every split readable on one of {@code workers}, and assigns it in the placement. It is
   * called before the first attempt and after each fault, by one thread at a time.
   *
   * @throws ShardsUnreachableException if a shard has no reachable copy
   */
  void locateSplits(List<WorkerCapacity> workers);

  /** Returns the id under which senders find the rows. */
  String getDataId();

  /**
   * Returns the worker to which {@link #locateSplits} has given a shard, and which can read its
   * file.
   */
  String getReaderId(int shardIndex);

  /** Throws if {@link #locateSplits} has invalidated what the job has read so far. */
  default void checkUnchanged() {}
}
