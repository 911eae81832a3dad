package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.OffsetPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.values.ColumnSummary;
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
 *   <li>grown: the version is an earlier snapshot's. The shards that lack it add their values to a
 *       child of it;
 *   <li>patched: some partitions of its dictionary are lost. All shards build those again from
 *       empty and keep their other codes. Codes change, so the result is a new version;
 *   <li>fresh: all shards encode it.
 * </ul>
 */
final class ReusePlan {
  /** Bounds the length of ids, the files of a column, and the deleted values that it keeps. */
  private static final int MAX_GENERATION_COUNT = 64;

  final CachedSelection selection;
  private final String runId;
  private final DictionaryCatalog catalog;
  private final DictionaryPlanner planner;
  private final BitSet allShards = new BitSet();

  /** The kept, extended and grown columns. All shards take part in encoding the others. */
  private final Map<Integer, CachedSelection.Column> unchangedColumns = new HashMap<>();

  final Set<ColumnVersion> reusedVersions = new HashSet<>();
  final List<Integer> freshColumns = new ArrayList<>();
  private final List<ColumnHeader> grownColumns = new ArrayList<>();

  /** The plans of the extended and grown columns that have no dictionary. */
  final List<ColumnPlan> directPlans = new ArrayList<>();

  /** The passes of each extended, grown or patched dictionary. */
  final List<List<PassPlan>> dictionaryPlans = new ArrayList<>();

  /**
   * Plans the run with {@code runId}.
   *
   * @param rejectedColumns those to encode afresh in any case
   */
  ReusePlan(
      String runId,
      CachedSelection selection,
      DictionaryCatalog catalog,
      DictionaryPlanner planner,
      Set<Integer> rejectedColumns) {
    this.selection = selection;
    allShards.set(0, selection.locations().size());
    this.runId = runId;
    this.catalog = catalog;
    this.planner = planner;
    for (int i = 0; i < selection.snapshot().schema().columns().size(); i++) {
      CachedSelection.Column cached = selection.columns().get(i);
      if (cached != null && !rejectedColumns.contains(i) && tryReuse(cached)) {
        reusedVersions.add(cached.encoded().getVersion());
      } else {
        freshColumns.add(i);
      }
    }
  }

  private boolean tryReuse(CachedSelection.Column cached) {
    ColumnHeader header = cached.encoded().header();
    if (!cached.missingShards().isEmpty()) {
      Integer ownerIndex = catalog.findTemplateOwner(header.version());
      if (!catalog.isExtensible(header)) {
        return false;
      } else if (!header.snapshotId().equals(selection.snapshot().id())) {
        if (header.version().listGenerations().size() >= MAX_GENERATION_COUNT) {
          return false;
        }
        grownColumns.add(header);
      } else if (header.isOffsetCoded()) {
        directPlans.add(new OffsetPlan(header));
      } else if (ownerIndex != null) {
        directPlans.add(new TemplatePlan(header, ownerIndex));
      } else {
        List<PassPlan> passes =
            planner.planFromSaved(header, runId, catalog.listPasses(header.version()));
        if (passes.isEmpty()) {
          return false;
        }
        dictionaryPlans.add(passes);
        if (!passes.getFirst().header().version().equals(header.version())) {
          return true;
        }
      }
    }
    unchangedColumns.put(header.version().columnIndex(), cached);
    return true;
  }

  /**
   * Plans the grown columns, given the {@code summaries} of the pending shards by column. Returns
   * the columns whose earlier codes do not suit those shards.
   */
  List<Integer> completePlans(ColumnSummary[] summaries) {
    List<Integer> unsuitableColumns = new ArrayList<>();
    for (ColumnHeader parent : grownColumns) {
      int columnIndex = parent.version().columnIndex();
      if (!tryPlanGrowth(parent, summaries[columnIndex])) {
        unsuitableColumns.add(columnIndex);
      }
    }
    for (ColumnPlan plan : directPlans) {
      // A new shard, or one that is staged with less memory than before, may have no templates.
      if (summaries[plan.getColumnIndex()].form() == ColumnSummary.Form.RAW) {
        unsuitableColumns.add(plan.getColumnIndex());
      }
    }
    return unsuitableColumns;
  }

  private boolean tryPlanGrowth(ColumnHeader parent, ColumnSummary added) {
    long[] bounds =
        parent.isOffsetCoded()
            ? OffsetPlan.extendBounds(parent.offsetBounds(), added)
            : parent.offsetBounds();
    ColumnHeader child =
        new ColumnHeader(parent.version().createChild(runId), selection.snapshot().id(), bounds);
    Integer ownerIndex = catalog.findTemplateOwner(parent.version());
    if (parent.isOffsetCoded()) {
      return child.isOffsetCoded() && directPlans.add(new OffsetPlan(child));
    }
    if (ownerIndex != null) {
      return directPlans.add(new TemplatePlan(child, ownerIndex));
    }
    List<PassPlan> passes = planner.planGrowth(child, catalog.listPasses(parent.version()), added);
    return !passes.isEmpty() && dictionaryPlans.add(passes);
  }

  /** Returns whether all shards encode a column. */
  boolean isFresh(int columnIndex) {
    return freshColumns.contains(columnIndex);
  }

  /** Returns the indexes of the shards that take part in encoding a column. */
  BitSet getPendingShards(int columnIndex) {
    CachedSelection.Column unchanged = unchangedColumns.get(columnIndex);
    return unchanged == null ? allShards : unchanged.missingShards();
  }

  Collection<CachedSelection.Column> listUnchangedColumns() {
    return unchangedColumns.values();
  }

  String describePlan() {
    long keptCount =
        unchangedColumns.values().stream()
            .filter(column -> column.missingShards().isEmpty())
            .count();
    return "%d columns kept, %d extended, %d grown, %d patched, %d fresh"
        .formatted(
            keptCount,
            unchangedColumns.size() - keptCount - grownColumns.size(),
            grownColumns.size(),
            reusedVersions.size() - unchangedColumns.size(),
            freshColumns.size());
  }
}
