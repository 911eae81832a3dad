package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.driver.Stage;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.kernel.level.CandidateTask;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Checks the candidates of a route on the tasks of one shuffle. */
final class CandidateChecker {
  /** The most reports of one task, beyond one for each dependency. */
  private static final int MAX_REPORT_COUNT = 1 << 19;

  private final ClusterSession session;
  private final SearchState state;
  private final Route route;
  private final ColumnSet sentColumns;
  private final int[] widths;
  private final ColumnSet distinctNullColumns;
  private final ColumnSet path;
  private final ItemBlock candidates;
  private final int[] pairLimits;
  private final Map<Integer, ColumnSet> abandonedRhs = new HashMap<>();

  CandidateChecker(
      ClusterSession session,
      SearchState state,
      Route route,
      ColumnSet sentColumns,
      Projection projection,
      ToIntFunction<Item> pairLimit) {
    this.session = session;
    this.state = state;
    this.route = route;
    this.sentColumns = sentColumns;
    widths = projection.getWidths(sentColumns);
    // The low bits of other codes than NULL can be zero.
    distinctNullColumns =
        state
            .space
            .getEmptySet()
            .with(
                Arrays.stream(sentColumns.toArray())
                    .filter(column -> session.options.nullsDistinct() && projection.isExact(column))
                    .toArray());
    path = state.space.computeClosure(route.columns());
    List<Item> items = new ArrayList<>();
    for (Item item : route.candidates()) {
      Futures.throwIfInterrupted();
      items.add(new Item(item.lhs().minus(path).union(route.columns()), item.rhs()));
    }
    candidates = Item.toBlock(path.words().length, items);
    pairLimits = route.candidates().stream().mapToInt(pairLimit).toArray();
  }

  /** Returns the report of the violating pairs' agree sets, which needs whole rows. */
  CandidateTask.Report createAgreeSetReport() {
    return new CandidateTask.AgreeSets(state.findDigestColumnIndexes());
  }

  /**
   * Returns the report that samples the violating pairs. {@code items} has one for each candidate.
   */
  CandidateTask.Report createDifferenceReport(List<Item> items) {
    return new CandidateTask.Differences(Item.toBlock(path.words().length, items));
  }

  /** Returns, by the index of a candidate, its right-hand sides with unreported pairs. */
  Map<Integer, ColumnSet> getAbandonedRhs() {
    return abandonedRhs;
  }

  /** Checks all tasks of {@code stage}, and passes each reply to {@code consumer}. */
  void checkStage(Stage stage, CandidateTask.Report report, Consumer<CandidateResult> consumer) {
    stage.runTasks(
        task -> checkTask(task, stage.getReducerCount(), Integer.MAX_VALUE, report),
        replies -> addReplies(replies, consumer));
  }

  /**
   * Checks {@code maxRowCount} records of each partition, and returns a reply for each stream that
   * has a pair. Thread-safe.
   */
  List<CandidateResult> checkTask(
      LoadedTask rows, int reducerCount, int maxRowCount, CandidateTask.Report report) {
    CandidateTask task =
        new CandidateTask(
            candidates,
            route.columns(),
            path,
            sentColumns,
            widths,
            distinctNullColumns,
            session.config.validation().chunkRowCount(),
            pairLimits,
            Math.min(MAX_REPORT_COUNT, state.getWitnessBudget(reducerCount, 0)),
            report);
    List<CandidateResult> replies = new ArrayList<>();
    for (int stream = 0; stream < rows.streams().size(); stream++) {
      if (rows.getRecordCount(stream) > 1) {
        replies.add(
            session.client.call(
                rows.workerId(),
                new CheckCandidates(
                    session.tag,
                    rows.getInput(stream),
                    rows.getRecordCount(stream),
                    maxRowCount,
                    task)));
      }
    }
    return replies;
  }

  /** Records what {@code replies} have abandoned, and passes each to {@code consumer}. */
  void addReplies(List<CandidateResult> replies, Consumer<CandidateResult> consumer) {
    for (CandidateResult reply : replies) {
      state.addWork(reply.workCount());
      for (int i = 0; i < reply.abandonedIndexes().length; i++) {
        abandonedRhs.merge(
            reply.abandonedIndexes()[i], ColumnSet.read(reply.abandonedRhs(), i), ColumnSet::union);
      }
      session.statistics.addCount("candidate_rounds", 1);
      consumer.accept(reply);
    }
  }
}
