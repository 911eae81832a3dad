package dev.keymine.engine.driver;

import dev.keymine.kernel.region.RoundLimits;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The thresholds of the search. None of them changes the result; tests make them tiny.
 *
 * @param sampleRowCount the most rows in the driver's sample
 * @param witnessRowCount the most rows of each worker that are searched for maximal witnesses
 * @param maxBatchSize the most candidates that are enumerated at once
 * @param maxRegionItemCount the most items of the result that a worker enumerates at once
 * @param witnessBudget the number of new agree sets at which a round of the search stops
 * @param maxInitialWitnessRoundCount the rounds after which the maximal witnesses are suspended,
 *     whatever their budget
 * @param witnessPlanningWorkLimit the words of agree sets that a reducer's plans may scan for the
 *     optional witnesses of one check, for each 2^22 rows of the table
 * @param maxWaveBytes the most record bytes of a wave, or of a task of several ranges
 * @param minHeavyRowCount a value with fewer rows is never heavy
 * @param minNearRuleRowCount a smaller table leaves its nearly true rules to the pivots
 * @param forcesNearRuleRegions whether such a rule gets a region whatever that costs; for tests
 * @param maxGroupRowCount a value of a region's route with more rows is always heavy
 * @param maxConflictCount the most conflicting fingerprints of a narrow shuffle that are all
 *     followed up
 * @param minPilotBytes a shuffle of this size tries a small wave first
 * @param minCompressedRowCount a block of fewer records is sent as it is
 * @param shortJobWorkPerThread a search of more work for each thread also searches bounded passes
 *     of low levels
 * @param overlapsBoundedPass whether the bounded pass of a large table may run beside the main
 *     pass. Without that it always precedes the pivots, which costs more in all; only tests turn it
 *     off (journal/background-pass.md)
 * @param maxUnpackedSetCount a cover with more agree sets packs them, and workers compact them
 * @param maxIndexedSetCount a cover with more agree sets is enumerated without an index, as is one
 *     whose index does not fit the pool
 * @param stragglerMargin how much longer than three median tasks a task may take before it is raced
 * @param forcesNewRowChecks whether old rows are skipped and filtered whatever that costs; for
 *     tests
 * @param forcesPartialRecords whether a region's tasks omit columns whatever that costs; for tests
 * @param baselinePageSetCount the agree sets in one file of a baseline
 * @param crashDetectionTime how long after its crash a worker may still count as alive
 * @param retryTimeout how long consecutive {@code STATE_LOST} or {@code MEMORY_EXHAUSTED} failures
 *     are retried; both normally end within seconds
 * @param nanoClock measures the timeouts of the search, of retries and of saving its baseline, and
 *     the speeds of senders; tests replace it
 */
