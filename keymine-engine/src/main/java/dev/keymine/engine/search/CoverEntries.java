package dev.keymine.engine.search;

import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.checkpoint.LazyEntry;
import dev.keymine.engine.search.CheckpointEntry.Sets;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides successive states of a cover into entries, so that sets that have not moved keep their
 * entry. Sets that a compaction removes between two states are never logged. Not thread-safe.
 */
final class CoverEntries {
  /** A few megabytes, since an entry is encoded and sent whole. */
  private static final int MAX_ENTRY_WORD_COUNT = 1 << 20;

  private Map<Long, List<LazyEntry>> entriesByRunId = Map.of();

  /** The sets of {@link #listEntries}. */
  private SetList list = new SetList(1);

  private final List<LazyEntry> listEntries = new ArrayList<>();

  List<LazyEntry> listEntries(NegativeCover.Contents contents) {
    List<LazyEntry> entries = new ArrayList<>();
    Map<Long, List<LazyEntry>> previous = entriesByRunId;
    entriesByRunId = new HashMap<>();
    for (NegativeCover.Run run : contents.runs()) {
      List<LazyEntry> runEntries = previous.get(run.runId());
      runEntries = runEntries == null ? splitRun(run) : runEntries;
      entriesByRunId.put(run.runId(), runEntries);
      entries.addAll(runEntries);
    }
    updateList(contents.list());
    entries.addAll(listEntries);
    return entries;
  }

  private static List<LazyEntry> splitRun(NegativeCover.Run run) {
    return run.sets().splitBlocks(MAX_ENTRY_WORD_COUNT / run.sets().wordCount()).stream()
        .map(part -> new LazyEntry(new Sets(part, run.compacted())::encodeEntry))
        .toList();
  }

  /** Two immutable lists that share an array have the same sets, up to the size of the shorter. */
  @SuppressWarnings("ReferenceEquality")
  private void updateList(SetList next) {
    boolean isExtension = next.getWords()[0] == list.getWords()[0] && next.size() >= list.size();
    int startIndex = isExtension ? list.size() : 0;
    if (!isExtension) {
      listEntries.clear();
    }
    if (next.size() > startIndex) {
      listEntries.add(new LazyEntry(() -> packSuffix(next, startIndex).encodeEntry()));
    }
    list = next;
  }

  private static Sets packSuffix(SetList sets, int startIndex) {
    long[][] suffix = new long[sets.getWords().length][];
    Arrays.setAll(suffix, w -> Arrays.copyOfRange(sets.getWords()[w], startIndex, sets.size()));
    return new Sets(PackedSets.packSets(suffix, new SequentialCompute()), /* compacted= */ false);
  }
}
