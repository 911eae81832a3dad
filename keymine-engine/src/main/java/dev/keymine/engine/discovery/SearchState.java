package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.CandidateEnumerator;
import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What the driver knows about one search space: which candidates are refuted, and which hold. */
final class SearchState {
  /**
   * The most items that {@link #offerVerified} keeps. Inference scans all of them for each
   * candidate.
   */
  private static final int MAX_ITEM_COUNT = 4096;

  /** The most known items against which every candidate of a wide shuffle is tested. */
  private static final int MAX_EXTENDED_ITEM_COUNT = 128;

  /** The memory of a cover as a multiple of its size, since enumeration and compaction copy it. */
  static final int COVER_COPY_COUNT = 12;

  final SearchSpace space;
  final NegativeCover cover;
  final ColumnSet universe;

  // Set by SearchHistory. Without a baseline, there is no validator of new pairs.
  @Nullable WitnessSink witnessSink;
  @Nullable NewPairValidator newPairs;

  private final ClusterSession session;
  private final long memoryBytes;

  /** How many states share the memory for candidates. */
  private final int sharingCount;

  /** In the state of a region, the agree sets that the job's state has yet to take. */
  private final @Nullable Queue<long[][]> newAgreeSets;

  /** Items that hold on all rows. */
  private final List<Item> verifiedItems = new ArrayList<>();

  /** Items all of whose violations are in the cover, which so decides every larger LHS. */
  private final List<Item> decidedItems = new ArrayList<>();

  /** The items whose extensions in the current band are left to searches of their own. */
  private List<Item> delegatedItems = List.of();

  /** Every unrefuted LHS of at most this size holds. */
  private int validatedLevel = -1;

  // In the state of a region, how many of the items were copied from the job's state.
  private int copiedVerifiedCount;
  private int copiedDecidedCount;

  private final Map<ColumnSet, LhsStatistics> lhsStatistics = new LinkedHashMap<>();
  private @Nullable Enumeration lastEnumeration;

  private record Enumeration(Region region, long coverVersion, Candidates candidates) {}

  /** Until the columns are {@code reduced}, even a search for keys needs every right-hand side. */
  SearchState(ClusterSession session, SearchSpace space, boolean reduced, long memoryBytes) {
    this(
        session,
        space,
        reduced && session.options.keysOnly()
            ? space.getEmptySet().with(ItemBlock.KEY_BIT)
            : space.getUniverse(),
        memoryBytes,
        1,
        null);
  }

  private SearchState(
      ClusterSession session,
      SearchSpace space,
      ColumnSet rhs,
      long memoryBytes,
      int sharingCount,
      @Nullable Queue<long[][]> newAgreeSets) {
    this.session = session;
    this.space = space;
    this.memoryBytes = memoryBytes;
    this.sharingCount = sharingCount;
    this.newAgreeSets = newAgreeSets;
    cover = new NegativeCover(rhs);
    universe = space.getUniverse();
  }

  /**
   * Returns a state for the left-hand sides that contain {@code required}, which another thread may
   * use. Its cover refutes every other LHS, so its candidates are minimal within the region, and
   * the region can be searched before those that hold its subsets.
   */
  SearchState createRegionState(ColumnSet required, ColumnSet rhs, int stateCount) {
    SearchState regionState =
        new SearchState(
            session, space, rhs, memoryBytes, stateCount, new ConcurrentLinkedQueue<>());
    long[][] words = cover.getSets().getWords();
    SetList sets = new SetList(words.length);
    for (int i = 0; i < cover.getSets().size(); i++) {
      if (containsAll(words, i, required) && !containsAll(words, i, rhs)) {
        sets.add(ColumnSet.read(words, i).words());
      }
    }
    for (int missing : required.toArray()) {
      for (int bit : rhs.toArray()) {
        sets.add(universe.without(ItemBlock.KEY_BIT).without(missing).without(bit).words());
      }
    }
    regionState.cover.addAll(sets.toArrays(), session.compute);

    regionState.verifiedItems.addAll(verifiedItems);
    regionState.decidedItems.addAll(decidedItems);
    regionState.copiedVerifiedCount = verifiedItems.size();
    regionState.copiedDecidedCount = decidedItems.size();
    regionState.delegatedItems = delegatedItems;
    regionState.validatedLevel = validatedLevel;
    regionState.witnessSink = witnessSink;
    regionState.newPairs = newPairs == null ? null : newPairs.copyFor(regionState);
    return regionState;
  }

  /** Adds the agree sets that {@code regionState}, which may be in use, has found so far. */
  void takeAgreeSets(SearchState regionState) {
    Queue<long[][]> queue = Objects.requireNonNull(regionState.newAgreeSets);
    for (long[][] sets = queue.poll(); sets != null; sets = queue.poll()) {
      extendCover(sets);
    }
  }

  /** Adds what {@code regionState} has found. Its search must have ended. */
  void mergeRegionState(SearchState regionState) {
    takeAgreeSets(regionState);
    List<Item> verified = regionState.verifiedItems;
    verifiedItems.addAll(verified.subList(regionState.copiedVerifiedCount, verified.size()));
    // Reducers drop the witnesses that refute no right-hand side of the region.
    if (regionState.cover.getRhs().equals(cover.getRhs())) {
      List<Item> decided = regionState.decidedItems;
      decidedItems.addAll(decided.subList(regionState.copiedDecidedCount, decided.size()));
    }
  }