public record SearchConfig(
    int sampleRowCount,
    int witnessRowCount,
    int maxBatchSize,
    long maxRegionItemCount,
    int witnessBudget,
    int maxInitialWitnessRoundCount,
    long witnessPlanningWorkLimit,
    long maxWaveBytes,
    long minHeavyRowCount,
    long minNearRuleRowCount,
    boolean forcesNearRuleRegions,
    long maxGroupRowCount,
    int maxConflictCount,
    long minPilotBytes,
    long minCompressedRowCount,
    ShuffleMode shuffleMode,
    RoundLimits validation,
    Duration checkpointInterval,
    long shortJobWorkPerThread,
    boolean overlapsBoundedPass,
    int maxUnpackedSetCount,
    long maxIndexedSetCount,
    Duration stragglerMargin,
    boolean forcesNewRowChecks,
    boolean forcesPartialRecords,
    int baselinePageSetCount,
    Duration crashDetectionTime,
    Duration retryTimeout,
    LongSupplier nanoClock) {
  /**
   * With {@code -Dkeymine.smallThresholds=true}, small tables take the paths of large ones. That is
   * slower on every table, so only the history test sets it (journal/history-test.md).
   */
  public static final SearchConfig DEFAULT =
      Boolean.getBoolean("keymine.smallThresholds")
          ? builder()
              .setSampleRowCount(512)
              .setMaxWaveBytes(2 << 20)
              .setMinHeavyRowCount(256)
              .setMinNearRuleRowCount(0)
              .setForcesNearRuleRegions(true)
              .setMaxGroupRowCount(1 << 13)
              .setMinPilotBytes(16 << 10)
              .setMinCompressedRowCount(0)
              .setShuffleMode(ShuffleMode.WIDE)
              .setCheckpointInterval(Duration.ofMillis(200))
              .setShortJobWorkPerThread(20_000)
              .setMaxUnpackedSetCount(256)
              .setForcesNewRowChecks(true)
              .setForcesPartialRecords(true)
              .setBaselinePageSetCount(128)
              .build()
          : builder().build();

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
    private int maxBatchSize = 1 << 22;
    private long maxRegionItemCount = Long.MAX_VALUE;
    private int witnessBudget = 1 << 26;
    private int maxInitialWitnessRoundCount = Integer.MAX_VALUE;
    private long witnessPlanningWorkLimit = 1L << 30;

    private long maxWaveBytes = 1L << 30;
    private long minHeavyRowCount = 1 << 14;
    private long minNearRuleRowCount = 1 << 16;
    private boolean forcesNearRuleRegions;
    private long maxGroupRowCount = Long.MAX_VALUE;
    private int maxConflictCount = 1 << 14;
    private long minPilotBytes = 64 << 20;
    private long minCompressedRowCount = 512;
    private ShuffleMode shuffleMode = ShuffleMode.CHEAPEST;
    private RoundLimits validation = RoundLimits.DEFAULT;
    private Duration checkpointInterval = Duration.ofSeconds(1);
    private long shortJobWorkPerThread = 1_000_000_000L;
    private boolean overlapsBoundedPass = true;
    private int maxUnpackedSetCount = 1 << 19;
    private long maxIndexedSetCount = 1 << 30;
    private Duration stragglerMargin = Duration.ofSeconds(3);

    private boolean forcesNewRowChecks;
    private boolean forcesPartialRecords;
    private int baselinePageSetCount = 1 << 19;
    private Duration crashDetectionTime = Duration.ofSeconds(6);
    private Duration retryTimeout = Duration.ofMinutes(2);
    private LongSupplier nanoClock = System::nanoTime;

    private Builder() {}

    public Builder setSampleRowCount(int sampleRowCount) {
      this.sampleRowCount = sampleRowCount;
      return this;
    }

    public Builder setWitnessRowCount(int witnessRowCount) {
      this.witnessRowCount = witnessRowCount;
      return this;
    }

    public Builder setMaxBatchSize(int maxBatchSize) {
      this.maxBatchSize = maxBatchSize;
      return this;
    }

    public Builder setMaxRegionItemCount(long maxRegionItemCount) {
      this.maxRegionItemCount = maxRegionItemCount;
      return this;
    }

    public Builder setWitnessBudget(int witnessBudget) {
      this.witnessBudget = witnessBudget;
      return this;
    }

    public Builder setMaxInitialWitnessRoundCount(int maxInitialWitnessRoundCount) {
      this.maxInitialWitnessRoundCount = maxInitialWitnessRoundCount;
      return this;
    }

    public Builder setWitnessPlanningWorkLimit(long witnessPlanningWorkLimit) {
      this.witnessPlanningWorkLimit = witnessPlanningWorkLimit;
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

    public Builder setForcesNearRuleRegions(boolean forcesNearRuleRegions) {
      this.forcesNearRuleRegions = forcesNearRuleRegions;
      return this;
    }

    public Builder setMinNearRuleRowCount(long minNearRuleRowCount) {
      this.minNearRuleRowCount = minNearRuleRowCount;
      return this;
    }

    public Builder setMaxGroupRowCount(long maxGroupRowCount) {
      this.maxGroupRowCount = maxGroupRowCount;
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

    public Builder setMinCompressedRowCount(long minCompressedRowCount) {
      this.minCompressedRowCount = minCompressedRowCount;
      return this;
    }

    public Builder setShuffleMode(ShuffleMode shuffleMode) {
      this.shuffleMode = shuffleMode;
      return this;
    }

    public Builder setValidation(RoundLimits validation) {
      this.validation = validation;
      return this;
    }

    public Builder setCheckpointInterval(Duration checkpointInterval) {
      this.checkpointInterval = checkpointInterval;
      return this;
    }

    public Builder setShortJobWorkPerThread(long shortJobWorkPerThread) {
      this.shortJobWorkPerThread = shortJobWorkPerThread;
      return this;
    }

    public Builder setOverlapsBoundedPass(boolean overlapsBoundedPass) {
      this.overlapsBoundedPass = overlapsBoundedPass;
      return this;
    }

    public Builder setMaxUnpackedSetCount(int maxUnpackedSetCount) {
      this.maxUnpackedSetCount = maxUnpackedSetCount;
      return this;
    }

    public Builder setMaxIndexedSetCount(long maxIndexedSetCount) {
      this.maxIndexedSetCount = maxIndexedSetCount;
      return this;
    }

    public Builder setStragglerMargin(Duration stragglerMargin) {
      this.stragglerMargin = stragglerMargin;
      return this;
    }

    public Builder setBaselinePageSetCount(int baselinePageSetCount) {
      this.baselinePageSetCount = baselinePageSetCount;
      return this;
    }

    public Builder setForcesNewRowChecks(boolean forcesNewRowChecks) {
      this.forcesNewRowChecks = forcesNewRowChecks;
      return this;
    }

    public Builder setForcesPartialRecords(boolean forcesPartialRecords) {
      this.forcesPartialRecords = forcesPartialRecords;
      return this;
    }

    public Builder setCrashDetectionTime(Duration crashDetectionTime) {
      this.crashDetectionTime = crashDetectionTime;
      return this;
    }

    public Builder setRetryTimeout(Duration retryTimeout) {
      this.retryTimeout = retryTimeout;
      return this;
    }

    public Builder setNanoClock(LongSupplier nanoClock) {
      this.nanoClock = nanoClock;
      return this;
    }

    public SearchConfig build() {
      return new SearchConfig(
          sampleRowCount,
          witnessRowCount,
          maxBatchSize,
          maxRegionItemCount,
          witnessBudget,
          maxInitialWitnessRoundCount,
          witnessPlanningWorkLimit,
          maxWaveBytes,
          minHeavyRowCount,
          minNearRuleRowCount,
          forcesNearRuleRegions,
          maxGroupRowCount,
          maxConflictCount,
          minPilotBytes,
          minCompressedRowCount,
          shuffleMode,
          validation,
          checkpointInterval,
          shortJobWorkPerThread,
          overlapsBoundedPass,
          maxUnpackedSetCount,
          maxIndexedSetCount,
          stragglerMargin,
          forcesNewRowChecks,
          forcesPartialRecords,
          baselinePageSetCount,
          crashDetectionTime,
          retryTimeout,
          nanoClock);
    }
  }
}
