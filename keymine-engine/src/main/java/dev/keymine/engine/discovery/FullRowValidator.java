package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.AnomalyTable;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Validates all candidates of a region together, on whole rows shuffled by its required columns.
 */
final class FullRowValidator {
  /** A value is heavy if it would give its reducer this many times the mean load. */
  private static final double HEAVY_LOAD_FACTOR = 1.25;

  /**
   * The fewest hash buckets of a shuffle, so that the values of a small domain rarely share a
   * bucket.
   */
  private static final int MIN_BUCKET_COUNT = 2048;

  /** On a single worker a byte is only copied, which costs this share of sending it. */
  private static final double LOCAL_BYTE_COST = 0.125;

  private static final int WITNESSES_PER_CANDIDATE = 4;

  /**
   * The factor by which the witness budget grows with each round, because a partition that exceeds
   * it is validated again.
   */
  private static final int BUDGET_GROWTH = 3;

  /**
   * Limits the growth of the witness budget to one witness for this many rows, which bounds the
   * replies of a small wave.
   */
  private static final int ROWS_PER_WITNESS = 128;

  /** With fewer groups, each slice would keep only some of the reducers busy. */
  private static final int MIN_SLICED_GROUPS_PER_REDUCER = 4;

  /**
   * The first wave is validated in slices of 1/64, 7/64 and the rest, if it has a chunk for each
   * 64th.
   */
  private static final int SLICE_GROWTH = 8;

  private static final int FIRST_SLICE_DIVISOR = SLICE_GROWTH * SLICE_GROWTH;

  /** A pilot samples the rows by a hash of this many of the most selective columns. */
  private static final int SAMPLING_COLUMN_COUNT = 3;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final Shuffler shuffler;
  private final StreamFactory streams;
  private @Nullable List<Anomaly> anomalies;

  // Both count within one shuffle.
  private int roundIndex;
  private long splitCandidateCount;

  /**
   * A shuffle of the rows of a scope.
   *
   * @param heavyBuckets the buckets that are too large for one reducer, or null if there are none
   */
  record Plan(
      ColumnSet route,
      ShufflePlan shuffle,
      @Nullable BucketFilter heavyBuckets,
      double costBytes) {}

