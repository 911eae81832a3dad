package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.region.round.RegionRounds;
import dev.keymine.engine.search.region.round.SetCollector;
import dev.keymine.engine.search.state.PairScope;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.driver.SkewPolicy;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.FrequentTuples;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Searches a task on whole rows that are shuffled by its route, except for heavy values. */
final class RegionTaskShuffler {
  /**
   * The fewest hash buckets of a shuffle, so that the values of a small domain rarely share a
   * bucket.
   */
  private static final int MIN_BUCKET_COUNT = 2048;

  /** Columns that are less selective would need too many splits to balance the load. */
  private static final double MIN_SPREADING_BITS = 0.5;

  /** A column that adds less selectivity on the sampled heavy rows may be constant on them. */
  private static final double MAX_CONSTANT_BITS = 0.02;

  /** Each further filter leaves about one in {@link #MIN_BUCKET_COUNT} of the light values. */
  private static final int MAX_REFINEMENT_COUNT = 3;

  /** The copies of a heavy value's new rows may take this share of a reducer's capacity. */
  private static final double MAX_COPIED_SHARE = 0.4;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final Shuffler shuffler;
  private final SetCollector collector;
  private final StreamFactory streams;
  private final FingerprintValidator narrow;

  /** A shuffle, and the buckets of it that are too large for one reducer, if any. */
  private record Plan(ShufflePlan shuffle, @Nullable BucketFilter heavyBuckets) {}