  /** Records that every unrefuted LHS of at most {@code level} columns holds. */
  void setValidatedLevel(int level) {
    validatedLevel = level;
  }

  /**
   * Leaves the extensions of {@code items} out of the open candidates. The caller must decide them.
   */
  void setDelegatedItems(List<Item> items) {
    delegatedItems = items;
  }

  /** Returns how many left-hand sides are enumerated and validated at once. */
  int getBatchSize() {
    return Math.clamp(getSetCapacity(), 1, session.config.candidateBatchSize());
  }

  /** Returns how many candidates or witnesses of one round fit in memory. */
  long getSetCapacity() {
    long bytesPerCandidate = (long) universe.words().length * ValidateRows.BYTES_PER_CANDIDATE_WORD;
    return Math.min(memoryBytes, session.workers.getMinMemoryBytes() / 4)
        / bytesPerCandidate
        / sharingCount;
  }

  void addAgreeSets(long[][] agreeSets) {
    session.statistics.addCount("agree_sets", agreeSets[0].length);
    if (newAgreeSets != null) {
      newAgreeSets.add(agreeSets);
    }
    extendCover(agreeSets);
  }

  private void extendCover(long[][] agreeSets) {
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

  /**
   * Returns whether the cover is complete for all but a few new rows, so that most candidates hold.
   */
  boolean inheritsCover() {
    return newPairs != null && newPairs.coversMostPairs();
  }

  /** Returns the table columns that the digests of witnesses cover, or null if none are needed. */
  int @Nullable [] findDigestColumnIndexes() {
    return witnessSink != null && witnessSink.acceptsWitnesses()
        ? witnessSink.getDigestColumnIndexes()
        : null;
  }

  /** Records the rows behind some agree sets, without adding those to the cover. Thread-safe. */
  void recordWitnesses(Witnesses witnesses) {
    if (witnessSink != null) {
      witnessSink.addWitnesses(witnesses);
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

  /**
   * Enumerates a batch of candidates, less those that extend a delegated item or one that is known
   * to hold.
   */
  Candidates enumerateOpenCandidates(Region region) {
    return enumerateOpenCandidates(region, getBatchSize());
  }

  Candidates enumerateOpenCandidates(Region region, long limit) {
    Candidates candidates = enumerateCandidates(region, limit);
    List<Item> known = new ArrayList<>(decidedItems);
    known.addAll(delegatedItems);
    if (newAgreeSets != null) {
      // Only a candidate that is minimal within a region can extend a verified item.
      verifiedItems.stream().filter(item -> item.lhs().size() <= 2).forEach(known::add);
    }
    known.sort(Comparator.comparingInt(item -> item.lhs().size()));
    known.subList(Math.min(known.size(), MAX_EXTENDED_ITEM_COUNT), known.size()).clear();
    return new Candidates(
        removeExtensions(candidates.items(), known),
        candidates.overflowed(),
        candidates.sizeLimited());
  }

  private ItemBlock removeExtensions(ItemBlock candidates, List<Item> known) {
    long[][] lhs = candidates.lhs();
    long[][] rhs = Arrays.stream(candidates.rhs()).map(long[]::clone).toArray(long[][]::new);
    for (Item item : known) {
      long[] implied = (item.isKey() ? universe : item.rhs()).words();
      for (int i = 0; i < candidates.size(); i++) {
        if (containsAll(lhs, i, item.lhs())) {
          for (int w = 0; w < rhs.length; w++) {
            rhs[w][i] &= ~implied[w];
          }
        }
      }
    }

    SetList openLhs = new SetList(lhs.length);
    SetList openRhs = new SetList(lhs.length);
    for (int i = 0; i < candidates.size(); i++) {
      ColumnSet columns = ColumnSet.read(lhs, i);
      ColumnSet open = ColumnSet.read(rhs, i);
      if (!open.isEmpty() && columns.size() > validatedLevel) {
        openLhs.add(columns.words());
        openRhs.add(open.words());
      }
    }
    return new ItemBlock(openLhs.toArrays(), openRhs.toArrays());
  }

  private static boolean containsAll(long[][] sets, int index, ColumnSet columns) {
    long missing = columns.words()[0] & ~sets[0][index];
    for (int w = 1; w < sets.length; w++) {
      missing |= columns.words()[w] & ~sets[w][index];
    }
    return missing == 0;
  }

  /**
   * Returns the candidates that are not known to hold, or null if there are too many to inspect.
   */
  @Nullable List<Item> findOpenItems(Candidates candidates) {
    if (candidates.overflowed()
        || candidates.items().size() > RegionSearch.MAX_INSPECTED_CANDIDATE_COUNT) {
      return null;
    }
    return removeImplied(RegionSearch.listItems(candidates.items()));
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

  /**
   * Sorts the items of a result that will be stored, since the order of enumeration depends on the
   * cover.
   */
  void sortStoredItems(ItemBlock items) {
    if (session.listener.needsRanking()) {
      items.sortItems(session.compute);
    }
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
