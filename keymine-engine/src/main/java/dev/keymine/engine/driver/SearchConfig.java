package dev.keymine.engine.driver;

import dev.keymine.engine.validation.protocol.ValidationLimits;
import java.time.Duration;

/**
 * The thresholds of the search. None of them changes the result; tests make them tiny.
 *
 * @param sampleRowCount the most rows in the driver's sample
 * @param witnessRowCount the most rows of each worker that are searched for maximal witnesses
 * @param candidateBatchSize the most left-hand sides that are validated together
 * @param minWitnessBudget the fewest agree sets that a round of validation may report
 * @param maxWaveBytes the most record bytes that a reducer holds for one wave
 * @param minHeavyRowCount a value with fewer rows is never heavy
 * @param maxConflictCount the most conflicting fingerprints of a narrow shuffle that are all
 *     followed up
 * @param minPilotBytes a shuffle of this size tries a small wave first, and a table of this size
 *     searches several regions at once
 * @param maxSingleBandKeyCount with more estimated keys than this, the levels are searched in bands
 * @param maxInlineCandidateCount the most copies of candidates that the driver itself sends in one
 *     round
 * @param stragglerMargin how much longer than three median tasks a task may take before it is raced
 * @param forcesNewRowChecks whether new rows are checked in place however many they are; for tests
 */
public record SearchConfig(
    int sampleRowCount,
    int witnessRowCount,
    int candidateBatchSize,
    int minWitnessBudget,
    long maxWaveBytes,
    long minHeavyRowCount,
    int maxConflictCount,
    long minPilotBytes,
    ShuffleMode shuffleMode,
    ValidationLimits validation,
    Duration checkpointInterval,
    long maxSingleBandKeyCount,
    int maxInlineCandidateCount,
    Duration stragglerMargin,
    boolean forcesNewRowChecks) {
  public static final SearchConfig DEFAULT = builder().build();

  /** Returns a builder that starts with the default thresholds. */
  public static Builder builder() {
    return new Builder();
  }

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

  /** Sets the components of the same names. */
  public static final class Builder {
    private int sampleRowCount = 1 << 16;
    private int witnessRowCount = 1 << 22;
    private int candidateBatchSize = 1 << 22;
    private int minWitnessBudget = 4096;
    private long maxWaveBytes = 1L << 30;
    private long minHeavyRowCount = 1 << 14;
    private int maxConflictCount = 1 << 14;
    private long minPilotBytes = 64 << 20;
    private ShuffleMode shuffleMode = ShuffleMode.CHEAPEST;
    private ValidationLimits validation = ValidationLimits.DEFAULT;
    private Duration checkpointInterval = Duration.ofSeconds(1);
    private long maxSingleBandKeyCount = 5_000_000;
    private int maxInlineCandidateCount = 1 << 16;
    private Duration stragglerMargin = Duration.ofSeconds(3);

    private boolean forcesNewRowChecks;

    private Builder() {}

    public Builder setSampleRowCount(int sampleRowCount) {
      this.sampleRowCount = sampleRowCount;
      return this;
    }

    public Builder setWitnessRowCount(int witnessRowCount) {
      this.witnessRowCount = witnessRowCount;
      return this;
    }

    public Builder setCandidateBatchSize(int candidateBatchSize) {
      this.candidateBatchSize = candidateBatchSize;
      return this;
    }

    public Builder setMinWitnessBudget(int minWitnessBudget) {
      this.minWitnessBudget = minWitnessBudget;
      return this;
    }

    public Builder setMaxWaveBytes(long maxWaveBytes) {
      this.maxWaveBytes = maxWaveBytes;
      return this;
    }

    public Builder setMinHeavyRowCount(long minHeavyRowCount) {
      this.minHeavyRowCount = minHeavyRowCount;
      return this;
    }

    public Builder setMaxConflictCount(int maxConflictCount) {
      this.maxConflictCount = maxConflictCount;
      return this;
    }

    public Builder setMinPilotBytes(long minPilotBytes) {
      this.minPilotBytes = minPilotBytes;
      return this;
    }

    public Builder setShuffleMode(ShuffleMode shuffleMode) {
      this.shuffleMode = shuffleMode;
      return this;
    }

    public Builder setValidation(ValidationLimits validation) {
      this.validation = validation;
      return this;
    }

    public Builder setCheckpointInterval(Duration checkpointInterval) {
      this.checkpointInterval = checkpointInterval;
      return this;
    }

    public Builder setMaxSingleBandKeyCount(long maxSingleBandKeyCount) {
      this.maxSingleBandKeyCount = maxSingleBandKeyCount;
      return this;
    }

    public Builder setMaxInlineCandidateCount(int maxInlineCandidateCount) {
      this.maxInlineCandidateCount = maxInlineCandidateCount;
      return this;
    }

    public Builder setStragglerMargin(Duration stragglerMargin) {
      this.stragglerMargin = stragglerMargin;
      return this;
    }

    public Builder setForcesNewRowChecks(boolean forcesNewRowChecks) {
      this.forcesNewRowChecks = forcesNewRowChecks;
      return this;
    }

    public SearchConfig build() {
      return new SearchConfig(
          sampleRowCount,
          witnessRowCount,
          candidateBatchSize,
          minWitnessBudget,
          maxWaveBytes,
          minHeavyRowCount,
          maxConflictCount,
          minPilotBytes,
          shuffleMode,
          validation,
          checkpointInterval,
          maxSingleBandKeyCount,
          maxInlineCandidateCount,
          stragglerMargin,
          forcesNewRowChecks);
    }
  }
}
