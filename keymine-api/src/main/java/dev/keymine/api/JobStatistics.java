package dev.keymine.api;

import java.util.List;
import java.util.Map;

/**
 * The work of a job so far.
 *
 * @param counters how often each mechanism of the search ran, by name; for diagnosis only
 */
public record JobStatistics(
    long rowCount,
    long shuffleCount,
    long shuffledBytes,
    long validatedCandidateCount,
    Map<String, Long> receivedBytesByWorker,
    List<Phase> phases,
    Map<String, Long> counters) {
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
