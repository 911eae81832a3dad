package dev.keymine.engine.validation;

import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * What the hash joins of one round share. A pair that refutes a candidate agrees on every subset of
 * its LHS, so self-joins on a few such subsets find the violations of all candidates. Thread-safe.
 */
final class JoinPlan {
  /** With more, a counted column would have under four bits of signature. */
  private static final int MAX_COUNTED_COLUMN_COUNT = 16;

  /** A candidate on whose LHS a row has more partners is left to the trie, which is linear. */
  private static final int MAX_LHS_PARTNER_COUNT = 2;

  /** Fewer pairs in a round do not pay for planning. */
  private static final int MIN_PAIR_COUNT = 1 << 18;

  private static final long MIN_PAIRS_PER_CANDIDATE = 8;

  /** All pairs of a smaller group are tested, without a choice of keys. */
  private static final int MIN_KEYED_GROUP_SIZE = 64;

  /** The candidates of a key that is expected to give more pairs go to the trie at once. */
  private static final int MAX_EXPECTED_PAIRS_PER_ROW = 64;

  // A join stops when its pairs exceed both this multiple of the estimate, and this number.
  private static final int PAIR_TOLERANCE_FACTOR = 4;
  private static final int TOLERATED_PAIRS_PER_ROW = 32;

  private static final long THOROUGH_ROWS_PER_CANDIDATE = 16;
  private static final int MIN_RETAINED_COUNT = 4096;
  private static final int SURPRISAL_LEVEL_COUNT = 256;

  final SignatureLayout layout;
  final int[] route;
  final long[] filter;

  /** The candidates that are not joined. */
  private final ItemBlock residual;

  private final ValidateRows.Task task;
  private final RowComparator comparator;
  private final long rowCount;

  // The joined candidates, by increasing surprisal.
  private final long[] lhs;
  private final long[] rhs;

  private final Map<Integer, List<JoinKey>> keysBySizeClass = new ConcurrentHashMap<>();
  private final AtomicLong retainedCandidateCount = new AtomicLong();

  private JoinPlan(
      ValidateRows.Task task,
      RowComparator comparator,
      SignatureLayout layout,
      AgreementModel model,
      long rowCount) {
    this.rowCount = rowCount;
    this.task = task;
    this.layout = layout;
    this.comparator = comparator;
    route = task.route().toArray();
    long[] allLhs = task.candidates().lhs()[0];
    byte[] levels = new byte[allLhs.length];
    int[] starts = new int[SURPRISAL_LEVEL_COUNT + 1];
    double minSurprisal = Math.log(model.getPartnerCount() / MAX_LHS_PARTNER_COUNT) / Math.log(2);
    for (int i = 0; i < allLhs.length; i++) {
      float surprisal = model.estimateSurprisal(allLhs[i] & layout.getAllColumns());
      // Level 0 has the residual candidates. The root's own item is not found by a trie search.
      int level =
          surprisal < minSurprisal || allLhs[i] == 0
              ? 0
              : Math.clamp((int) (2 * surprisal), 1, SURPRISAL_LEVEL_COUNT - 1);
      levels[i] = (byte) level;
      starts[level + 1]++;
    }
    int residualCount = starts[1];
    for (int level = 1; level < starts.length; level++) {
      starts[level] += starts[level - 1];
    }
    long[] sortedLhs = new long[allLhs.length];
    long[] sortedRhs = new long[allLhs.length];
    for (int i = 0; i < allLhs.length; i++) {
      int position = starts[levels[i] & 0xFF]++;
      sortedLhs[position] = allLhs[i];
      sortedRhs[position] = task.candidates().rhs()[0][i];
    }
    residual =
        new ItemBlock(
            new long[][] {Arrays.copyOf(sortedLhs, residualCount)},
            new long[][] {Arrays.copyOf(sortedRhs, residualCount)});
    lhs = Arrays.copyOfRange(sortedLhs, residualCount, allLhs.length);
    rhs = Arrays.copyOfRange(sortedRhs, residualCount, allLhs.length);
    long exactColumns = 0;
    for (int column : SignatureLayout.listColumns(layout.getIndexedColumns())) {
      exactColumns |=
          layout.getFieldBits(column) == comparator.getCodeBits(column) ? 1L << column : 0;
    }
    filter =
        RefutationFilter.createBitmap(
            layout, comparator.areNullsDistinct() ? 0 : exactColumns, lhs, rhs);
  }

  /** Returns how many candidates the fallback tries that keys keep may hold together. */
  static int getMaxRetainedCount(ValidateRows.Task task) {
    return Math.clamp(MIN_RETAINED_COUNT, task.candidates().size(), 8 * task.candidates().size());
  }

  static boolean supportsTask(ValidateRows.Task task) {
    ValidationLimits.Method method = task.limits().method();
    return task.candidates().wordCount() == 1
        && (method == ValidationLimits.Method.JOIN || method == ValidationLimits.Method.CHEAPEST);
  }

