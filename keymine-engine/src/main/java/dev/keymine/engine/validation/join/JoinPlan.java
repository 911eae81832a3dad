package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.engine.validation.trie.SplitNode;
import dev.keymine.engine.validation.trie.TrieSplitNode;
import dev.keymine.engine.validation.trie.Workspace;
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
 * its LHS, so self-joins on a few such subsets, the join keys, find the violations of all
 * candidates. Thread-safe.
 *
 * <p>For example, take a group of 1,000 rows that agree on the route {@code P}, and the candidates
 * {@code PABC -> X}, {@code PABD -> X} and {@code PCDE -> Y}. Every column has 100 equally frequent
 * values, independently of the others.
 *
 * <ol>
 *   <li>Comparing all rows takes about 500,000 pairs. But each LHS contains {@code AB} or {@code
 *       CD}, so {@link JoinKeySelector} may choose these two as join keys.
 *   <li>Two rows agree on {@code AB} with a probability of 1 in 10,000, which is a surprisal of
 *       13.3 bits. Each of the two self-joins of {@link HashJoiner} therefore yields about 50
 *       pairs.
 *   <li>{@link RefutationFilter} discards the pairs that can refute no candidate, such as one that
 *       agrees on {@code PAB} alone. The others are compared exactly: the agree set {@code PABC}
 *       refutes the first candidate, and is reported.
 * </ol>
 *
 * <p>The estimates decide only the speed. If 500 of the rows share one value of {@code AB}, that
 * join exceeds {@link JoinKey#maxPairsPerRow}, and the trie validates its two candidates instead.
 */
public final class JoinPlan {
  /**
   * The most columns in the signature's counted word. With more, each would have under 4 of its 64
   * bits.
   */
  private static final int MAX_COUNTED_COLUMN_COUNT = 16;

  /**
   * A candidate goes to the trie, whose time is linear, if a row is expected to agree on its LHS
   * with more rows than this.
   */
  private static final int MAX_LHS_PARTNER_COUNT = 2;

  /**
   * A round with fewer expected pairs of rows uses the trie alone, because planning would take
   * longer than the joins save.
   */
  private static final int MIN_PAIR_COUNT = 1 << 18;

  private static final long MIN_PAIRS_PER_CANDIDATE = 8;

  /** In a group with fewer rows than this, all pairs are tested, and no join keys are selected. */
  private static final int MIN_KEYED_GROUP_SIZE = 64;

  /**
   * If a join key is expected to yield more pairs for each row than this, its candidates go to the
   * trie without a join.
   */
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
  private final Map<Workspace, HashJoiner> joinersByWorkspace = new ConcurrentHashMap<>();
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
  public static int getMaxRetainedCount(ValidateRows.Task task) {
    return Math.clamp(MIN_RETAINED_COUNT, task.candidates().size(), 8 * task.candidates().size());
  }

  public static boolean supportsTask(ValidateRows.Task task) {
    ValidationLimits.Method method = task.limits().method();
    return task.candidates().wordCount() == 1
        && (method == ValidationLimits.Method.JOIN || method == ValidationLimits.Method.CHEAPEST);
  }

  /**
   * Returns roots that together validate all candidates, or none if the trie alone is cheaper. The
   * filter has an index of at most {@code filterBits}.
   */
  public static List<SplitNode> createRoots(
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

  /** Returns the joiner of {@code workspace}, which only that workspace's task may use. */
  HashJoiner getJoiner(Workspace workspace) {
    return joinersByWorkspace.computeIfAbsent(
        workspace, _ -> new HashJoiner(workspace.round, workspace, this));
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
