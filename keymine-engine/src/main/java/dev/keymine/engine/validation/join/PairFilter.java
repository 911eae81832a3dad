package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.trie.ValidationRound;

/**
 * Reports the pairs of rows that refute a candidate, on one thread at a time. A batch of pairs
 * passes three steps, each with a cache in front of the {@link CandidateIndex}:
 *
 * <ol>
 *   <li>The record words with LHS columns are compared. The least selective columns count as equal
 *       on the left, so that many pairs share a cache entry.
 *   <li>The other words are compared, and the same test is repeated.
 *   <li>The exact agree set is tested.
 * </ol>
 */
final class PairFilter {
  static final int BATCH_SIZE = 512;

  /** The cache of one thread fits the first-level CPU cache. */
  private static final int LOCAL_CACHE_BITS = 12;

  private final ValidationRound round;
  private final JoinPlan plan;
  private final RowComparator comparator;
  private final ViolationCache localCache;

  // By pair: the offsets of the two records, and their agree set in the view.
  private final int[] firsts = new int[BATCH_SIZE];
  private final int[] seconds = new int[BATCH_SIZE];
  private final long[] sets = new long[BATCH_SIZE];

  private int pairCount;

  private final long[] agreeSet;
  private long[] records = {};

  PairFilter(ValidationRound round, JoinPlan plan) {
    this.round = round;
    this.plan = plan;
    comparator = plan.view.comparator;
    localCache =
        new ViolationCache(Math.min(LOCAL_CACHE_BITS, plan.cacheBits), plan.assumedColumns);
    agreeSet = new long[round.task.candidates().wordCount()];
  }

  /** Makes the following offsets refer to {@code chunkRecords}. The batch must be empty. */
  void setRecords(long[] chunkRecords) {
    records = chunkRecords;
  }

  /** Adds the pair of two record offsets if {@code count} is 1, and not if it is 0. */
  void addPair(int first, int second, int count) {
    firsts[pairCount] = first;
    seconds[pairCount] = second;
    pairCount += count;
    if (pairCount == BATCH_SIZE) {
      flushPairs();
    }
  }

  /** Adds the pairs of {@code rows[row]} with each of {@code rows[start..row)}. */
  void addPartners(int[] rows, int start, int row) {
    for (int partner = start; partner < row; partner++) {
      addPair(rows[partner], rows[row], 1);
    }
  }

  void flushPairs() {
    comparator.initializeAgreeSets(records, firsts, pairCount, sets);
    comparator.removeDifferentColumns(
        records, firsts, seconds, pairCount, 0, plan.lhsWordCount, sets);
    retainPromising(plan.lhsWordColumns);
    comparator.removeDifferentColumns(
        records, firsts, seconds, pairCount, plan.lhsWordCount, comparator.getWordCount(), sets);

    retainPromising(~plan.view.route);
    for (int pair = 0; pair < pairCount; pair++) {
      // Rows of two route groups can share a hash, and nothing is known about their unsent columns.
      if ((plan.view.route & ~sets[pair]) == 0 && plan.exactCache.findViolated(sets[pair]) != 0) {
        checkPair(pair);
      }
    }
    pairCount = 0;
  }

  /** Keeps the pairs that may refute a candidate, as far as the {@code compared} columns tell. */
  private void retainPromising(long compared) {
    long mask = compared & ~plan.assumedColumns;
    int keptCount = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      long set = sets[pair] & mask;
      if ((localCache.findViolated(set) & ~sets[pair]) != 0) {
        movePair(pair, keptCount++);
      }
    }

    pairCount = 0;
    for (int pair = 0; pair < keptCount; pair++) {
      if ((findViolated(sets[pair] & mask) & ~sets[pair]) != 0) {
        movePair(pair, pairCount++);
      }
    }
  }

  /**
   * Returns the assumed columns that pairs with {@code set} may violate, and bit 0 for any other.
   */
  private long findViolated(long set) {
    long violated = plan.coarseCache.findViolated(set);
    if (violated == ViolationCache.ABSENT) {
      violated = plan.index.findViolated(set, plan.assumedColumns);
      plan.coarseCache.putViolated(set, violated);
    }
    localCache.putViolated(set, violated);
    return violated;
  }

  private void movePair(int source, int target) {
    firsts[target] = firsts[source];
    seconds[target] = seconds[source];
    sets[target] = sets[source];
  }

  private void checkPair(int pair) {
    long set = sets[pair];
    boolean violated = plan.index.findViolated(set, 0) != 0;
    if (violated) {
      round.comparator.computeAgreeSet(
          records, firsts[pair], seconds[pair], comparator.getWordCount(), agreeSet);
      if (plan.view.complete
          ? round.addWitness(agreeSet)
          : round.checkDescendants(round.getRoot(), agreeSet)) {
        round.recordWitnessRows(agreeSet, records, firsts[pair], seconds[pair]);
      }
    }
    if (!violated || plan.view.complete) {
      plan.exactCache.putViolated(set, 0);
    }
  }
}
