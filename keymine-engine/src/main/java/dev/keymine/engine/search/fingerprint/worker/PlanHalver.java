package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Lets a worker that is short of memory do its share of a wave in parts, and so slow no other. */
final class PlanHalver {
  /** Each part costs a sender a scan of its rows, so it leaves smaller ones to the next wave. */
  private static final int MAX_PART_COUNT = 16;

  private PlanHalver() {}

  /**
   * Applies {@code run} to {@code plan} or, after {@code MEMORY_EXHAUSTED}, to ever smaller parts
   * of its remaining partitions. Returns the results in the order of the partitions.
   *
   * @param run must have no effect if it fails
   * @param onRefusal runs before each smaller part
   */
  static <R> List<R> runInParts(
      FingerprintPlan plan, Function<FingerprintPlan, R> run, Runnable onRefusal) {
    List<R> results = new ArrayList<>();
    int partSize = plan.getPartitionCount();
    for (int start = plan.startPartition(); start < plan.endPartition(); ) {
      int end = Math.min(plan.endPartition(), start + partSize);
      try {
        results.add(run.apply(plan.selectPartitions(start, end)));
        start = end;
      } catch (KeymineException e) {
        partSize = Math.ceilDiv(end - start, 2);
        if (e.getCode() != ErrorCode.MEMORY_EXHAUSTED
            || end - start == 1
            || partSize * MAX_PART_COUNT < plan.getPartitionCount()) {
          throw e;
        }
        onRefusal.run();
      }
    }
    return results;
  }
}
