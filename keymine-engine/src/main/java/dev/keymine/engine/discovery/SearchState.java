package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.CandidateEnumerator;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.Region;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the driver knows about one search space: which candidates are refuted, and which hold. */
final class SearchState {
  /**
   * The most items that {@link #offerVerified} keeps. Inference scans all of them for each
   * candidate.
   */
  private static final int MAX_ITEM_COUNT = 4096;

  /** The memory of a cover as a multiple of its size, since enumeration and compaction copy it. */
  private static final int COVER_COPY_COUNT = 12;

  final SearchSpace space;
  final NegativeCover cover;
  final ColumnSet universe;

  private final ClusterSession session;
  private final long memoryBytes;

  /** Items that hold on all rows. */
  private final List<Item> verifiedItems = new ArrayList<>();

  /** Items all of whose violations are in the cover, which so decides every larger LHS. */
  private final List<Item> decidedItems = new ArrayList<>();

  private final Map<ColumnSet, LhsStatistics> lhsStatistics = new LinkedHashMap<>();
  private @Nullable Enumeration lastEnumeration;

  private record Enumeration(Region region, long coverVersion, Candidates candidates) {}

  /** Until the columns are {@code reduced}, even a search for keys needs every right-hand side. */
  SearchState(ClusterSession session, SearchSpace space, boolean reduced, long memoryBytes) {
    ColumnSet rhs =
        reduced && session.options.keysOnly()
            ? space.getEmptySet().with(ItemBlock.KEY_BIT)
            : space.getUniverse();
    this.session = session;
    this.space = space;
    this.memoryBytes = memoryBytes;
    cover = new NegativeCover(rhs);
    universe = space.getUniverse();
  }

  /** Returns how many left-hand sides are enumerated and validated at once. */
  int getBatchSize() {
    return Math.clamp(getSetCapacity(), 1, session.config.candidateBatchSize());
  }

  /** Returns how many candidates or witnesses of one round fit in memory. */
  long getSetCapacity() {
    long bytesPerCandidate = (long) universe.words().length * ValidateRows.BYTES_PER_CANDIDATE_WORD;
    return Math.min(memoryBytes, session.workers.getMinMemoryBytes() / 4) / bytesPerCandidate;
  }

  void addAgreeSets(long[][] agreeSets) {
    session.statistics.addCount("agree_sets", agreeSets[0].length);
    session.statistics.measureTime(
        "cover_microseconds",
        () -> {
          cover.addAll(agreeSets, session.compute);
          return cover;
        });
    if ((long) cover.getSets().size() * agreeSets.length * Long.BYTES * COVER_COPY_COUNT
        > memoryBytes) {
      throw new ResultTooLargeException();
    }
  }

  Candidates enumerateCandidates(Region region, long limit) {
    Enumeration last = lastEnumeration;
    if (last != null
        && last.coverVersion == cover.getVersion()
        && isSame(last.region, region)
        && (!last.candidates.overflowed() || last.candidates.items().size() > limit)) {
      return new Candidates(
          last.candidates.items(),
          last.candidates.items().size() > limit,
          last.candidates.sizeLimited());
    }
    lastEnumeration = null;
    Candidates candidates =
        region.required().isEmpty()
            ? enumerateLevelZero()
            : session.statistics.measureTime(
                "enumerate_microseconds",
                () ->
                    CandidateEnumerator.enumerateCandidates(cover, region, limit, session.compute));
    session.statistics.addCount("enumerated_candidates", candidates.items().size());
    lastEnumeration = new Enumeration(region, cover.getVersion(), candidates);
    return candidates;
  }

  /** Returns the parts of unrefuted {@code candidates} that are not known to hold. */
  List<Item> removeImplied(List<Item> candidates) {
    List<Item> open = new ArrayList<>();
    for (Item candidate : candidates) {
      ColumnSet rhs = candidate.rhs().minus(deriveColumns(candidate, verifiedItems, decidedItems));
      if (!rhs.isEmpty()) {
        open.add(new Item(candidate.lhs(), rhs));
      }
    }
    return open;
  }

  /**
   * Returns what the LHS of the unrefuted {@code candidate} determines, if the {@code verified}
   * items hold and the cover has all violations of the {@code decided} ones. A pair that violates
   * the candidate agrees on everything that its LHS determines. It would therefore violate a
   * decided item within those columns that has the same RHS, and be in the cover.
   */
  ColumnSet deriveColumns(Item candidate, List<Item> verified, List<Item> decided) {
    ColumnSet closure = candidate.lhs();
    ColumnSet previous;
    do {
      previous = Item.computeClosure(closure, verified, universe);
      closure = previous;
      for (Item item : decided) {
        if (closure.containsAll(item.lhs())) {
          closure =
              closure.union(item.isKey() ? candidate.rhs() : item.rhs().intersect(candidate.rhs()));
        }
      }
    } while (!closure.equals(previous));
    return closure;
  }

  /** Returns the right-hand side of a key. */
  ColumnSet getKeySet() {
    return space.getEmptySet().with(ItemBlock.KEY_BIT);
  }

  List<Item> getDecidedItems() {
    return Collections.unmodifiableList(decidedItems);
  }

  /** Returns a number that grows with each item that is verified or decided. */
  int getProvenItemCount() {
    return verifiedItems.size() + decidedItems.size();
  }

  /** Records that a check of {@code item} has found no violation. */
  void addChecked(Item item) {
    if (item.isKey()) {
      addDecided(item);
    } else {
      addVerified(item);
    }
  }

  /** Adds items that were decided under a cover whose sets this one has. */
  void restoreDecided(List<Item> items) {
    decidedItems.addAll(items);
  }

  ColumnSet computeClosure(ColumnSet lhs) {
    return Item.computeClosure(lhs, verifiedItems, universe);
  }

  List<Item> getVerifiedItems() {
    return Collections.unmodifiableList(verifiedItems);
  }

  void addVerified(Item item) {
    if (!item.rhs().isEmpty()) {
      verifiedItems.add(item);
    }
  }

  /** Keeps verified items for inference, unless there are too many for it to pay. */
  void offerVerified(List<Item> items) {
    if (verifiedItems.size() + items.size() <= MAX_ITEM_COUNT) {
      removeImplied(items).forEach(this::addVerified);
    }
  }

  /** Records that the cover has all violations of {@code item}. Every equal pair violates a key. */
  void addDecided(Item item) {
    ColumnSet rhs = item.isKey() ? cover.getRhs() : item.rhs();
    decidedItems.add(item);
    addVerified(new Item(item.lhs(), cover.findUnrefuted(item.lhs()).intersect(rhs)));
  }

  void recordDistinctCount(ColumnSet lhs, long distinctCount, boolean exact) {
    LhsStatistics previous = lhsStatistics.get(lhs);
    if (previous == null || !previous.exact()) {
      lhsStatistics.put(lhs, new LhsStatistics(lhs.toArray(), distinctCount, exact));
    }
  }

  Map<ColumnSet, LhsStatistics> getLhsStatistics() {
    return Collections.unmodifiableMap(lhsStatistics);
  }

  private Candidates enumerateLevelZero() {
    Item item = new Item(space.getEmptySet(), cover.findUnrefuted(space.getEmptySet()));
    return new Candidates(
        Item.toBlock(universe.words().length, item.rhs().isEmpty() ? List.of() : List.of(item)),
        false,
        false);
  }

  private static boolean isSame(Region first, Region second) {
    return first.required().equals(second.required())
        && first.allowed().equals(second.allowed())
        && first.maxSize() == second.maxSize();
  }
}
