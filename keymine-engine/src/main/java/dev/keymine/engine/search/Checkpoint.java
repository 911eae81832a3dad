package dev.keymine.engine.search;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.CheckpointEntry.Sets;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The progress of a search. It is valid under any epoch, with or without a baseline, and only the
 * filters of {@code openPivots} depend on the encoding.
 *
 * @param finished meaningful once the columns are reduced
 * @param cover has every set that the other components rely on
 */
public record Checkpoint(
    SearchFacts facts,
    FinishedSteps steps,
    FinishedRegions finished,
    OpenPivots openPivots,
    OpenCandidates openCandidates,
    List<Sets> cover) {
  /** {@link #reduceToLevelOne} unpacks about this many sets at once. */
  private static final int UNPACKED_SET_COUNT = 1 << 14;

  /** Returns the checkpoint that the required ones of {@code entries} describe. */
  public static Checkpoint fromEntries(List<CheckpointEntry> entries) {
    CheckpointEntry.Facts facts = null;
    CheckpointEntry.Finished finished = null;
    List<Sets> cover = new ArrayList<>();
    for (CheckpointEntry entry : entries) {
      switch (entry) {
        case CheckpointEntry.Facts part -> facts = part;
        case CheckpointEntry.Finished part -> finished = part;
        case Sets part -> cover.add(part);
        case CheckpointEntry.Output _ -> {}
      }
    }
    return new Checkpoint(
        Objects.requireNonNull(facts).facts(),
        facts.steps(),
        Objects.requireNonNull(finished).regions(),
        finished.openPivots(),
        finished.openCandidates(),
        cover);
  }

  /** Returns the present progress of {@code state}, which no other thread may use, on demand. */
  static Supplier<Checkpoint> captureState(SearchState state, Compute compute) {
    SearchFacts facts = SearchFacts.captureFacts(state);
    FinishedRegions finished = state.finished;
    SetList list = state.cover.getContents().list();
    List<NegativeCover.Run> runs = state.cover.getContents().runs();
    return () -> {
      List<Sets> cover = new ArrayList<>();
      runs.forEach(run -> cover.add(new Sets(run.sets(), run.compacted())));
      cover.add(new Sets(PackedSets.packSets(list.toArrays(), compute), /* compacted= */ false));
      return new Checkpoint(
          facts, FinishedSteps.NONE, finished, OpenPivots.NONE, OpenCandidates.NONE, cover);
    };
  }

  /** Returns all sets of the cover. */
  public PackedSets concatenateSets() {
    return PackedSets.concatenate(
        facts.space().getEmptySet().words().length, cover.stream().map(Sets::sets).toList());
  }

  /** Returns this checkpoint of reduced columns without what only deeper levels need. */
  Checkpoint reduceToLevelOne(Compute compute) {
    PackedSets all = concatenateSets();
    long[][] selected = new long[all.wordCount()][0];
    for (PackedSets part : all.splitBlocks(UNPACKED_SET_COUNT)) {
      Futures.throwIfInterrupted();
      List<SetList> lists = List.of(new SetList(selected), new SetList(part.unpackSets(compute)));
      selected = SearchHistory.selectLevelOneSets(SetList.concatenate(all.wordCount(), lists));
    }
    return new Checkpoint(
        facts.reduceToLevelOne(),
        FinishedSteps.NONE,
        FinishedRegions.LEVEL_ONE,
        OpenPivots.NONE,
        OpenCandidates.NONE,
        List.of(new Sets(PackedSets.packSets(selected, compute), /* compacted= */ false)));
  }

  SearchState restoreState(ClusterSession session, long memoryBytes) {
    SearchState restored =
        new SearchState(session, facts.space(), facts.hasReducedColumns(), memoryBytes);
    long setCount = cover.stream().mapToLong(part -> part.sets().countSets()).sum();
    cover.forEach(part -> restored.addPackedSets(part.sets(), part.compacted(), setCount));
    restored.finished = finished;
    restored.openCandidates = openCandidates;
    OpenPivots saved = openPivots;
    restored.setOpenPivots(() -> saved);
    facts.restoreFacts(restored);
    return restored;
  }
}
