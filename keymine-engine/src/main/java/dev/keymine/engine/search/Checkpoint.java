package dev.keymine.engine.search;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a search. It states facts about the snapshot's values, so it is valid under any
 * encoding and any epoch, with or without a baseline. The items are not stored, because the agree
 * sets determine them.
 *
 * @param agreeSets those of the cover that are not in runs
 * @param runIds the runs of the cover, which are stored and sent one by one
 * @param runs the sets of {@code runIds}; empty in a message
 * @param finished null until the columns are reduced
 * @param decidedItems the items all of whose violations are among the agree sets
 */
public record Checkpoint(
    SearchSpace space,
    long[][] agreeSets,
    List<Long> runIds,
    List<PackedSets> runs,
    List<Item> verifiedItems,
    @Nullable FinishedRegions finished,
    List<LhsStatistics> lhsStatistics,
    List<Item> decidedItems) {
  /** {@link #reduceToLevelOne} unpacks about this many sets at once. */
  private static final int UNPACKED_SET_COUNT = 1 << 14;

  /** Asks a worker which runs of a job it has. */
  public record ListRuns(JobTag tag) implements Request<ListRuns.Reply> {
    /** In any order. */
    public record Reply(List<Long> runIds) {}
  }

  /** Stores a run on a worker, for the next {@link Save}. */
  public record SaveRun(JobTag tag, long runId, PackedSets sets)
      implements Request<Acknowledgement>, BulkRequest {}

  /** Reads a run, or fails with {@code STATE_LOST}. */
  public record LoadRun(JobTag tag, long runId) implements Request<PackedSets>, BulkRequest {}

  /** Stores a checkpoint on a worker if that has all its runs, and deletes the job's other runs. */
  public record Save(JobTag tag, Checkpoint checkpoint) implements Request<Acknowledgement> {}

  /**
   * Asks a worker for its checkpoint of a job, or with {@code progressOnly} for its progress alone.
   */
  public record Load(JobTag tag, boolean progressOnly) implements Request<Stored> {}

  /** The reply to {@link Load}; {@code progress} is -1 if the worker has no checkpoint. */
  public record Stored(long progress, @Nullable Checkpoint checkpoint) {}

  /** Returns a number that grows as the search advances. */
  long measureProgress() {
    return (finished == null
                ? 0
                : (long) finished.level() * Short.MAX_VALUE + finished.pivots().size())
            * Short.MAX_VALUE
        + Math.min(verifiedItems.size() + decidedItems.size(), Short.MAX_VALUE - 1);
  }

  boolean hasReducedColumns() {
    return finished != null;
  }

  static Checkpoint capture(SearchState state, @Nullable FinishedRegions finished) {
    // Sets enter the cover before the items that they decide, so the cover is read last.
    List<Item> verifiedItems = List.copyOf(state.getVerifiedItems());
    List<Item> decidedItems = List.copyOf(state.getDecidedItems());
    NegativeCover.Contents cover = state.cover.getContents();
    return new Checkpoint(
        state.space,
        cover.list().toArrays(),
        cover.runs().stream().map(NegativeCover.Run::runId).toList(),
        cover.runs().stream().map(NegativeCover.Run::sets).toList(),
        verifiedItems,
        finished,
        List.copyOf(state.getLhsStatistics().values()),
        decidedItems);
  }

  Checkpoint withRuns(List<PackedSets> sets) {
    return new Checkpoint(
        space, agreeSets, runIds, sets, verifiedItems, finished, lhsStatistics, decidedItems);
  }

  /**
   * Returns this checkpoint of reduced columns without what only deeper levels need. No item stays
   * decided, because its violations may be among the dropped sets.
   */
  Checkpoint reduceToLevelOne(Compute compute) {
    long[][] selected = SearchHistory.selectLevelOneSets(agreeSets);
    for (PackedSets part :
        PackedSets.concatenate(agreeSets.length, runs).splitBlocks(UNPACKED_SET_COUNT)) {
      Futures.throwIfInterrupted();
      List<SetList> lists = List.of(new SetList(selected), new SetList(part.unpackSets(compute)));
      selected = SearchHistory.selectLevelOneSets(SetList.concatenate(agreeSets.length, lists));
    }
    return new Checkpoint(
        space,
        selected,
        List.of(),
        List.of(),
        verifiedItems.stream().filter(item -> item.lhs().size() <= 1).toList(),
        FinishedRegions.LEVEL_ONE,
        lhsStatistics,
        List.of());
  }

  SearchState restoreState(ClusterSession session, long memoryBytes) {
    SearchState restored = new SearchState(session, space, hasReducedColumns(), memoryBytes);
    for (int i = 0; i < runIds.size(); i++) {
      restored.addPackedSets(List.of(runs.get(i)));
    }
    restored.addAgreeSets(agreeSets);
    if (finished != null) {
      restored.finished = finished;
    }
    verifiedItems.forEach(restored::addVerified);
    restored.restoreDecided(decidedItems);
    for (LhsStatistics statistics : lhsStatistics) {
      restored.recordDistinctCount(
          space.getEmptySet().with(statistics.classIndexes()),
          statistics.distinctCount(),
          statistics.exact());
    }
    return restored;
  }

  /** Returns the size without the runs. */
  long getSizeBytes() {
    return (long) Long.BYTES
        * agreeSets.length
        * (agreeSets[0].length + 16L * verifiedItems.size());
  }
}
