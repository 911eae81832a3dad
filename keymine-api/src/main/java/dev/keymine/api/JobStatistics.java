package dev.keymine.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The work of a job so far.
 *
 * @param counters how often each mechanism of the search ran, by name; for diagnosis only
 * @param reuse null if the search started from no earlier job
 * @param noReuseReason why it did not, or null if it has not looked for one
 */
public record JobStatistics(
    long rowCount,
    long shuffleCount,
    long shuffledBytes,
    long validatedCandidateCount,
    Map<String, Long> receivedBytesByWorker,
    List<Phase> phases,
    Map<String, Long> counters,
    @Nullable Reuse reuse,
    @Nullable String noReuseReason) {
  /**
   * What a search took over from an earlier job.
   *
   * @param oldRowCount the rows that the earlier job had too, in whichever file
   * @param agreeSetCount the earlier job's agree sets whose rows still exist
   * @param deletedRowCount the earlier job's other rows; null in a job of release 0.2.0
   * @param lostAgreeSetCount its other agree sets; null likewise
   */
  public record Reuse(
      String jobId,
      long oldRowCount,
      long newRowCount,
      long agreeSetCount,
      @Nullable Long deletedRowCount,
      @Nullable Long lostAgreeSetCount) {}

  /**
   * The cost of one phase. CPU time is summed over the worker processes; memory is their maximum.
   */
  public record Phase(
      String name,
      double elapsedSeconds,
      double cpuSeconds,
      long peakMemoryBytes,
      long shuffledBytes) {}
}
