package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.driver.SkewPolicy;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Refutes or counts the candidates of an approximate search, on ever more rows. The removals in any
 * subset of the rows are a lower bound, so most candidates never see most rows.
 */
final class CandidateCounter {
  /** The first steps read this many rows for each one that may be removed. */
  private static final int ROWS_PER_REMOVAL = 32;

  private static final int MIN_STEP_ROW_COUNT = 1 << 15;
  private static final int STEP_GROWTH_FACTOR = 4;
  private static final double MAX_LOCAL_SHARE = 0.125;
  private static final int MIN_BUCKET_COUNT = 1 << 8;
  private static final int MAX_BUCKET_COUNT = 1 << 14;

  /** A bucket is counted by one thread, so it has at most this many times the heavy row count. */
  private static final int MAX_BUCKET_FACTOR = 16;

  /** The share of the rows from which counts are extrapolated to choose the kind of shuffle. */
  private static final double PILOT_SHARE = 1.0 / 64;

  /** What a row costs in a shuffle apart from its codes, as bytes of network. */
  private static final int ROW_OVERHEAD_BYTES = 6;

  /** A filter costs one count on all rows, so it must serve at least this many candidates. */
  private static final int MIN_CONFINED_COUNT = 3;

  private final ClusterSession session;
  private final RuleCounter rules;
  private final SampledColumns columns;
  private final long limit;
  private final double firstRowCount;

  CandidateCounter(ClusterSession session, RuleCounter rules, SampledColumns columns, long limit) {
    this.columns = columns;
    this.session = session;
    this.rules = rules;
    this.limit = limit;
    firstRowCount =
        Math.max(
            (double) ROWS_PER_REMOVAL * limit,
            Math.min(MIN_STEP_ROW_COUNT, session.config.sampleRowCount()));
  }

  /**
   * Drops the items that some rows of each worker refute, without a shuffle. More rows are read for
   * the candidates whose counts promise a refutation within {@link #MAX_LOCAL_SHARE} of the table,
   * and all rows for those with a sparse RHS that need no shuffle to find a partner.
   */
  void refuteLocally(List<CandidateCounts> candidates) {
    List<CandidateCounts> promising = candidates;
    double maxRowCount = MAX_LOCAL_SHARE * session.rowCount;
    for (double rowCount = firstRowCount; !promising.isEmpty(); rowCount *= STEP_GROWTH_FACTOR) {
      countLocally(promising, rowCount);
      double growth = maxRowCount / rowCount;
      promising =
          promising.stream()
              .filter(each -> growth > 2 && each.getMaxCount() * growth > limit)
              .toList();
      candidates.forEach(CandidateCounts::clearCounts);
    }
    List<CandidateCounts> sparse =
        candidates.stream()
            .filter(each -> columns.hasLocalSparseViolations(each.getCandidate()))
            .toList();
    if (!sparse.isEmpty() && firstRowCount < session.rowCount) {
      countLocally(sparse, (double) session.rowCount);
      sparse.forEach(CandidateCounts::clearCounts);
    }
  }

  private void countLocally(List<CandidateCounts> candidates, double rowCount) {
    session.statistics.addCount("local_steps", 1);
    int senderCount = session.placement.getSplitsByWorker().size();
    // Twice a worker's share of the limit refutes an item that is violated evenly.
    CountRemovals task =
        CandidateCounts.createTask(
            candidates,
            Math.min(limit, 2 * limit / senderCount),
            columns.dominantCodes(),
            session.options.nullsDistinct());
    List<long[][]> replies =
        session.stages.queryTable(shardIndexes ->
            new CountRemovals.OnShards(
                session.tag,
                session.table.getDataId(),
                shardIndexes,
                (long) Math.ceil(rowCount / senderCount),
                task));
    CandidateCounts.addReplies(candidates, replies, limit);
  }

