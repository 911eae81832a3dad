package dev.keymine.api;

import java.util.List;

/**
 * The state of a running job.
 *
 * @param phase {@code encode}, {@code seed}, {@code search}, {@code rank} or {@code store}
 * @param unreachableShards ids of the shards with no reachable copy; the job is held if there are
 *     any
 * @param heldForFiles whether the job is held although no link is known to be cut, so that a driver
 *     on another worker would be held too
 * @param holdCauses why the job is held although {@code unreachableShards} have usable copies;
 *     empty if they have none. Of a job that is not held, the faults that delay it
 * @param checkedLevel the deepest fully checked level, or -1
 * @param remainingSeconds an estimate, or -1 if there is none
 * @param savedProgress grows with the finished work that a later driver would not repeat, and has
 *     no unit
 * @param steps the steps that the current driver has started, in order
 */
public record JobProgress(
    String phase,
    List<String> unreachableShards,
    boolean heldForFiles,
    List<String> holdCauses,
    int finishedPivotCount,
    int pivotCount,
    int checkedLevel,
    long keyCount,
    long dependencyCount,
    double remainingSeconds,
    long savedProgress,
    List<Step> steps,
    JobStatistics statistics) {
  /** The status of a held job lists at most this many causes. */
  public static final int MAX_LISTED_CAUSE_COUNT = 5;

  /** Returns the state of this job once it has computed its result, and only stores it. */
  public JobProgress toStorePhase() {
    return new JobProgress(
        "store",
        List.of(),
        /* heldForFiles= */ false,
        List.of(),
        finishedPivotCount,
        pivotCount,
        checkedLevel,
        keyCount,
        dependencyCount,
        /* remainingSeconds= */ -1,
        savedProgress,
        steps.stream().map(step -> new Step(step.description, step.reason, true)).toList(),
        statistics);
  }

  /** A step of the search, with the reason for which the planner chose it. */
  public record Step(String description, String reason, boolean finished) {}
}