  FullRowValidator(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      Shuffler shuffler,
      StreamFactory streams) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.shuffler = shuffler;
    this.streams = streams;
  }

  /**
   * Plans a shuffle. Unless {@code balanced}, a bucket is heavy only if no reducer could hold it.
   */
  Plan planShuffle(ColumnSet route, List<BucketFilter> scope, boolean balanced) {
    StreamPlan stream = streams.createWideStream(route, streams.createRouteKey(route), scope, null);
    double recordBytes = stream.layout().getPlannedBytes();
    double tableBytes = (double) session.rowCount * recordBytes;
    int reducerCount = shuffler.chooseReducerCount((double) session.rowCount, tableBytes);
    int bucketCount =
        Math.max(MIN_BUCKET_COUNT, shuffler.chooseBucketCount(tableBytes, reducerCount));
    double[] bucketBytes = sample.estimateBucketRowCounts(stream.key(), scope, bucketCount);
    double heavyBytes = Math.max(shuffler.getMemoryCapacityBytes(), 4 * tableBytes / bucketCount);
    if (balanced) {
      heavyBytes = Math.max(shuffler.getWaveCapacityBytes(), 4 * tableBytes / bucketCount);
      heavyBytes =
          Math.min(
              heavyBytes,
              Math.max(
                  (double) session.config.minHeavyRowCount() * recordBytes,
                  HEAVY_LOAD_FACTOR * tableBytes / reducerCount));
    }
    boolean[] heavy = new boolean[bucketCount];
    boolean anyHeavy = false;
    double rowCount = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      rowCount += bucketBytes[bucket];
      bucketBytes[bucket] *= recordBytes;
      heavy[bucket] = bucketBytes[bucket] > heavyBytes;
      anyHeavy |= heavy[bucket];
    }
    return new Plan(
        route,
        new ShufflePlan(List.of(stream), bucketBytes, reducerCount),
        anyHeavy ? new BucketFilter(stream.key(), heavy) : null,
        rowCount * estimateRowCostBytes(stream.layout().getByteCount()));
  }

  /** Returns the cost of a shuffle of all rows by {@code route}, without planning it. */
  double estimateCostBytes(ColumnSet route) {
    return session.rowCount
        * estimateRowCostBytes(streams.createLayout(streams.getWideColumns(route)).getByteCount());
  }

  /** Returns the cost of a wide record, in the unit of {@link Check#costBytes}. */
  private double estimateRowCostBytes(int recordBytes) {
    return session.workers.listReducerIds().size() > 1
        ? recordBytes + 2 * FingerprintValidator.ROW_OVERHEAD_BYTES
        : LOCAL_BYTE_COST * recordBytes + 4 * FingerprintValidator.ROW_OVERHEAD_BYTES;
  }

  /**
   * Decides every candidate of {@code region} on the planned rows, less the {@code skipped}
   * buckets. If a pilot has run, it stands for the first slice.
   */
  void validateRegion(Region region, Plan plan, @Nullable BucketFilter skipped, boolean piloted) {
    session.statistics.addCount("wide_shuffles", 1);
    roundIndex = 0;
    splitCandidateCount = 0;
    AtomicBoolean firstWave = new AtomicBoolean(true);
    shuffler.shuffleRows(
        skipped == null
            ? plan.shuffle
            : plan.shuffle.selectBuckets(bucket -> !skipped.selectedBuckets()[bucket]),
        wave -> {
          WaveValidator rows = createValidator(wave, plan);
          List<WaveValidator.Reducer> reducers = rows.getReducers();
          // Unrefuted false candidates lower the weight thresholds, so small slices go first to
          // refute them.
          double start = 0;
          boolean sliced =
              firstWave.getAndSet(false)
                  && plan.shuffle.countEffectiveBuckets()
                      >= MIN_SLICED_GROUPS_PER_REDUCER * (wave.getReducerCount() - 1)
                  && rows.getRecordCount() / FIRST_SLICE_DIVISOR
                      >= session.config.validation().chunkRowCount();
          double firstEnd = (piloted ? SLICE_GROWTH : 1.0) / FIRST_SLICE_DIVISOR;
          for (double end = sliced ? firstEnd : 1; end < 1; end *= SLICE_GROWTH) {
            if (!validateBatch(region, rows, WaveValidator.selectSlice(reducers, start, end))
                .isEmpty()) {
              // A slice lacks the strong witnesses that the other rows may have, so it is not worth
              // batches.
              break;
            }
            start = end;
          }
          validateBatches(region, rows, WaveValidator.selectSlice(reducers, start, 1));
        });
  }

  /**
   * Refutes what a small part of the planned rows refutes. Returns false if it finds no such part.
   */
  boolean runPilot(Region region, Plan plan) {
    ShufflePlan pilot = planPilot(plan);
    if (pilot == null) {
      return false;
    }
    session.statistics.addCount("pilot_shuffles", 1);
    roundIndex = 0;
    shuffler.shuffleRows(
        pilot,
        wave -> {
          WaveValidator rows = createValidator(wave, plan);
          var _ = validateBatch(region, rows, rows.getReducers());
        });
    return true;
  }

  /**
   * Takes a range of the route's values, which keeps their pairs together. If few values hold most
   * pairs, it takes a sample of the rows instead.
   */
  private @Nullable ShufflePlan planPilot(Plan plan) {
    ShufflePlan shuffle = plan.shuffle;
    int bucketCount = shuffle.bucketBytes().length;
    BucketFilter heavy = plan.heavyBuckets;
    if (heavy == null && shuffle.countEffectiveBuckets() >= bucketCount / 4.0) {
      return shuffle.selectBuckets(bucket -> bucket % FIRST_SLICE_DIVISOR == 0);
    }

    double totalBytes = Arrays.stream(shuffle.bucketBytes()).sum();
    double largestBytes = Arrays.stream(shuffle.bucketBytes()).max().orElseThrow();
    double share =
        Math.min(
            2.0 / FIRST_SLICE_DIVISOR,
            totalBytes / shuffle.reducerCount() / SLICE_GROWTH / largestBytes);
    boolean[] sampled = new boolean[MIN_BUCKET_COUNT];
    Arrays.fill(sampled, 0, (int) Math.ceil(share * sampled.length), true);
    int bitCount = state.space.getBitCount();
    ColumnSet hashed =
        state.universe.minus(
            state.universe.retainBelow(Math.max(1, bitCount - SAMPLING_COLUMN_COUNT)));
    List<BucketFilter> scope = new ArrayList<>(shuffle.streams().getFirst().scope());
    scope.add(new BucketFilter(streams.createRouteKey(hashed), sampled));
    Plan pilot = planShuffle(plan.route, scope, /* balanced= */ true);
    return pilot.heavyBuckets == null ? pilot.shuffle : null;
  }

  private WaveValidator createValidator(Wave wave, Plan plan) {
    return new WaveValidator(
        session, state, wave, 0, plan.route, streams.getWideColumns(plan.route));
  }

  private long chooseWitnessBudget(int candidateCount, long recordCount) {
    int minBudget = session.config.minWitnessBudget();
    long budget = Math.max(minBudget, (long) WITNESSES_PER_CANDIDATE * candidateCount);
    long grownBudget =
        Math.min(
            (long) (budget * Math.pow(BUDGET_GROWTH, roundIndex++)),
            recordCount / ROWS_PER_WITNESS);
    return Math.max(minBudget, Math.min(Math.max(budget, grownBudget), state.getBatchSize()));
  }

  private Anomaly[] chooseAnomalies(Region region) {
    if (anomalies == null) {
      anomalies = AnomalyFinder.findAnomalies(session, state.space, sample);
    }
    ColumnSet equalColumns = state.space.computeClosure(region.required());
    List<Anomaly> chosen = new ArrayList<>();
    ColumnSet named = state.space.getEmptySet();
    for (Anomaly anomaly : anomalies) {
      boolean applies =
          (equalColumns.contains(anomaly.equalColumn())
                  || region.allowed().contains(anomaly.equalColumn()))
              && !equalColumns.contains(anomaly.differentColumn())
              && state.cover.getRhs().contains(anomaly.differentColumn());
      ColumnSet extended = named.with(anomaly.equalColumn(), anomaly.differentColumn());
      if (applies
          && chosen.size() < Anomaly.MAX_COUNT
          && extended.size() <= AnomalyTable.MAX_COLUMN_COUNT) {
        named = extended;
        chosen.add(anomaly);
      }
    }
    return chosen.toArray(new Anomaly[0]);
  }

  /**
   * Finishes every partition of {@code reducers} for the whole region, in batches of bounded size.
   * Returns whether it compared all pairs of {@code rows} instead, which finishes every region.
   */
  private boolean validateBatches(
      Region region, WaveValidator rows, List<WaveValidator.Reducer> reducers) {
    List<WaveValidator.Reducer> pending = validateBatch(region, rows, reducers);
    if (pending.isEmpty()) {
      return false;
    }
    splitCandidateCount += state.getBatchSize();
    // Few rows of many columns satisfy far more candidates than they have pairs.
    long pairLimit = Math.min(splitCandidateCount, state.getSetCapacity());
    if (rows.getMaxPairCount() < pairLimit && compareAllPairs(rows, pairLimit)) {
      return true;
    }
    session.statistics.addCount("split_batches", 1);
    for (Region part :
        region.bisectRegion(state.enumerateCandidates(region, state.getBatchSize()).items())) {
      if (validateBatches(part, rows, pending)) {
        return true;
      }
    }
    return false;
  }

  /** Validates the route as a key, which every pair of a group violates. */
  private boolean compareAllPairs(WaveValidator rows, long witnessBudget) {
    session.statistics.addCount("all_pair_rounds", 1);
    WaveValidator.Round round =
        rows.validateRoute(state.space.getEmptySet().with(ItemBlock.KEY_BIT), witnessBudget);
    state.addAgreeSets(round.agreeSets());
    return round.unfinished().isEmpty();
  }

  /**
   * Alternates enumeration and validation until every partition is finished, or the region outgrows
   * a batch. Returns the reducers that are not finished.
   */
  private List<WaveValidator.Reducer> validateBatch(
      Region region, WaveValidator rows, List<WaveValidator.Reducer> reducers) {
    List<WaveValidator.Reducer> pending = reducers;
    while (!pending.isEmpty()) {
      Candidates candidates = state.enumerateOpenCandidates(region);
      ItemBlock items = candidates.items();
      if (candidates.overflowed() && region.isSplittable()) {
        return pending;
      }
      if (items.size() == 0) {
        break;
      }
      long budget = chooseWitnessBudget(items.size(), rows.getRecordCount());
      List<WaveValidator.Reducer> current = pending;
      long startNanos = System.nanoTime();
      WaveValidator.Round round =
          session.statistics.measureTime(
              "validate_microseconds",
              () -> rows.validateCandidates(items, chooseAnomalies(region), current, budget));
      session.statistics.countCandidates(items.size());
      session.statistics.addCount("rounds", 1);
      session.statistics.addCount("capped_rounds", round.unfinished().isEmpty() ? 0 : 1);
      session.log.logDetail(() ->
          "round route=%s candidates=%d reducers=%d unfinished=%d agree_sets=%d validate_ms=%d"
              .formatted(
                  Arrays.toString(region.required().toArray()),
                  items.size(),
                  current.size(),
                  round.unfinished().size(),
                  round.agreeSets()[0].length,
                  (System.nanoTime() - startNanos) / 1_000_000));
      state.addAgreeSets(round.agreeSets());
      pending = round.unfinished();
    }
    return List.of();
  }
}