  /**
   * Returns roots that together validate all candidates, or none if the trie alone is cheaper. The
   * filter has an index of at most {@code filterBits}.
   */
  static List<SplitNode> createRoots(
      ValidateRows.Task task,
      RowComparator comparator,
      int filterBits,
      long[][] partitions,
      int[] rowCounts) {
    long named = 0;
    for (long set : task.candidates().lhs()[0]) {
      named |= set & ~task.route().words()[0];
    }
    long columns = 0;
    for (int column : task.sentColumns().minus(task.route()).toArray()) {
      columns |= named >>> column != 0 && comparator.getCodeBits(column) > 0 ? 1L << column : 0;
    }
    long indexed =
        Long.bitCount(columns) <= filterBits
            ? columns
            : SignatureLayout.selectLowest(columns, filterBits - RefutationFilter.COUNT_BITS);
    long rowCount = 0;
    long maxPairCount = 0;
    List<RowSource> sources = new ArrayList<>();
    for (int i = 0; i < partitions.length; i++) {
      rowCount += rowCounts[i];
      maxPairCount += (long) rowCounts[i] * rowCounts[i] / 2;
      sources.add(
          new RowSource(partitions[i], rowCounts[i], row -> row * comparator.getWordCount()));
    }
    boolean forced = task.limits().method() == ValidationLimits.Method.JOIN;
    long minPairCount = MIN_PAIR_COUNT + MIN_PAIRS_PER_CANDIDATE * task.candidates().size();
    boolean promising =
        maxPairCount >= minPairCount
            && Long.bitCount(columns & ~indexed) <= MAX_COUNTED_COLUMN_COUNT;
    if (rowCount == 0 || !(forced || promising)) {
      return List.of();
    }
    AgreementModel model = new AgreementModel(comparator, task.route().toArray(), sources);
    if (!forced && rowCount * model.getPartnerCount() / 2 < minPairCount) {
      return List.of();
    }
    SignatureLayout layout = new SignatureLayout(comparator, indexed, columns & ~indexed);
    model.fitColumns(layout, task);
    JoinPlan plan = new JoinPlan(task, comparator, layout, model, rowCount);
    if (plan.lhs.length == 0) {
      return List.of();
    }
    SplitNode joined = new JoinSplitNode(plan, 0, null);
    return plan.residual.size() == 0
        ? List.of(joined)
        : List.of(
            new TrieSplitNode(
                CandidateTrie.create(plan.residual, task.weights(), task.anomalies()), 0),
            joined);
  }

  /** Groups of one class differ in size by a factor under 4, and share their keys. */
  static int getSizeClass(int groupSize) {
    return (Integer.SIZE
            - 1
            - Integer.numberOfLeadingZeros(Math.max(groupSize, MIN_KEYED_GROUP_SIZE - 1)))
        / 2;
  }

  /** Returns the keys of a class, which are fitted to the first {@code groups} that need them. */
  List<JoinKey> getKeys(int sizeClass, RowSource groups) {
    return keysBySizeClass.computeIfAbsent(sizeClass, _ -> selectKeys(sizeClass, groups));
  }

  /** Returns the trie of the joined candidates whose LHS is {@code selected}. */
  CandidateTrie createTrie(LongPredicate selected) {
    SetList selectedLhs = new SetList(1);
    SetList selectedRhs = new SetList(1);
    for (int i = 0; i < lhs.length; i++) {
      if (selected.test(lhs[i])) {
        selectedLhs.add(new long[] {lhs[i]});
        selectedRhs.add(new long[] {rhs[i]});
      }
    }
    return CandidateTrie.create(
        new ItemBlock(selectedLhs.toArrays(), selectedRhs.toArrays()),
        task.weights(),
        task.anomalies());
  }

  /** Returns whether {@code trie} may be kept. */
  boolean tryRetainTrie(CandidateTrie trie) {
    return retainedCandidateCount.addAndGet(trie.getDescendantCount()) <= getMaxRetainedCount(task);
  }

  private List<JoinKey> selectKeys(int sizeClass, RowSource groups) {
    double partnerCount = Math.scalb(2.0, 2 * sizeClass);
    if (partnerCount < MIN_KEYED_GROUP_SIZE) {
      return List.of(new JoinKey(this, new long[] {0}, 0, MIN_KEYED_GROUP_SIZE));
    }
    AgreementModel model = new AgreementModel(comparator, route, List.of(groups));
    model.fitColumns(layout, task);
    long[] sets = new long[lhs.length];
    for (int i = 0; i < sets.length; i++) {
      sets[i] = lhs[i] & layout.getAllColumns();
    }
    long[] keys =
        new JoinKeySelector(model, partnerCount)
            .selectKeys(sets, rowCount >= THOROUGH_ROWS_PER_CANDIDATE * sets.length);
    List<JoinKey> list = new ArrayList<>();
    for (int i = 0; i < keys.length; i++) {
      double pairsPerRow = partnerCount / 2 * Math.pow(2, -model.estimateSurprisal(keys[i]));
      int limit = (int) Math.max(PAIR_TOLERANCE_FACTOR * pairsPerRow, TOLERATED_PAIRS_PER_ROW);
      list.add(new JoinKey(this, keys, i, pairsPerRow > MAX_EXPECTED_PAIRS_PER_ROW ? 0 : limit));
    }
    return list;
  }
}
