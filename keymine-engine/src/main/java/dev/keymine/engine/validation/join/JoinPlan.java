package dev.keymine.engine.validation.join;

import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.engine.validation.trie.SplitNode;
import dev.keymine.engine.validation.trie.Workspace;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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
 *   <li>{@link PairFilter} discards the pairs that refute no candidate, such as one that agrees on
 *       {@code PAB} alone. The agree set {@code PABC} refutes the first candidate, and is reported.
 * </ol>
 *
 * <p>The estimates decide only the speed. If 500 of the rows share one value of {@code AB}, they
 * are a group of a child {@link JoinNode}, which joins them on {@code C} and on {@code D}.
 */
public final class JoinPlan {

  /**
   * A round with fewer expected pairs of rows uses the trie alone, because planning would take
   * longer than the joins save.
   */
  private static final int MIN_PAIR_COUNT = 1 << 18;

  private static final long MIN_PAIRS_PER_CANDIDATE = 8;

  /** The most surprisal, in bits, of the columns that the filter's first steps assume equal. */
  private static final double MAX_ASSUMED_BITS = 9;

  private static final int SURPRISAL_LEVEL_COUNT = 256;

  /** The groups of nested nodes, for each row of a chunk. */
  private static final int GROUP_BYTES_PER_ROW = 64;

  final ColumnView view;
  final long rowCount;
  final int chunkRowCount;

  // By candidate, in the view.
  final long[] lhs;
  final long[] rhs;

  /** How many words at the start of a record hold all LHS columns. */
  final int lhsWordCount;

  /** The columns outside the route that those words hold whole. */
  final long lhsWordColumns;

  final long assumedColumns;
  final CandidateIndex index;
  final int cacheBits;
  final ViolationCache coarseCache;

  /** The agree sets that violate nothing, or have been reported. */
  final ViolationCache exactCache;

  private final ValidateRows.Task task;
  private final long maxRetainedBytes;
  private final AtomicLong retainedBytes = new AtomicLong();
  private final JoinNode root;
  private final Map<Workspace, ChunkValidator> validatorsByWorkspace = new ConcurrentHashMap<>();

  /**
   * The memory of the joins of one round.
   *
   * @param cacheBits the index size of each of the two shared caches, of 8 bytes a slot
   * @param planBytes the most bytes that nodes and keys retain. Beyond it they are planned again.
   */
  public record Budget(int cacheBits, long planBytes, int chunkRowCount) {}

  private JoinPlan(
      ValidateRows.Task task, ColumnView view, AgreementModel model, long rowCount, Budget budget) {
    this.task = task;
    this.view = view;
    this.rowCount = rowCount;
    chunkRowCount = budget.chunkRowCount;
    lhs = view.projectLhs();
    rhs = view.projectRhs();

    RowComparator comparator = view.comparator;
    lhsWordCount = comparator.countWords(ColumnView.listColumns(view.lhsColumns));
    lhsWordColumns = comparator.findColumnsWithin(lhsWordCount) & ~view.route;
    assumedColumns = chooseAssumedColumns(model, view.lhsColumns);
    int[] weights = new int[Long.SIZE];
    for (int column : ColumnView.listColumns(view.lhsColumns)) {
      weights[column] = (int) Math.clamp(4 * model.estimateSurprisal(column, 0), 0, Byte.MAX_VALUE);
    }
    index = new CandidateIndex(lhs, rhs, weights);
    cacheBits = budget.cacheBits;
    coarseCache = new ViolationCache(cacheBits, assumedColumns);
    exactCache = new ViolationCache(cacheBits, 0);

    maxRetainedBytes = budget.planBytes + (long) Integer.BYTES * lhs.length + (1 << 16);
    root = new JoinNode(this, view.route, sortCandidates(model), null);
  }

  public static boolean supportsTask(ValidateRows.Task task) {
    ValidationLimits.Method method = task.limits().method();
    int routeSize = task.route().size();
    return routeSize > 0
        && routeSize <= ColumnView.MAX_COLUMN_COUNT
        && (method == ValidationLimits.Method.JOIN || method == ValidationLimits.Method.CHEAPEST);
  }

  /** Estimates the buffers of one thread, for chunks of {@code rowCount} rows. */
  public static long estimateThreadBytes(RecordLayout layout, int rowCount) {
    return rowCount
        * (HashJoiner.BYTES_PER_ROW
            + GROUP_BYTES_PER_ROW
            + 2L * Long.BYTES * layout.getWordCount());
  }

