package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.Wave;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.kernel.level.CandidateTask;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Checks the candidates of a route on the waves of one shuffle. */
final class WaveChecker {
  /** The most reports of a reducer for one wave, beyond one for each dependency. */
  private static final int MAX_REPORT_COUNT = 1 << 19;

  private final JobContext job;
  private final SearchState state;
  private final Route route;
  private final ColumnSet sentColumns;
  private final int[] widths;
  private final ColumnSet distinctNullColumns;
  private final ColumnSet path;
  private final ItemBlock candidates;
  private final int[] pairLimits;
  private final Map<Integer, ColumnSet> abandonedRhs = new HashMap<>();

  WaveChecker(
      JobContext job,
      SearchState state,
      Route route,
      ColumnSet sentColumns,
      Projection projection,
      ToIntFunction<Item> pairLimit) {
    this.job = job;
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
                    .filter(column -> job.options.nullsDistinct() && projection.isExact(column))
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

  /** Adds the agree sets of the violating pairs to {@code agreeSets}, from whole rows. */
  void collectAgreeSets(Wave wave, int maxRowCount, AgreeSetBuffer agreeSets) {
    for (CandidateResult reply :
        callReducers(
            wave, maxRowCount, new CandidateTask.AgreeSets(state.findDigestColumnIndexes()))) {
      state.recordWitnesses(reply.witnesses());
      agreeSets.addSets(reply.reports());
    }
  }

  /** Adds the {@code keys} of each row that may be in a violating pair to {@code values}. */
  void collectRowKeys(Wave wave, List<ShuffleKey> keys, SetList values) {
    for (CandidateResult reply :
        callReducers(wave, Integer.MAX_VALUE, new CandidateTask.RowKeys(keys))) {
      values.addAll(reply.reports(), reply.reports()[0].length);
    }
  }

  /** Samples the violating pairs. {@code items} has one item for each candidate. */
  List<CandidateResult.Difference> sampleDifferences(Wave wave, List<Item> items) {
    CandidateTask.Report report =
        new CandidateTask.Differences(Item.toBlock(path.words().length, items));
    return callReducers(wave, Integer.MAX_VALUE, report).stream()
        .flatMap(reply -> reply.differences().stream())
        .toList();
  }

  /** Returns, by the index of a candidate, its right-hand sides with unreported pairs. */
  Map<Integer, ColumnSet> getAbandonedRhs() {
    return abandonedRhs;
  }

  private List<CandidateResult> callReducers(
      Wave wave, int maxRowCount, CandidateTask.Report report) {
    List<CandidateResult> replies = new ArrayList<>();
    for (int stream = 0; stream < wave.awaitReceipts().size(); stream++) {
      replies.addAll(checkStream(wave, stream, maxRowCount, report));
    }
    return replies;
  }

  private List<CandidateResult> checkStream(
      Wave wave, int stream, int maxRowCount, CandidateTask.Report report) {
    List<Integer> indexes =
        IntStream.range(0, wave.getReducerCount())
            .filter(index -> wave.getReducerInput(index).getRecordCount(stream) > 1)
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      return List.of();
    }
    int totalLimit = Math.min(MAX_REPORT_COUNT, state.getWitnessBudget(indexes.size(), 0));
    CandidateTask task =
        new CandidateTask(
            candidates,
            route.columns(),
            path,
            sentColumns,
            widths,
            distinctNullColumns,
            job.config.validation().chunkRowCount(),
            pairLimits,
            totalLimit,
            report);
    List<CandidateResult> replies =
        wave.callReducers(
            indexes,
            (_, rows) ->
                new CheckCandidates(
                    job.tag,
                    rows.getInput(stream),
                    rows.getRecordCount(stream),
                    maxRowCount,
                    task));
    for (CandidateResult reply : replies) {
      state.addWork(reply.workCount());
      for (int i = 0; i < reply.abandonedIndexes().length; i++) {
        abandonedRhs.merge(
            reply.abandonedIndexes()[i], ColumnSet.read(reply.abandonedRhs(), i), ColumnSet::union);
      }
    }
    job.statistics.addCount("candidate_rounds", 1);
    job.log.logDetail(() ->
        "candidates=%d route=%s record_bytes=%d report=%s work=%d reports=%d abandoned=%d"
            .formatted(
                candidates.size(),
                route.columns(),
                wave.getReducerInput(0).getInput(stream).layout().getByteCount(),
                report.getClass().getSimpleName(),
                replies.stream().mapToLong(CandidateResult::workCount).sum(),
                replies.stream()
                    .mapToLong(reply -> reply.reports()[0].length + reply.differences().size())
                    .sum(),
                abandonedRhs.size()));
    return replies;
  }
}
