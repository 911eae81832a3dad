package dev.keymine.engine.search;

import dev.keymine.engine.validation.ValidationLimits;
import java.time.Duration;

/**
 * The thresholds of the search. None of them changes the result; tests make them tiny.
 *
 * @param sampleRowCount the most rows in the driver's sample
 * @param candidateBatchSize the most left-hand sides that are validated together
 * @param minWitnessBudget the fewest agree sets that a round of validation may report
 * @param maxWaveBytes the most record bytes that a reducer holds for one wave
 * @param minHeavyRowCount a value with fewer rows is never heavy
 * @param suspectLimit the most conflicting keys of a narrow shuffle that are all followed up
 * @param minPilotBytes a narrow shuffle of this size tries a small wave first
 * @param maxInlineCandidateCount the most copies of candidates that the driver itself sends in one
 *     round
 * @param stragglerMargin how much longer than three median tasks a task may take before it is raced
 */
public record SearchConfig(
    int sampleRowCount,
    int candidateBatchSize,
    int minWitnessBudget,
    long maxWaveBytes,
    long minHeavyRowCount,
    int suspectLimit,
    long minPilotBytes,
    ShuffleMode shuffleMode,
    ValidationLimits validation,
    Duration checkpointInterval,
    int maxInlineCandidateCount,
    Duration stragglerMargin) {
  public static final SearchConfig DEFAULT =
      new SearchConfig(
          1 << 16,
          1 << 22,
          4096,
          1L << 30,
          1 << 14,
          1 << 14,
          64 << 20,
          ShuffleMode.CHEAPEST,
          ValidationLimits.DEFAULT,
          Duration.ofSeconds(1),
          1 << 16,
          Duration.ofSeconds(3));

  /** Which kind of shuffle validates a pivot's candidates. */
  public enum ShuffleMode {
    /**
     * By estimated bytes. The others win on no table, and cost up to 20 times the bytes, so they
     * are forced only in tests (journal/search-order.md).
     */
    CHEAPEST,
    WIDE,
    NARROW
  }
}
