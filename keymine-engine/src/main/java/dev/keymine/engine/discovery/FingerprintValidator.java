package dev.keymine.engine.discovery;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.validation.protocol.CheckFingerprints;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Validates a few candidates by shuffling, for each, a fingerprint of its LHS and the codes of its
 * RHS. No conflict under equal fingerprints proves it. The rows of conflicting fingerprints are
 * then shuffled whole, so a witness is always a complete agree set, and a collision only costs
 * time.
 */
final class FingerprintValidator {
  /** The CPU time that a row costs in any stream, as bytes of network. */
  static final int ROW_OVERHEAD_BYTES = 2;

  private static final int PILOT_WAVE_DIVISOR = 32;
  private static final int MAX_STREAM_COUNT = 64;

  /**
   * The most bytes that a reducer receives for one group of checks. They take about 1 s to send, so
   * sending overlaps checking, and a fault repeats little work.
   */
  private static final double MAX_GROUP_BYTES_PER_REDUCER = 256 << 20;

  private static final int MIN_MERGE_SLOT_COUNT = 4096;

  /**
   * How many conflicting fingerprints have their rows shuffled if a check has more than {@code
   * maxConflictCount}. These rows can refute the candidate, but do not yield all of its violations.
   */
  private static final int SAMPLED_CONFLICT_COUNT = 512;

  private static final int MAX_CONCURRENT_ROUND_COUNT = 8;

  /** A round reserves a few MB for each thread, and two waves may hold half of the pool. */
  private static final long POOL_BYTES_PER_ROUND_THREAD = 32 << 20;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final Shuffler shuffler;
  private final StreamFactory streams;

  /** A candidate, its stream, and what the waves so far have found. */
  static final class Check {
    final Item item;
    final StreamPlan stream;
    final double estimatedRecordCount;
    final SetList conflictingFingerprints = new SetList(1);
    boolean overflowed;
    long distinctCount;

    Check(Item item, StreamPlan stream, double estimatedRecordCount) {
      this.item = item;
      this.stream = stream;
      this.estimatedRecordCount = estimatedRecordCount;
    }

    double getEstimatedBytes() {
      return estimatedRecordCount * stream.layout().getPlannedBytes();
    }
  }