  /**
   * Refutes or exactly counts the candidates. In each batch, every LHS starts with the same column.
   */
  void countBatches(List<List<CandidateCounts>> batches, Runnable reportBatch) {
    List<List<CandidateCounts>> uncounted =
        rules.mapOnSlots(
            batches,
            (slot, batch) -> {
              List<CandidateCounts> remaining = countByPivot(slot, batch, List.of());
              reportBatch.run();
              return remaining;
            });
    countExactly(uncounted.stream().flatMap(List::stream).toList());
  }

  /**
   * Shuffles ever more buckets of the pivot, with only the columns that open items need. Returns
   * the candidates that are better counted by themselves.
   *
   * @param scope drops only values of the pivot that violate no candidate
   */
  private List<CandidateCounts> countByPivot(
      Shuffler shuffler, List<CandidateCounts> candidates, List<BucketFilter> scope) {
    int pivot = candidates.getFirst().getCandidate().lhs()[0];
    ShuffleKey key = GroupShuffler.createKey(session, session.table, new int[] {pivot}, 0);
    int bucketCount = Math.clamp(session.rowCount / 1024, MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
    double[] rowCounts = rules.sample.estimateBucketRowCounts(key, scope, bucketCount);
    double maxBucketRowCount = getMaxBucketRowCount(shuffler, candidates, bucketCount);
    boolean skewed = Arrays.stream(rowCounts).anyMatch(rowCount -> rowCount > maxBucketRowCount);
    List<CandidateCounts> open = candidates;
    List<CandidateCounts> uncounted = new ArrayList<>();
    boolean mayConfine = scope.isEmpty();
    double scopeRowCount = Arrays.stream(rowCounts).sum();
    double countedRowCount = 0;
    for (int bucket = 0; bucket < bucketCount && !open.isEmpty(); ) {
      double share = countedRowCount / scopeRowCount;
      if (mayConfine && (skewed || share >= PILOT_SHARE) && open.size() >= MIN_CONFINED_COUNT) {
        mayConfine = false;
        open =
            countConfined(
                shuffler,
                new FrequentValues(session, session.table, rules.sample, pivot),
                open,
                uncounted);
        continue;
      }
      Map<Boolean, List<CandidateCounts>> bySettled =
          open.stream()
              .collect(
                  Collectors.partitioningBy(
                      each -> share >= PILOT_SHARE && each.getMaxCount() <= share * limit));
      List<CandidateCounts> unsettled = Objects.requireNonNull(bySettled.get(false));
      boolean settled = unsettled.isEmpty();
      if (settled && (skewed || (scope.isEmpty() && isNarrowCheaper(open, 1 - share)))) {
        uncounted.addAll(open);
        return uncounted;
      }
      if (skewed) {
        // Without the heavy buckets, further steps can only refute.
        uncounted.addAll(Objects.requireNonNull(bySettled.get(true)));
        open = unsettled;
      }
      double targetRowCount =
          settled
              ? Double.POSITIVE_INFINITY
              : Math.max(firstRowCount, STEP_GROWTH_FACTOR * countedRowCount);
      double[] stepRowCounts = new double[bucketCount];
      do {
        stepRowCounts[bucket] = rowCounts[bucket] > maxBucketRowCount ? 0 : rowCounts[bucket];
        countedRowCount += stepRowCounts[bucket++];
      } while (bucket < bucketCount && countedRowCount < targetRowCount);
      countBuckets(shuffler, open, key, scope, stepRowCounts);
      open = CandidateCounts.selectOpen(open);
    }
    uncounted.addAll(skewed ? open : List.of());
    return uncounted;
  }

  /**
   * Counts the candidates that most rows cannot violate on the other rows, or adds them to {@code
   * uncounted}. Returns the others.
   */
  private List<CandidateCounts> countConfined(
      Shuffler shuffler,
      FrequentValues values,
      List<CandidateCounts> candidates,
      List<CandidateCounts> uncounted) {
    List<CandidateCounts> confined = values.selectConfined(candidates);
    Optional<BucketFilter> filter =
        confined.size() < MIN_CONFINED_COUNT
            ? Optional.empty()
            : values.createFilter(shuffler, confined);
    if (filter.isEmpty()) {
      return candidates;
    }
    session.statistics.addCount("confined_candidates", confined.size());
    confined.forEach(CandidateCounts::clearCounts);
    uncounted.addAll(countByPivot(shuffler, confined, List.of(filter.get())));
    return candidates.stream().filter(Predicate.not(Set.copyOf(confined)::contains)).toList();
  }

  /** Counts each candidate by itself on all rows, whatever their skew. */
  void countExactly(List<CandidateCounts> candidates) {
    List<List<Tally>> tallies =
        rules.countViolations(candidates.stream().map(CandidateCounts::getCandidate).toList(), 0);
    for (int i = 0; i < tallies.size(); i++) {
      candidates
          .get(i)
          .replaceCounts(
              tallies.get(i).stream().mapToLong(Tally::removalRowCount).toArray(), limit);
    }
  }

  private double getMaxBucketRowCount(
      Shuffler shuffler, List<CandidateCounts> candidates, int bucketCount) {
    double rowBytes =
        CountRemovals.BYTES_PER_ROW
            + Integer.BYTES * createLayout(candidates).columnIndexes().length;
    return new SkewPolicy(
            session.rowCount, bucketCount, MAX_BUCKET_FACTOR * session.config.minHeavyRowCount())
        .computeBalancedLimit(
            shuffler.getMemoryCapacityBytes() / session.workers.getMaxThreadCount() / rowBytes,
            bucketCount / MAX_BUCKET_FACTOR);
  }

  private boolean isNarrowCheaper(List<CandidateCounts> candidates, double remainingShare) {
    double narrowBytes = 0;
    for (CandidateCounts each : candidates) {
      Candidate candidate = each.getCandidate();
      int[] rhs = candidate.includesKey() ? new int[0] : candidate.rhs();
      narrowBytes += ROW_OVERHEAD_BYTES + Arrays.stream(session.table.getCodeBits(rhs)).sum() / 8.0;
      double conflictCount = each.getMaxCount() / (1 - remainingShare);
      if (conflictCount > 0) {
        // The conflicting groups cost a further scan, and too many of them a shuffle of all rows.
        narrowBytes +=
            ROW_OVERHEAD_BYTES
                + (conflictCount > session.config.maxConflictCount()
                    ? 2 * createLayout(List.of(each)).getByteCount()
                    : 0);
      }
    }
    return narrowBytes
        < remainingShare * 2 * (createLayout(candidates).getByteCount() + ROW_OVERHEAD_BYTES);
  }

  private void countBuckets(
      Shuffler shuffler,
      List<CandidateCounts> candidates,
      ShuffleKey key,
      List<BucketFilter> scope,
      double[] rowCounts) {
    RecordLayout layout = createLayout(candidates);
    double rowCount = Arrays.stream(rowCounts).sum();
    boolean nullsDistinct = session.options.nullsDistinct();
    session.statistics.addCount("approximate_steps", 1);
    CountRemovals task =
        CandidateCounts.createTask(candidates, limit, columns.dominantCodes(), nullsDistinct);
    List<long[][]> replies =
        shuffler.reduceRows(
            new ShufflePlan(
                List.of(new StreamPlan(key, layout, scope, nullsDistinct, null)),
                Arrays.stream(rowCounts).map(count -> count * layout.getPlannedBytes()).toArray(),
                shuffler.chooseReducerCount(rowCount, rowCount * layout.getPlannedBytes())),
            rows ->
                new CountRemovals.OnReducer(
                    session.tag, rows.getInput(0), rows.getRecordCount(0), task));
    CandidateCounts.addReplies(candidates, replies, limit);
  }

  private RecordLayout createLayout(List<CandidateCounts> candidates) {
    int[] columns =
        candidates.stream()
            .flatMapToInt(each -> Arrays.stream(each.getCandidate().listColumns()))
            .distinct()
            .toArray();
    return RecordLayout.create(0, columns, session.table.getCodeBits(columns));
  }
}
