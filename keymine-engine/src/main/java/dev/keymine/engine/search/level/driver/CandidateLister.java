package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.enumeration.CandidateEnumerator;
import dev.keymine.lattice.enumeration.Candidates;
import dev.keymine.lattice.enumeration.LevelEnumerator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lists the candidates of a bounded pass that may still be false. An item is <em>decided</em> once
 * the cover has all its violations, and every candidate that extends a decided item holds.
 */
final class CandidateLister {
  /** A reducer holds the candidates of several routes, each in a tree. */
  private static final int POOL_BYTES_PER_CANDIDATE_WORD = 1024;

  /** The driver holds a candidate in this many forms. */
  private static final int LIST_COPY_COUNT = 4;

  // With more candidates than these allow, their rounds cost more than a search by regions.
  private static final int MIN_LIMIT = 1 << 18;
  private static final int CANDIDATES_PER_ROW = 2;

  /** A level with more left-hand sides, times the words of a set, is not visited whole. */
  private static final int MAX_LEVEL_WORD_COUNT = 1 << 21;

  private static final int SLICE_SIZE = 1024;

  /** The cover is compacted first if this fraction of it is new. */
  private static final int COMPACTION_DIVISOR = 4;

  private final JobContext job;
  private final WorkerRegistry workers;
  private final SearchState state;
  private final int level;
  private final ColumnSet empty;

  /** The right-hand sides of the undecided items by LHS, and none for each other prefix of one. */
  private final Map<ColumnSet, ColumnSet> undecidedRhs = new HashMap<>();

  /** The sets that the cover had received at its last compaction here. */
  private long compactedSetCount;

  /**
   * The candidates of each part for {@link #listedVersion} of the cover. Many rounds add no set.
   */
  private final Map<Region, Candidates> candidatesByPart = new ConcurrentHashMap<>();

  private long listedVersion = -1;

  CandidateLister(JobContext job, WorkerRegistry workers, SearchState state, int level) {
    this.job = job;
    this.workers = workers;
    this.state = state;
    this.level = level;
    empty = state.space.getEmptySet();
    undecidedRhs.put(empty, state.universe);
  }

  /** Records that all candidates of the last list are decided, except for {@code items}. */
  void setUndecided(List<Item> items) {
    undecidedRhs.clear();
    for (Item item : items) {
      undecidedRhs.merge(item.lhs(), item.rhs(), ColumnSet::union);
      for (int bit : item.lhs().toArray()) {
        undecidedRhs.putIfAbsent(item.lhs().retainBelow(bit), empty);
      }
    }
  }

  /**
   * Returns the candidates within {@code columns} that extend an undecided item, or null if they
   * are too many.
   */
  @Nullable List<Item> listCandidates(ColumnSet columns) {
    List<Item> open = new ArrayList<>();
    if (undecidedRhs.isEmpty()) {
      return open;
    }
    long limit =
        Math.min(
            Math.min(
                Math.ceilDiv(state.getBatchSize(), LIST_COPY_COUNT),
                MIN_LIMIT + CANDIDATES_PER_ROW * job.rowCount),
            workers.getMinMemoryBudget().totalBytes()
                / POOL_BYTES_PER_CANDIDATE_WORD
                / empty.words().length);
    boolean visitsLevels =
        LevelEnumerator.countWidestLevel(columns.size(), level) * empty.words().length
            <= Math.min(MAX_LEVEL_WORD_COUNT, state.getBatchSize());
    // Redundant sets cost a visit of the levels less than their removal.
    if ((!visitsLevels || !state.canUnpackCover())
        && COMPACTION_DIVISOR * (state.getAddedSetCount() - compactedSetCount)
            > state.cover.countSets()) {
      compactedSetCount = state.getAddedSetCount();
      state.compactCover();
    }
    if (!state.canUnpackCover()) {
      return null;
    }
    if (listedVersion != state.cover.getVersion()) {
      listedVersion = state.cover.getVersion();
      candidatesByPart.clear();
    }
    AtomicLong freeCount = new AtomicLong(limit);
    Region whole = new Region(empty, columns, level);
    List<Region> parts = whole.splitRegion();
    Futures.mapConcurrently(
            visitsLevels ? List.of(whole) : parts.subList(1, parts.size()).reversed(),
            job.compute.getThreadCount(),
            part -> listPart(part, freeCount))
        .forEach(open::addAll);
    return freeCount.get() < 0 ? null : open;
  }

  /** Makes {@code freeCount} negative if the candidates of {@code part} exceed it. */
  private List<Item> listPart(Region part, AtomicLong freeCount) {
    if (freeCount.get() < 0) {
      return List.of();
    }
    Candidates found = candidatesByPart.get(part);
    if (found == null || found.overflowed()) {
      found =
          part.required().isEmpty()
              ? LevelEnumerator.enumerateCandidates(
                  state.cover, part.allowed(), level, freeCount.get(), job.compute)
              : CandidateEnumerator.enumerateCandidates(
                  state.cover, part, freeCount.get(), job.compute);
      candidatesByPart.put(part, found);
      job.statistics.addCount("enumerated_candidates", found.items().size());
    }
    ItemBlock items = found.items();
    if (freeCount.addAndGet(found.overflowed() ? Integer.MIN_VALUE : -items.size()) < 0) {
      return List.of();
    }
    List<List<Item>> slices =
        new ArrayList<>(Collections.nCopies(Math.ceilDiv(items.size(), SLICE_SIZE), List.of()));
    job.compute.runAll(slices.size(), i -> slices.set(i, selectOpen(items, i * SLICE_SIZE)));
    return slices.stream().flatMap(List::stream).toList();
  }

  private List<Item> selectOpen(ItemBlock items, int start) {
    List<Item> open = new ArrayList<>();
    for (int i = start; i < Math.min(start + SLICE_SIZE, items.size()); i++) {
      Item item = Item.read(items, i);
      if (item.lhs().size() > state.finished.level()) {
        ColumnSet rhs = item.rhs().intersect(findUndecidedRhs(empty, item.lhs().toArray(), 0));
        open.add(new Item(item.lhs(), rhs));
      }
    }
    return state.removeImplied(open);
  }

  /** Unites the items whose LHS is {@code prefix} with some of {@code bits} from {@code start}. */
  private ColumnSet findUndecidedRhs(ColumnSet prefix, int[] bits, int start) {
    ColumnSet rhs = undecidedRhs.get(prefix);
    if (rhs == null) {
      return empty;
    }
    for (int i = start; i < bits.length && undecidedRhs.size() > 1; i++) {
      rhs = rhs.union(findUndecidedRhs(prefix.with(bits[i]), bits, i + 1));
    }
    return rhs;
  }
}
