package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.OffsetPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides what a run takes over from earlier runs. Each column is one of:
 *
 * <ul>
 *   <li>kept: every shard has a version;
 *   <li>extended: a version's codes can be computed again, so only the shards that lack it do so;
 *   <li>patched: some partitions of its dictionary are lost. All shards build those again from
 *       empty and keep their other codes. Codes change, so the result is a new version;
 *   <li>fresh: all shards encode it.
 * </ul>
 */
final class ReusePlan {
  private final CachedSelection selection;
  private final Map<ColumnVersion, List<DictionaryPlanner.SavedPass>> savedPasses = new HashMap<>();
  private final Map<ColumnVersion, Integer> templateOwners = new HashMap<>();
  private final BitSet allShards = new BitSet();

  /** The kept and the extended columns. All shards take part in encoding the others. */
  private final Map<Integer, CachedSelection.Column> unchangedColumns = new HashMap<>();

  private final Set<ColumnVersion> reusedVersions = new HashSet<>();
  private final List<Integer> freshColumns = new ArrayList<>();
  private final List<ColumnPlan> directPlans = new ArrayList<>();
  private final List<List<PassPlan>> dictionaryPlans = new ArrayList<>();

  /**
   * Plans the run with {@code runId}.
   *
   * @param dictionariesByOwner what each owner has saved
   * @param rejectedColumns those to encode afresh in any case
   */
  ReusePlan(
      String runId,
      CachedSelection selection,
      List<List<SavedDictionary>> dictionariesByOwner,
      DictionaryPlanner planner,
      Set<Integer> rejectedColumns) {
    this.selection = selection;
    allShards.set(0, selection.locations().size());
    for (int ownerIndex = 0; ownerIndex < dictionariesByOwner.size(); ownerIndex++) {
      for (SavedDictionary saved : dictionariesByOwner.get(ownerIndex)) {
        DictionaryPass pass = saved.pass();
        if (pass != null) {
          savedPasses
              .computeIfAbsent(saved.version(), _ -> new ArrayList<>())
              .add(new DictionaryPlanner.SavedPass(pass, ownerIndex, saved.partitionIndexes()));
        } else {
          templateOwners.put(saved.version(), ownerIndex);
        }
      }
    }
    for (int i = 0; i < selection.snapshot().schema().columns().size(); i++) {
      CachedSelection.Column cached = selection.columns().get(i);
      if (cached != null && !rejectedColumns.contains(i) && tryReuse(cached, runId, planner)) {
        reusedVersions.add(cached.encoded().getVersion());
      } else {
        freshColumns.add(i);
      }
    }
  }

  private boolean tryReuse(CachedSelection.Column cached, String runId, DictionaryPlanner planner) {
    ColumnHeader header = cached.encoded().header();
    if (!cached.missingShards().isEmpty()) {
      Integer ownerIndex = templateOwners.get(header.version());
      if (header.offsetCoded()) {
        directPlans.add(new OffsetPlan(header));
      } else if (ownerIndex != null) {
        directPlans.add(new TemplatePlan(header, ownerIndex));
      } else {
        List<PassPlan> passes =
            planner.planFromSaved(
                header, runId, savedPasses.getOrDefault(header.version(), List.of()));
        if (passes.isEmpty()) {
          return false;
        }
        dictionaryPlans.add(passes);
        if (!passes.getFirst().header().equals(header)) {
          return true;
        }
      }
    }
    unchangedColumns.put(header.version().columnIndex(), cached);
    return true;
  }

  CachedSelection getSelection() {
    return selection;
  }

  /** Returns the indexes of the shards that take part in encoding a column. */
  BitSet getPendingShards(int columnIndex) {
    CachedSelection.Column unchanged = unchangedColumns.get(columnIndex);
    return unchanged == null ? allShards : unchanged.missingShards();
  }

  Collection<CachedSelection.Column> listUnchangedColumns() {
    return unchangedColumns.values();
  }

  Set<ColumnVersion> getReusedVersions() {
    return reusedVersions;
  }

  List<Integer> getFreshColumns() {
    return freshColumns;
  }

  /** Returns the plans of the extended columns that have no dictionary. */
  List<ColumnPlan> getDirectPlans() {
    return directPlans;
  }

  /** Returns the passes of each extended or patched dictionary. */
  List<List<PassPlan>> getDictionaryPlans() {
    return dictionaryPlans;
  }

  String describePlan() {
    long keptCount =
        unchangedColumns.values().stream()
            .filter(column -> column.missingShards().isEmpty())
            .count();
    return "%d columns kept, %d extended, %d patched, %d fresh"
        .formatted(
            keptCount,
            unchangedColumns.size() - keptCount,
            reusedVersions.size() - unchangedColumns.size(),
            freshColumns.size());
  }
}