  /** Returns the root that validates all candidates, or null if the trie is cheaper. */
  public static @Nullable SplitNode createRoot(
      ValidateRows.Task task, Budget budget, long[][] partitions, int[] rowCounts) {
    int wordCount = task.input().layout().getWordCount();
    long rowCount = 0;
    long maxPairCount = 0;
    List<RowSource> sources = new ArrayList<>();
    for (int i = 0; i < partitions.length; i++) {
      rowCount += rowCounts[i];
      maxPairCount += (long) rowCounts[i] * rowCounts[i] / 2;
      sources.add(new RowSource(partitions[i], rowCounts[i], row -> row * wordCount));
    }
    long minPairCount =
        task.limits().method() == ValidationLimits.Method.JOIN
            ? 0
            : MIN_PAIR_COUNT + MIN_PAIRS_PER_CANDIDATE * task.candidates().size();
    if (rowCount == 0 || maxPairCount < minPairCount) {
      return null;
    }

    ColumnView view = new ColumnView(task);
    AgreementModel model = new AgreementModel(view, view.route, sources);
    if (rowCount * (model.getPartnerCount() + 1) / 2 < minPairCount) {
      return null;
    }
    model.fitColumns();
    JoinPlan plan = new JoinPlan(task, view, model, rowCount, budget);
    return new JoinSplitNode(plan.root, view.route);
  }

  /** Returns the validator of {@code workspace}, which only that workspace's task may use. */
  ChunkValidator getValidator(Workspace workspace) {
    if (retainedBytes.get() > maxRetainedBytes) {
      retainedBytes.set(0);
      root.clearPlans();
    }
    return validatorsByWorkspace.computeIfAbsent(
        workspace, _ -> new ChunkValidator(workspace, this));
  }

  void countRetainedBytes(long bytes) {
    retainedBytes.addAndGet(bytes);
  }

  /** Returns the trie of the candidates with the given indexes, on all of their columns. */
  CandidateTrie createTrie(int[] candidates) {
    int wordCount = task.candidates().wordCount();
    countRetainedBytes(
        (long) candidates.length * wordCount * ValidateRows.BYTES_PER_CANDIDATE_WORD);
    List<Item> items =
        Arrays.stream(candidates).mapToObj(i -> Item.read(task.candidates(), i)).toList();
    return CandidateTrie.create(Item.toBlock(wordCount, items), task.weights(), task.anomalies());
  }

  /** Returns, by record word, the bits of {@code columns}. */
  long[] computeMasks(long columns) {
    long[] masks = new long[lhsWordCount];
    for (int column : ColumnView.listColumns(columns)) {
      int offset = view.comparator.getOffset(column);
      for (int bit = offset; bit < offset + view.comparator.getCodeBits(column); bit++) {
        masks[bit / Long.SIZE] |= 1L << bit;
      }
    }
    return masks;
  }

  /** Returns the least selective of {@code columns}, up to {@link #MAX_ASSUMED_BITS}. */
  private static long chooseAssumedColumns(AgreementModel model, long columns) {
    long assumed = 0;
    double totalBits = 0;
    for (long rest = columns; rest != 0; ) {
      int lightest = Long.numberOfTrailingZeros(rest);
      for (int column : ColumnView.listColumns(rest)) {
        if (model.estimateSurprisal(column, 0) < model.estimateSurprisal(lightest, 0)) {
          lightest = column;
        }
      }
      totalBits += model.estimateSurprisal(lightest, 0);
      assumed |= totalBits <= MAX_ASSUMED_BITS ? 1L << lightest : 0;
      rest ^= 1L << lightest;
    }
    return assumed;
  }

  /** Returns the indexes of the candidates by increasing surprisal, with a counting sort. */
  private int[] sortCandidates(AgreementModel model) {
    byte[] levels = new byte[lhs.length];
    int[] starts = new int[SURPRISAL_LEVEL_COUNT + 1];
    for (int i = 0; i < lhs.length; i++) {
      int level =
          Math.min((int) (2 * model.estimateSetSurprisal(lhs[i], 0)), SURPRISAL_LEVEL_COUNT - 1);
      levels[i] = (byte) level;
      starts[level + 1]++;
    }
    for (int level = 1; level < starts.length; level++) {
      starts[level] += starts[level - 1];
    }
    int[] order = new int[lhs.length];
    for (int i = 0; i < lhs.length; i++) {
      order[starts[levels[i] & 0xFF]++] = i;
    }
    return order;
  }
}