  FingerprintValidator(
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
   * Returns checks that imply all of {@code candidates} if they and the {@code planned} ones hold,
   * or null if they would cost more than {@code budgetBytes}. Keys come first, because they need no
   * RHS and imply the most.
   */
  @Nullable List<Check> planChecks(List<Item> candidates, List<Check> planned, double budgetBytes) {
    List<Item> ordered = new ArrayList<>(candidates);
    ordered.sort((a, b) ->
        a.isKey() == b.isKey()
            ? a.lhs().size() - b.lhs().size()
            : Boolean.compare(b.isKey(), a.isKey()));
    List<Item> assumed = new ArrayList<>(state.getVerifiedItems());
    planned.forEach(check -> assumed.add(check.item));
    List<Check> checks = new ArrayList<>();
    double bytes = 0;
    for (Item candidate : ordered) {
      Item item = new Item(candidate.lhs(), chooseRhs(candidate, assumed));
      if (!item.rhs().isEmpty()) {
        assumed.add(item);
        checks.add(createCheck(item, false));
        bytes += estimateCostBytes(checks.getLast());
        if (bytes > budgetBytes) {
          return null;
        }
      }
    }
    return checks;
  }

  double estimateCostBytes(Check check) {
    return check.estimatedRecordCount * check.stream.layout().getByteCount()
        + (double) ROW_OVERHEAD_BYTES * session.rowCount;
  }

  /**
   * Creates the check of an item. With {@code exact}, it counts distinct values exactly if it can.
   */
  Check createCheck(Item item, boolean exact) {
    ShuffleKey key = streams.createFingerprint(item.lhs(), exact);
    RecordLayout layout = streams.createLayout(key.bits(), item.rhs().without(ItemBlock.KEY_BIT));
    Frequencies frequencies = sample.countValues(key.columnIndexes());
    double distinctCount = frequencies.estimateDistinctCount(session.rowCount);
    int threadCount = session.workers.getMaxThreadCount();
    double laneRowCount =
        Math.max(
            1,
            (double) session.rowCount
                / session.table.holders.getShardIndexesByWorker().size()
                / threadCount);
    double slotCapacity =
        session.workers.getMinMemoryBytes()
            / (16.0 * threadCount * Long.BYTES * (layout.getWordCount() + 1));
    double slotCount =
        Math.min(
            distinctCount < laneRowCount
                ? Math.max(4 * distinctCount, MIN_MERGE_SLOT_COUNT)
                : MIN_MERGE_SLOT_COUNT,
            slotCapacity);
    boolean merges =
        frequencies.pairCount() > 0 || distinctCount < laneRowCount || item.lhs().isEmpty();
    StreamPlan stream =
        new StreamPlan(
            key,
            layout,
            List.of(),
            session.options.nullsDistinct(),
            merges ? Integer.highestOneBit((int) Math.max(2, slotCount)) : 0,
            null);
    double missRate =
        merges ? distinctCount / laneRowCount + distinctCount / stream.mergeSlotCount() : 1;
    return new Check(item, stream, Math.max(1, Math.min(1, missRate) * session.rowCount));
  }

  /** Runs the checks, and returns whether any of them was decided or refuted. */
  boolean runChecks(List<Check> checks) {
    long initialVersion = state.cover.getVersion();
    int initialItemCount = state.getVerifiedItems().size();
    for (int start = 0; start < checks.size(); start += MAX_STREAM_COUNT) {
      List<Check> batch = checks.subList(start, Math.min(start + MAX_STREAM_COUNT, checks.size()));
      session.statistics.countCandidates(batch.size());
      session.statistics.addCount("narrow_checks", batch.size());
      shuffleFingerprints(batch);
      List<Check> conflicting = new ArrayList<>(batch);
      conflicting.removeIf(check -> check.conflictingFingerprints.size() == 0);
      if (!conflicting.isEmpty()) {
        shuffleConflictingRows(conflicting);
      }
    }
    return state.cover.getVersion() != initialVersion
        || state.getVerifiedItems().size() > initialItemCount;
  }

  /** Returns a small part of the candidate's RHS from which the rest follows. */
  private ColumnSet chooseRhs(Item candidate, List<Item> assumed) {
    ColumnSet chosen = state.space.getEmptySet();
    ColumnSet closure = Item.computeClosure(candidate.lhs(), assumed, state.universe);
    if (candidate.isKey()) {
      return closure.contains(ItemBlock.KEY_BIT) ? chosen : chosen.with(ItemBlock.KEY_BIT);
    }
    int[] bits = candidate.rhs().toArray();
    for (int i = bits.length - 1; i >= 0; i--) {
      if (!closure.contains(bits[i])) {
        chosen = chosen.with(bits[i]);
        closure = Item.computeClosure(closure.with(bits[i]), assumed, state.universe);
      }
    }
    return chosen;
  }

  private void shuffleFingerprints(List<Check> checks) {
    double totalBytes = 0;
    double recordCount = 0;
    for (Check check : checks) {
      totalBytes += check.getEstimatedBytes();
      recordCount += check.estimatedRecordCount;
    }

    int reducerCount = shuffler.chooseReducerCount(recordCount, totalBytes);
    int bucketCount = shuffler.chooseBucketCount(totalBytes, reducerCount);
    // Candidates that fail on many rows already fail in the pilot wave, and skip the rest.
    int pilotBucketCount =
        totalBytes >= session.config.minPilotBytes() ? bucketCount / PILOT_WAVE_DIVISOR : 0;
    if (pilotBucketCount > 0) {
      shuffler.shuffleRows(
          planShuffle(checks, bucketCount, reducerCount)
              .selectBuckets(bucket -> bucket < pilotBucketCount),
          null,
          wave -> findConflicts(checks, wave));
    }
    List<Check> remaining = new ArrayList<>();
    for (Check check : checks) {
      check.overflowed |=
          (long) check.conflictingFingerprints.size() * PILOT_WAVE_DIVISOR
              > 2L * session.config.maxConflictCount();
      if (!check.overflowed) {
        remaining.add(check);
      }
    }
    // Each group fits one wave, so that its columns are scanned once.
    double groupLimitBytes =
        Math.min(MAX_GROUP_BYTES_PER_REDUCER, shuffler.getWaveCapacityBytes()) * reducerCount;
    List<List<Check>> groups = new ArrayList<>();
    List<ShufflePlan> plans = new ArrayList<>();
    for (int start = 0; start < remaining.size(); ) {
      int end = start + 1;
      double groupBytes = remaining.get(start).getEstimatedBytes();
      while (end < remaining.size()
          && groupBytes + remaining.get(end).getEstimatedBytes() <= groupLimitBytes) {
        groupBytes += remaining.get(end++).getEstimatedBytes();
      }
      groups.add(remaining.subList(start, end));
      plans.add(
          planShuffle(groups.getLast(), bucketCount, reducerCount)
              .selectBuckets(bucket -> bucket >= pilotBucketCount));
      start = end;
    }
    for (int i = 0; i < groups.size(); i++) {
      List<Check> group = groups.get(i);
      shuffler.shuffleRows(
          plans.get(i),
          i + 1 < plans.size() ? plans.get(i + 1) : null,
          wave -> findConflicts(group, wave));
      group.forEach(this::recordOutcome);
    }
  }

  /** Records what a check has shown, after all of its buckets. */
  private void recordOutcome(Check check) {
    if (check.conflictingFingerprints.size() == 0) {
      state.addVerified(check.item);
    }
    if (!check.overflowed) {
      state.recordDistinctCount(
          check.item.lhs(), check.distinctCount, check.stream.key().isExact());
    }
  }

  private static ShufflePlan planShuffle(List<Check> checks, int bucketCount, int reducerCount) {
    List<StreamPlan> plans = new ArrayList<>();
    double totalBytes = 0;
    for (Check check : checks) {
      plans.add(check.stream);
      totalBytes += check.getEstimatedBytes();
    }
    double[] bucketBytes = new double[bucketCount];
    Arrays.fill(bucketBytes, totalBytes / bucketCount);
    return new ShufflePlan(plans, bucketBytes, reducerCount);
  }

  private void findConflicts(List<Check> checks, Wave wave) {
    int limit = session.config.maxConflictCount();
    int reducerLimit = Math.min(limit, 64 + 4 * limit / wave.getReducerCount());
    List<CheckFingerprints.Reply> replies =
        session.statistics.measureTime(
            "check_microseconds",
            () ->
                wave.callAllReducers(part -> {
                  List<StreamInput> inputs = new ArrayList<>();
                  long[] recordCounts = new long[checks.size()];
                  for (int stream = 0; stream < recordCounts.length; stream++) {
                    inputs.add(part.getInput(stream));
                    recordCounts[stream] = part.getRecordCount(stream);
                  }
                  return new CheckFingerprints(session.tag, inputs, recordCounts, reducerLimit);
                }));
    // Nothing below can fail, so a wave is counted once.
    for (int stream = 0; stream < checks.size(); stream++) {
      Check check = checks.get(stream);
      check.distinctCount += wave.awaitReceipts().get(stream).nullRowCount();
      for (CheckFingerprints.Reply reply : replies) {
        CheckFingerprints.Conflicts conflicts = reply.streams().get(stream);
        int keptCount =
            Math.min(
                conflicts.conflictingFingerprints().length,
                limit - check.conflictingFingerprints.size());
        check.conflictingFingerprints.addAll(
            new long[][] {conflicts.conflictingFingerprints()}, keptCount);
        check.overflowed |=
            conflicts.overflowed() || keptCount < conflicts.conflictingFingerprints().length;
        check.distinctCount += conflicts.distinctFingerprintCount();
      }
    }
  }

  private void shuffleConflictingRows(List<Check> checks) {
    session.statistics.addCount("suspect_checks", checks.size());
    List<StreamPlan> plans = new ArrayList<>();
    long keyCount = 0;
    int recordBytes =
        streams.createLayout(0, state.universe.without(ItemBlock.KEY_BIT)).getByteCount();
    int rowLimit =
        (int)
            Math.max(
                64,
                4
                    * shuffler.getWaveCapacityBytes()
                    / recordBytes
                    / checks.size()
                    / session.table.holders.getShardIndexesByWorker().size());
    for (Check check : checks) {
      long[] keys =
          Arrays.copyOf(
              check.conflictingFingerprints.getWords()[0],
              Math.min(
                  check.conflictingFingerprints.size(),
                  check.overflowed ? SAMPLED_CONFLICT_COUNT : Integer.MAX_VALUE));
      ShuffleKey rhs = streams.createRouteKey(check.item.rhs().without(ItemBlock.KEY_BIT));
      plans.add(
          streams.createWideStream(
              check.item.lhs(),
              check.stream.key(),
              List.of(),
              new StreamPlan.ConflictingFingerprints(keys, rhs, rowLimit)));
      keyCount += keys.length;
    }
    double totalBytes = 4.0 * keyCount * recordBytes;
    int reducerCount = shuffler.chooseReducerCount(64.0 * keyCount, totalBytes);
    double[] bucketBytes = new double[shuffler.chooseBucketCount(totalBytes, reducerCount)];
    Arrays.fill(bucketBytes, totalBytes / bucketBytes.length);
    shuffler.shuffleRows(
        new ShufflePlan(plans, bucketBytes, reducerCount),
        null,
        wave -> findWitnesses(checks, wave));
    for (Check check : checks) {
      if (!check.overflowed) {
        state.addDecided(check.item);
      }
    }
  }

  private void findWitnesses(List<Check> checks, Wave wave) {
    long poolBytesPerThread =
        session.workers.getMinMemoryBytes() / session.workers.getMaxThreadCount();
    List<WaveValidator.Round> rounds =
        Futures.mapConcurrently(
            IntStream.range(0, checks.size()).boxed().toList(),
            Math.clamp(
                poolBytesPerThread / POOL_BYTES_PER_ROUND_THREAD, 1, MAX_CONCURRENT_ROUND_COUNT),
            stream -> {
              Item item = checks.get(stream).item;
              WaveValidator rows =
                  new WaveValidator(
                      session, state, wave, stream, item.lhs(), streams.getWideColumns(item.lhs()));
              return rows.validateRoute(item.rhs(), 16L * session.config.maxConflictCount());
            });
    for (int stream = 0; stream < checks.size(); stream++) {
      state.addAgreeSets(rounds.get(stream).agreeSets());
      checks.get(stream).overflowed |=
          wave.awaitReceipts().get(stream).truncated()
              || !rounds.get(stream).unfinished().isEmpty();
    }
  }
}