  RegionTaskShuffler(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      Shuffler shuffler,
      SetCollector collector,
      FingerprintValidator narrow) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.shuffler = shuffler;
    this.collector = collector;
    this.narrow = narrow;
    streams = new StreamFactory(session, session.table, state.space);
  }

  /**
   * Searches {@code task}, and returns what is left for the rows of heavy values. Unless {@code
   * balanced}, a value is heavy only if no reducer could hold it. Thread-safe.
   */
  @Nullable RegionSplit searchTask(RegionTask task, boolean balanced, TaskProgress progress) {
    return searchTask(task, balanced, progress, /* refinementCount= */ 0);
  }

  /** See {@link RegionSearch#estimateShuffleCount}. */
  double estimateShuffleCount(RegionTask task, int branchCount) {
    Plan plan = planShuffle(task, /* scope= */ null, /* tuples= */ null, /* balanced= */ true);
    double[] bucketBytes = plan.shuffle.bucketBytes();
    double bytes = 0;
    for (int i = 0; i < bucketBytes.length; i++) {
      boolean heavy = plan.heavyBuckets != null && plan.heavyBuckets.selectedBuckets()[i];
      bytes += bucketBytes[i] * (heavy ? branchCount : 1);
    }
    return bytes / plan.shuffle.streams().getFirst().layout().getPlannedBytes() / session.rowCount;
  }

  /** {@code refinementCount} is the number of the task's filters that are on its own route. */
  private @Nullable RegionSplit searchTask(
      RegionTask task, boolean balanced, TaskProgress progress, int refinementCount) {
    PairScope scope =
        state.pairScope != null && state.pairScope.coversRegions() ? state.pairScope : null;
    if (scope != null && !scope.hasNewRows() && !needsOldPairs(task, scope)) {
      return null;
    }
    Plan plan = planShuffle(task, scope, /* tuples= */ null, balanced);
    BucketFilter heavy = plan.heavyBuckets;
    if (heavy == null) {
      shuffleRows(task, plan.shuffle, progress);
      return null;
    }
    RegionTask heavyTask = task.addFilter(heavy);
    ShufflePlan lightRows = plan.shuffle.selectBuckets(bucket -> !heavy.selectedBuckets()[bucket]);
    if (scope != null
        && !needsOldPairs(task, scope)
        && trySpreadRows(
            heavyTask,
            plan.shuffle.selectBuckets(bucket -> heavy.selectedBuckets()[bucket]),
            scope)) {
      shuffleRows(task, lightRows, progress);
      return null;
    }
    double[] gains = measureSelectivity(heavyTask);
    // A split by a column that is constant on the heavy rows leaves them together, so such columns
    // would cost a shuffle for each of their subsets.
    ColumnSet candidates = selectConstantCandidates(task.region(), gains);
    if (savesSplits(task.region(), candidates)) {
      HeavyConstants constants =
          HeavyConstants.findConstants(
              session, session.table, session.stages, state.space, heavyTask, candidates);
      if (!constants.columns().equals(candidates)
          && constants.hasLightValues()
          && refinementCount < MAX_REFINEMENT_COUNT) {
        // The next plan has another seed, and so separates those values from the heavy ones.
        shuffleRows(task, lightRows, progress);
        return searchTask(heavyTask, balanced, progress, refinementCount + 1);
      }
      if (savesSplits(task.region(), constants.columns())) {
        session.statistics.addCount("constant_heavy_parts", 1);
        shuffleRows(task, lightRows, progress);
        return searchConstantRows(heavyTask, constants.columns(), balanced, progress);
      }
    }
    // Senders merge the rows of a narrow check, so it alone copes with a heavy value of a whole
    // LHS.
    if (!state.callExclusively(
        () -> narrow.decideItem(new Item(task.route(), task.region().rhs())))) {
      shuffleRows(task, plan.shuffle, progress);
      return null;
    }
    PairRegion rest =
        task.region()
            .removeRhs(state.callExclusively(() -> state.cover.findUnrefuted(task.route())));
    int[] order = orderColumns(rest.allowed(), gains);
    if (state.planBranches(rest, order).isEmpty()) {
      return null;
    }
    // Nor do columns that are only nearly constant spread the heavy rows. Most of those rows then
    // share a few tuples, and the others may fit a reducer.
    FrequentTuples tuples =
        sample
            .selectRows(heavyTask.scope())
            .findFrequentTuples(streams.createRouteKey(selectOpenColumns(rest)));
    if (tuples != null) {
      RegionTask restTask = new RegionTask(rest, task.route(), task.scope());
      Plan deduplicated = planShuffle(restTask, scope, tuples, balanced);
      if (deduplicated.heavyBuckets == null) {
        session.statistics.addCount("deduplicated_shuffles", 1);
        shuffleRows(restTask, deduplicated.shuffle, progress);
        return null;
      }
    }
    if (balanced && Arrays.stream(order).allMatch(bit -> gains[bit] < MIN_SPREADING_BITS)) {
      return searchTask(task, /* balanced= */ false, progress, refinementCount);
    }
    session.statistics.addCount("heavy_splits", 1);
    shuffleRows(task, lightRows, progress);
    return new RegionSplit(state, new RegionTask(rest, task.route(), heavyTask.scope()), order);
  }

  /**
   * Returns the columns of the unrefuted dependencies of {@code region}, less those on which all
   * rows differ. Two pairs with the same codes in them violate the same of those dependencies, so
   * either can replace the other.
   *
   * <p>The excluded columns are not needed. The cover must refute only each maximal violated LHS,
   * and no pair that violates one agrees on a further column, so its region excludes none of them.
   */
  private ColumnSet selectOpenColumns(PairRegion region) {
    ColumnSet lhs = region.path().union(region.allowed());
    ColumnSet rhs =
        state.callExclusively(() -> state.cover.findUnrefuted(lhs)).intersect(region.rhs());
    return lhs.union(rhs.intersect(state.space.getRepeatingColumns()));
  }

  private static ColumnSet selectConstantCandidates(PairRegion region, double[] gains) {
    ColumnSet columns = region.allowed().union(region.excluded());
    return columns
        .retainBelow(0)
        .with(
            Arrays.stream(columns.toArray())
                .filter(bit -> gains[bit] < MAX_CONSTANT_BITS)
                .toArray());
  }

  private static boolean savesSplits(PairRegion region, ColumnSet constants) {
    return constants.size() > 1 || !constants.intersect(region.excluded()).isEmpty();
  }

  /**
   * Searches a task all of whose pairs agree on {@code constants}. A pair that violates an LHS also
   * violates that LHS with those columns, so they join the path, at no cost to a limit.
   */
  private @Nullable RegionSplit searchConstantRows(
      RegionTask task, ColumnSet constants, boolean balanced, TaskProgress progress) {
    PairRegion region = task.region();
    ColumnSet closure = state.space.computeClosure(constants);
    if (!closure.intersect(region.excluded()).isEmpty() || closure.containsAll(region.rhs())) {
      return null;
    }
    return searchTask(
        new RegionTask(
            new PairRegion(
                region.path().union(closure),
                region.allowed().minus(closure),
                region.excluded(),
                region.rhs().minus(closure),
                region.extensionLimit()),
            task.route().union(constants),
            task.scope()),
        balanced,
        progress);
  }

  /**
   * Searches the new pairs of heavy values with one shuffle instead of one for each branch, if each
   * reducer can hold all their new rows beside its share of the old ones.
   */
  private boolean trySpreadRows(RegionTask task, ShufflePlan heavyRows, PairScope scope) {
    StreamPlan stream = heavyRows.streams().getFirst();
    double newBytes = scope.countNewRows(task.scope()) * stream.layout().getPlannedBytes();
    if (newBytes == 0 || newBytes > MAX_COPIED_SHARE * shuffler.getMemoryCapacityBytes()) {
      return newBytes == 0;
    }
    session.statistics.addCount("spread_shuffles", 1);
    double totalBytes = Arrays.stream(heavyRows.bucketBytes()).sum();
    int reducerCount = (int) Math.clamp(totalBytes / newBytes, 1, heavyRows.reducerCount());
    // Each bucket gets a copy of the new rows, so they are only as many as the memory requires.
    double oldBytes = Math.max(newBytes, shuffler.getWaveCapacityBytes() - newBytes);
    double[] bucketBytes =
        new double
            [Math.clamp((long) Math.ceil(totalBytes / oldBytes), reducerCount, Short.MAX_VALUE)];
    Arrays.fill(bucketBytes, totalBytes / bucketBytes.length + newBytes);
    shuffleRows(
        task,
        new ShufflePlan(
            List.of(
                new StreamPlan(
                    stream.key(), stream.layout(), task.scope(), stream.nullsDistinct(), null)),
            bucketBytes,
            reducerCount,
            createWrapper(scope.selectAllRows().scope(), /* spreadsRows= */ true),
            /* locateSplits= */ null,
            ShufflePlan.Scheduling.SINGLE_BUCKETS),
        _ -> {});
    return true;
  }

  private Function<PackRows, Request<PackRows.Receipt>> createWrapper(
      NewRowScope rows, boolean spreadsRows) {
    return request ->
        new RowRequests.PackScopedRows(
            session.tag, request, rows.selectSplits(request.shardIndexes()), spreadsRows);
  }

  private static boolean needsOldPairs(RegionTask task, PairScope scope) {
    return scope.selectLostSets(task.region())[0].length > 0;
  }

  /** With a {@code scope}, the records flag the new rows. */
  private Plan planShuffle(
      RegionTask task,
      @Nullable PairScope scope,
      @Nullable FrequentTuples tuples,
      boolean balanced) {
    StreamPlan stream =
        streams.createWideStream(
            task.route(), streams.createRouteKey(task.route()), task.scope(), null);
    Function<PackRows, Request<PackRows.Receipt>> wrapRequest = request -> request;
    double rowShare = 1;
    LongPredicate selectsKey = _ -> true;
    if (scope != null) {
      session.statistics.addCount("new_pair_shuffles", 1);
      PairScope.Selection rows =
          needsOldPairs(task, scope)
              ? scope.selectAllRows()
              : scope
                  .selectRows(
                      List.of(
                          new PairScope.ShuffleCost(
                              stream.key(),
                              (double) session.rowCount * stream.layout().getByteCount())),
                      sample)
                  .getFirst();
      stream =
          new StreamPlan(
              stream.key(),
              stream.layout().appendField(RecordLayout.NEW_ROW_COLUMN, 1),
              stream.scope(),
              stream.nullsDistinct(),
              null);
      wrapRequest = createWrapper(rows.scope(), /* spreadsRows= */ false);
      rowShare = rows.rowShare();
      selectsKey =
          rows.scope().keyFilter() == null ? selectsKey : rows.scope().keyFilter()::mayContain;
    }
    double recordBytes = stream.layout().getPlannedBytes();
    double tableBytes = rowShare * session.rowCount * recordBytes;
    int reducerCount = shuffler.chooseReducerCount((double) session.rowCount, tableBytes);
    int bucketCount =
        Math.max(MIN_BUCKET_COUNT, shuffler.chooseBucketCount(tableBytes, reducerCount));
    double[] bucketBytes =
        sample.estimateBucketRowCounts(
            stream.key(), task.scope(), bucketCount, selectsKey, rowShare, tuples);
    SkewPolicy skew =
        new SkewPolicy(session.rowCount, bucketCount, session.config.minHeavyRowCount());
    double heavyBytes =
        recordBytes
            * (balanced
                ? skew.computeBalancedLimit(
                    shuffler.getWaveCapacityBytes() / recordBytes, reducerCount)
                : skew.computeMemoryLimit(shuffler.getMemoryCapacityBytes() / recordBytes));
    boolean[] heavy = new boolean[bucketCount];
    boolean anyHeavy = false;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      bucketBytes[bucket] *= recordBytes;
      heavy[bucket] = bucketBytes[bucket] > heavyBytes;
      anyHeavy |= heavy[bucket];
    }
    return new Plan(
        new ShufflePlan(
            List.of(stream.withFrequentTuples(tuples)),
            bucketBytes,
            reducerCount,
            wrapRequest,
            /* locateSplits= */ null,
            ShufflePlan.Scheduling.SLOW_START),
        anyHeavy ? new BucketFilter(stream.key(), heavy) : null);
  }

  private void shuffleRows(RegionTask task, ShufflePlan plan, TaskProgress progress) {
    shuffleRows(task, plan, progress.trackBuckets(task, plan));
  }

  private void shuffleRows(RegionTask task, ShufflePlan plan, Consumer<LoadedTask> finishTask) {
    session.statistics.addCount("wide_shuffles", 1);
    double rowCount =
        Arrays.stream(plan.bucketBytes()).sum()
            / plan.streams().getFirst().layout().getPlannedBytes();
    state.addWork((long) (RegionSearch.WORK_PER_SHUFFLED_ROW * rowCount));
    RegionRounds.Input input =
        new RegionRounds.Input(
            0,
            plan.streams().getFirst(),
            streams.getWideColumns(task.route()),
            plan.reducerCount(),
            RoundTask.UNLIMITED_PLANNING_WORK);
    try (RegionRounds rounds = new RegionRounds(session, state, collector, task, input)) {
      shuffler.shuffleRows(
          plan,
          rows -> {
            rounds.searchRows(rows);
            return rows;
          },
          rows -> {
            collector.flushSets();
            finishTask.accept(rows);
          });
    }
  }

  /**
   * Returns, by bit, the selectivity in bits that an allowed or excluded column adds to the route.
   */
  private double[] measureSelectivity(RegionTask task) {
    RowSample rows = sample.selectRows(task.scope());
    double routeBits =
        rows.countValues(streams.getColumnIndexes(task.route())).getSelectivityBits();
    double[] gains = new double[state.space.getBitCount()];
    for (int bit : task.region().allowed().union(task.region().excluded()).toArray()) {
      int[] columnIndexes = streams.getColumnIndexes(task.route().with(bit));
      gains[bit] = rows.countValues(columnIndexes).getSelectivityBits() - routeBits;
    }
    return gains;
  }

  private static int[] orderColumns(ColumnSet columns, double[] gains) {
    return Arrays.stream(columns.toArray())
        .boxed()
        .sorted(Comparator.comparingDouble(bit -> gains[bit]))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
