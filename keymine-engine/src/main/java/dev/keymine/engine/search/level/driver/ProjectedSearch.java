package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Hashes;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.Stage;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.kernel.level.CandidateTask;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a route that may violate its candidates, from a {@link Projection} of them. */
final class ProjectedSearch {
  /**
   * A trial stops counting the candidate pairs of a candidate that cost this many bits of every
   * record.
   */
  private static final int MAX_COUNTED_BITS = 4;

  private static final int MIN_TRIAL_PAIR_LIMIT = 64;

  /** The most candidate pairs of a candidate in one task. */
  private static final int CANDIDATE_PAIR_LIMIT = 1 << 17;

  /** The CPU time and the whole rows of a candidate pair, as bytes of network. */
  private static final int CANDIDATE_PAIR_BYTES = 1000;

  /** What a candidate pair adds to the filter that the driver's one link carries to each sender. */
  private static final int FILTER_BYTES_PER_CANDIDATE_PAIR = 4;

  /** A row is found again by this many of the most selective columns of a projection. */
  private static final int ROW_KEY_COLUMN_COUNT = 6;

  private static final int FILTER_BUCKETS_PER_ROW = 6;

  private final ClusterSession session;
  private final SearchState state;
  private final RouteShuffler shuffler;
  private final StreamFactory streams;
  private final Route route;

  /** The route, with only those columns of each candidate that determine its others. */
  private final Route basis;

  private final ColumnSet wideColumns;

  /**
   * What a projection leaves open.
   *
   * @param candidatePairs the route, with a Bloom filter of the candidate pairs' rows; null if
   *     there are none
   * @param undecided the candidates with too many candidate pairs to report
   */
  record Outcome(@Nullable Route candidatePairs, List<Item> undecided) {}

  ProjectedSearch(ClusterSession session, SearchState state, RouteShuffler shuffler, Route route) {
    this.session = session;
    this.state = state;
    this.shuffler = shuffler;
    this.route = route;
    streams = new StreamFactory(session, session.table, state.space);
    wideColumns = streams.getWideColumns(route.columns());
    basis = route.replaceCandidates(route.candidates().stream().map(this::reduceItem).toList());
  }

  /** Returns the projection whose candidate pairs all violate a candidate. */
  Projection createExactProjection() {
    return shuffler.createProjection(
        basis.uniteColumns(item -> item.lhs().union(item.rhs())).intersect(wideColumns));
  }

  /** Plans a projection on the whole rows of {@code pilot}. */
  Projection planProjection(RouteShuffler.Rows pilot) {
    double senderCount = session.placement.getSplitsByWorker().size();
    double bitsPerCandidatePair =
        Byte.SIZE
            * (CANDIDATE_PAIR_BYTES + FILTER_BYTES_PER_CANDIDATE_PAIR * senderCount * senderCount)
            / Arrays.stream(pilot.rowCounts()).sum();
    Projection exact = createExactProjection();
    if (Double.isInfinite(bitsPerCandidatePair)) {
      return exact;
    }
    try (Stage stage = shuffler.openStage(pilot)) {
      Projection planned =
          new ProjectionPlanner(basis, exact)
              .planProjection(
                  state.space.selectivityBits(),
                  projection -> sampleCandidatePairs(stage, projection, bitsPerCandidatePair));
      session.log.logDetail(() ->
          "projection route=%s widths=%s"
              .formatted(route.columns(), Arrays.toString(planned.widths())));
      return planned;
    }
  }

  private List<ProjectionPlanner.CandidatePair> sampleCandidatePairs(
      Stage stage, Projection projection, double bitsPerCandidatePair) {
    int pairLimit =
        (int)
            Math.max(
                MIN_TRIAL_PAIR_LIMIT,
                MAX_COUNTED_BITS / bitsPerCandidatePair / Math.sqrt(stage.getReducerCount()));
    CandidateChecker checker =
        createChecker(basis.candidates(), wideColumns, projection, pairLimit);
    List<ProjectionPlanner.CandidatePair> candidatePairs = new ArrayList<>();
    List<CandidateResult.Difference> pairs = new ArrayList<>();
    checker.checkStage(
        stage,
        checker.createDifferenceReport(basis.candidates()),
        reply -> pairs.addAll(reply.differences()));
    for (CandidateResult.Difference pair : pairs) {
      Item item = basis.candidates().get(pair.candidate());
      double costBits =
          checker.getAbandonedRhs().containsKey(pair.candidate())
              ? MAX_COUNTED_BITS
              : pair.pairCount() * bitsPerCandidatePair;
      candidatePairs.add(
          new ProjectionPlanner.CandidatePair(
              item.lhs().toArray(),
              pair.lhsWidths(),
              pair.equalRhs() ? item.rhs() : null,
              costBits));
    }
    return candidatePairs;
  }

  /** Shuffles {@code projection} of the buckets that have {@code rowCounts}. */
  Outcome findCandidatePairs(double[] rowCounts, Projection projection) {
    session.statistics.addCount("projected_routes", 1);
    ColumnSet columns = projection.retainCompared(wideColumns);
    CandidateChecker checker =
        createChecker(basis.candidates(), columns, projection, CANDIDATE_PAIR_LIMIT);
    int[] bits = columns.toArray();
    ColumnSet keyColumns =
        columns.minus(columns.retainBelow(bits[Math.max(0, bits.length - ROW_KEY_COLUMN_COUNT)]));
    List<ShuffleKey> keys =
        Stream.of(1, 2, 3)
            .map(seed ->
                new ShuffleKey(
                    streams.getColumnIndexes(keyColumns),
                    projection.getWidths(keyColumns),
                    session.engineConfig.hashBits(),
                    Hashes.mixBits(seed)))
            .toList();
    SetList values = new SetList(keys.size());
    RecordLayout layout =
        RecordLayout.create(0, streams.getColumnIndexes(columns), projection.getWidths(columns));
    try (Stage stage =
        shuffler.openStage(new RouteShuffler.Rows(List.of(route), rowCounts), layout)) {
      checker.checkStage(
          stage,
          new CandidateTask.RowKeys(keys),
          reply -> values.addAll(reply.reports(), reply.reports()[0].length));
    }
    List<Item> undecided = new ArrayList<>();
    checker.getAbandonedRhs().keySet().forEach(i -> undecided.add(route.candidates().get(i)));
    session.statistics.addCount("suspect_rows", values.size());
    return new Outcome(values.size() == 0 ? null : filterRows(keys, values), undecided);
  }

  private Route filterRows(List<ShuffleKey> keys, SetList values) {
    long bucketCount =
        Math.min(
            (long) FILTER_BUCKETS_PER_ROW * values.size(),
            session.workers.getMinMemoryBudget().getBytes(Use.ROW_FILTER));
    Route filtered = route;
    for (int k = 0; k < keys.size(); k++) {
      filtered =
          filtered.addFilter(
              keys.get(k), Arrays.copyOf(values.getWords()[k], values.size()), bucketCount);
    }
    return filtered;
  }

  private CandidateChecker createChecker(
      List<Item> items, ColumnSet sentColumns, Projection projection, int pairLimit) {
    Route relaxed = route.replaceCandidates(items.stream().map(projection::relaxItem).toList());
    return new CandidateChecker(session, state, relaxed, sentColumns, projection, _ -> pairLimit);
  }

  private Item reduceItem(Item item) {
    return new Item(
        item.lhs().intersect(wideColumns),
        Route.reduceRhs(state, item.rhs()).intersect(wideColumns.with(ItemBlock.KEY_BIT)));
  }
}
