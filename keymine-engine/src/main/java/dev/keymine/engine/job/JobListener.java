package dev.keymine.engine.job;

import dev.keymine.api.JobProgress;
import dev.keymine.report.model.EncodedItems;
import java.util.List;

/** What a driver needs from the process that hosts it. No method blocks. */
public interface JobListener {
  /** Returns the workers that are believed to be reachable now. */
  List<WorkerCapacity> listLiveWorkers();

  /** Returns a number that grows whenever a worker dies or restarts without draining. */
  default long countLostWorkers() {
    return 0;
  }

  /** Returns a name that the workers of one machine share. */
  default String getHost(String workerId) {
    return workerId;
  }

  void reportProgress(JobProgress progress);

  /** Call it before the workers are asked for their rows. */
  default ReleaseReport startReleaseReport() {
    return ReleaseReport.IGNORED;
  }

  /** Receives the draining workers that have rows without a copy, and do not answer the driver. */
  default void reportUnreachableHolders(List<String> workerIds) {}

  /** Receives the whole levels so far, each time there are more of them and the search goes on. */
  default void reportInterimResult(JobOutcome outcome) {}

  /**
   * Receives blocks of the last enumeration as they arrive, so that the host can start to store
   * them. They are in the job's result, unless {@link #discardResultBlocks} follows or the job ends
   * otherwise.
   */
  default void reportResultBlocks(List<EncodedItems.Entry> blocks) {}

  /** Withdraws all blocks that {@link #reportResultBlocks} has received. */
  default void discardResultBlocks() {}

  /** Returns whether the result needs the statistics by which summaries and exports rank items. */
  default boolean needsRanking() {
    return true;
  }

  /**
   * Returns whether the host removes the job's checkpoints once the result is stored. Otherwise the
   * driver removes them when the search ends.
   */
  default boolean removesCheckpoints() {
    return false;
  }
}
