package dev.keymine.engine.search.state;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.driver.BaselineComparison;
import dev.keymine.engine.incremental.driver.NewKeyClient;
import dev.keymine.engine.incremental.protocol.ColumnMapping;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides which steps of a search need only the pairs with a new row, and which rows those are. The
 * cover has the valid sets of a {@link BaselineComparison}. So if no lost set refutes an item, the
 * cover already refutes whatever a pair of old rows refutes of that item and of its supersets.
 */
public final class PairScope {
  /** A filter may cost this share of the bytes of the shuffle that it shortens. */
  private static final double FILTER_BYTES_SHARE = 0.5;

  /** With the rows that pass it, it may cost this share. */
  private static final double FILTERED_BYTES_SHARE = 0.9;

  /** The driver sends this much in a few hundredths of a second. */
  private static final double MIN_BROADCAST_BYTES = 8 << 20;

  /** Each wave of a narrow shuffle carries the filter. */
  private static final int TYPICAL_WAVE_COUNT = 4;

  private static final double MAX_LOST_SET_SHARE = 0.05;

  private final ClusterSession session;
  private final BaselineComparison comparison;
  private final NewKeyClient keys;
  private final ColumnMapping mapping;
  private final long[][] lostSets;
  private final long newRowCount;

  /** The baseline says nothing about a longer LHS. */
  private final int maxLhsSize;

  /** Until the columns are reduced, the cover has only the valid sets that levels 0 and 1 need. */
  private final boolean reduced;

  /** A key, and the bytes of a shuffle of all rows by it. */
  public record ShuffleCost(ShuffleKey key, double sizeBytes) {}

  /** The rows of a shuffle, and their estimated share of all rows. */
  public record Selection(NewRowScope scope, double rowShare) {}

  /** Creates the scope of the search space of {@code mapping}. */
  public PairScope(
      ClusterSession session,
      BaselineComparison comparison,
      ColumnMapping mapping,
      int maxLhsSize,
      boolean reduced) {
    this.session = session;
    this.comparison = comparison;
    this.mapping = mapping;
    this.maxLhsSize = maxLhsSize;
    this.reduced = reduced;
    keys = new NewKeyClient(session, comparison.newRows());
    lostSets = comparison.lostSets().collectSets(mapping, session.compute, sets -> sets);
    newRowCount = comparison.newRows().countRows();
  }

  /** Returns whether so few sets are lost that probes for near-duplicate rows would add nothing. */
  public boolean keepsMostSets() {
    return lostSets[0].length <= MAX_LOST_SET_SHARE * comparison.validSets().countSets();
  }

  /** Returns how many new rows pass {@code filters}. Thread-safe. */
  public long countNewRows(List<BucketFilter> filters) {
    return keys.countNewRows(filters);
  }

  public boolean hasNewRows() {
    return newRowCount > 0;
  }

  /** Returns whether no pair of old rows can add to what {@code state} knows of {@code item}. */
  public boolean coversItem(Item item, SearchState state) {
    // A search for keys verifies dependencies until it has reduced the columns, but its baseline
    // says nothing about them.
    return item.lhs().size() <= maxLhsSize
        && (coversRegions() || (item.isKey() && state.isUnrefuted(item)))
        && selectRefutingSets(lostSets, item)[0].length == 0;
  }

  /**
   * Returns whether the valid and the lost sets together refute all that old pairs do in regions.
   */
  public boolean coversRegions() {
    return reduced || !session.options.keysOnly();
  }

  /** Returns the word-major lost sets that refute something in {@code region}. Thread-safe. */
  public long[][] selectLostSets(PairRegion region) {
    return selectRefutingSets(lostSets, new Item(region.path(), region.rhs()));
  }

  /** Gives {@code state} the violations of {@code item} by old rows, which deciding it needs. */
  public void addOldViolations(Item item, SearchState state) {
    if (!reduced && !state.isUnrefuted(item)) {
      state.addAgreeSets(
          comparison
              .validSets()
              .collectSets(mapping, session.compute, sets -> selectRefutingSets(sets, item)));
    }
  }

  /** Returns the rows of each of {@code shuffles} that needs only the new pairs. Thread-safe. */
  public List<Selection> selectRows(List<ShuffleCost> shuffles, RowSample sample) {
    List<Optional<KeyFilter>> filters =
        keys.createFilters(shuffles.stream().map(this::createBudget).toList());
    return IntStream.range(0, shuffles.size())
        .mapToObj(i ->
            filters
                .get(i)
                .map(filter -> applyFilter(filter, shuffles.get(i), sample))
                .orElseGet(this::selectAllRows))
        .toList();
  }

  public Selection selectAllRows() {
    return new Selection(new NewRowScope(comparison.newRows(), null), 1);
  }

  /** Returns the number of values of each exact key, unless only its shuffle can count them. */
  public List<Optional<Long>> countDistinctValues(List<ShuffleCost> shuffles) {
    List<Optional<Long>> counts = new ArrayList<>();
    List<NewKeyClient.KeyBudget> budgets = new ArrayList<>();
    for (ShuffleCost shuffle : shuffles) {
      counts.add(
          Optional.ofNullable(comparison.oldDistinctCounts().apply(shuffle.key.columnIndexes()))
              .filter(_ -> shuffle.key.isExact()));
      counts.getLast().ifPresent(_ -> budgets.add(createBudget(shuffle)));
    }
    Iterator<Optional<Long>> newCounts = keys.countNewKeys(budgets).iterator();
    counts.replaceAll(
        count -> count.flatMap(oldCount -> newCounts.next().map(newCount -> oldCount + newCount)));
    return counts;
  }

  /** The driver sends no more than any worker would in the shuffle, whatever the cluster's size. */
  private NewKeyClient.KeyBudget createBudget(ShuffleCost shuffle) {
    double senderBytes = shuffle.sizeBytes / session.placement.getSplitsByWorker().size();
    return new NewKeyClient.KeyBudget(
        shuffle.key,
        session.config.forcesNewRowChecks()
            ? Double.POSITIVE_INFINITY
            : Math.min(
                FILTER_BYTES_SHARE * shuffle.sizeBytes,
                Math.max(MIN_BROADCAST_BYTES, senderBytes / TYPICAL_WAVE_COUNT)));
  }

  private Selection applyFilter(KeyFilter filter, ShuffleCost shuffle, RowSample sample) {
    long[] sampledKeys = new long[sample.getRowCount()];
    shuffle.key.computeKeys(sample, sampledKeys, null);
    double rowShare =
        Math.min(
            1,
            (Arrays.stream(sampledKeys).filter(filter::mayContain).count() + 1.0)
                    / (sampledKeys.length + 1)
                + (double) newRowCount / session.rowCount);
    Set<String> senderIds = session.placement.getSplitsByWorker().keySet();
    if (rowShare + filter.getSizeBytes() * senderIds.size() / shuffle.sizeBytes
            > FILTERED_BYTES_SHARE
        && !session.config.forcesNewRowChecks()) {
      return selectAllRows();
    }
    session.statistics.addCount("new_row_filters", 1);
    senderIds.forEach(id -> session.statistics.countReceivedBytes(id, filter.getSizeBytes()));
    return new Selection(new NewRowScope(comparison.newRows(), filter), rowShare);
  }

  private static long[][] selectRefutingSets(long[][] sets, Item item) {
    SetList selected = new SetList(sets.length);
    for (int i = 0; i < sets[0].length; i++) {
      ColumnSet set = ColumnSet.read(sets, i);
      if (item.isRefutedBy(set)) {
        selected.add(set.words());
      }
    }
    return selected.toArrays();
  }
}
