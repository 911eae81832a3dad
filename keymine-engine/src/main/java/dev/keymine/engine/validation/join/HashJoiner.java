package dev.keymine.engine.validation.join;

import dev.keymine.common.Hashes;
import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.group.RowSource;
import dev.keymine.engine.validation.trie.ValidationRound;
import dev.keymine.engine.validation.trie.Workspace;
import java.util.Arrays;
import java.util.List;

/**
 * Self-joins the rows of a chunk on each join key, on one thread at a time. Hashes, signatures and
 * the filter only drop pairs that cannot refute a candidate; the others are compared by their
 * codes.
 *
 * <p>The loops have no data-dependent branch that is often taken. A pair is two 16-bit positions in
 * an int, and position 0 stands for no row.
 */
public final class HashJoiner {

  /** The arrays by position, and the hash table, each rounded up to a power of two. */
  public static final int BYTES_PER_ROW = 2 * (54 + 2 * 4);

  private static final int SURVIVOR_BATCH_SIZE = 128;
  private static final int SLOTS_PER_ROW = 4;

  private final ValidationRound round;
  private final Workspace workspace;
  private final JoinPlan plan;

  // By position.
  private int[] rows = {};
  private long[][] signatures = {};
  private long[] groupHashes = {};
  private long[] slots = {};

  /** By position, the previous position with the same slot. */
  private char[] chains = {};

  /** By slot, its last position. */
  private char[] table = {};

  private int[] pairs = {};
  private int[] filterIndexes = {};

  // The record offsets of the pairs that passed the filter.
  private final int[] firstSurvivors = new int[SURVIVOR_BATCH_SIZE];
  private final int[] secondSurvivors = new int[SURVIVOR_BATCH_SIZE];
  private final long[] agreeSets = new long[SURVIVOR_BATCH_SIZE];
  private int survivorCount;

  /** One more than the last position. */
  private int end;

  HashJoiner(ValidationRound round, Workspace workspace, JoinPlan plan) {
    this.round = round;
    this.workspace = workspace;
    this.plan = plan;
  }

  /** Validates {@code chunk}, whose one group consists of whole route groups. */
  void joinRouteGroups(long[] records, Groups chunk) {
    Groups groups = workspace.refiner.refineByAll(records, chunk, round.comparator, plan.route);
    int sizeClasses = 0;
    for (int group = 0; group < groups.count; group++) {
      sizeClasses |= 1 << JoinPlan.getSizeClass(groups.getSize(group));
    }
    for (int sizeClass : SignatureLayout.listColumns(sizeClasses)) {
      Groups batch = new Groups();
      batch.ensureCapacity(groups.getRowCount());
      for (int group = 0; group < groups.count; group++) {
        if (JoinPlan.getSizeClass(groups.getSize(group)) == sizeClass) {
          batch.addGroup(groups.rows, groups.getStart(group), groups.ends[group]);
        }
      }
      joinGroups(
          records,
          batch,
          plan.getKeys(sizeClass, new RowSource(records, batch.getRowCount(), i -> batch.rows[i])));
    }
  }

  /**
   * Joins the rows of each of {@code groups}, which agree on the route, on each of {@code keys}.
   */
  void joinGroups(long[] records, Groups groups, List<JoinKey> keys) {
    if (groups.count == 0) {
      return;
    }
    loadGroups(records, groups);
    for (JoinKey key : keys) {
      if (round.abandonIfBudgetSpent(workspace.partition)) {
        break;
      }
      if (!tryJoin(records, key)) {
        workspace.trieValidator.validateNode(key.getFallbackTrie(), 0, records, groups);
      }
    }
    checkSurvivors(records);
  }

  private void loadGroups(long[] records, Groups groups) {
    end = groups.getRowCount() + 1;
    if (rows.length < end) {
      int capacity = Integer.highestOneBit(end - 1) * 2;
      rows = new int[capacity];
      signatures = new long[SignatureLayout.WORD_COUNT][capacity];
      groupHashes = new long[capacity];
      slots = new long[capacity];
      chains = new char[capacity];
      table = new char[capacity * SLOTS_PER_ROW];
      pairs = new int[capacity];
      filterIndexes = new int[capacity];
    }
    System.arraycopy(groups.rows, 0, rows, 1, end - 1);
    for (int group = 0; group < groups.count; group++) {
      Arrays.fill(
          groupHashes, groups.getStart(group) + 1, groups.ends[group] + 1, Hashes.mixBits(group));
    }
    for (int word = 0; word < SignatureLayout.WORD_COUNT; word++) {
      plan.layout.extractWords(records, rows, end, word, signatures[word]);
    }
  }

  /** Tests the pairs that agree on {@code key}, and returns false if they are too many. */
  private boolean tryJoin(long[] records, JoinKey key) {
    int slotCount = Integer.highestOneBit(end - 1) * 2 * SLOTS_PER_ROW;
    Arrays.fill(table, 0, slotCount, (char) 0);
    long[] seeds = groupHashes;
    if (key.masks[SignatureLayout.COUNTED_WORD] != 0) {
      hashCountedWord(key.masks[SignatureLayout.COUNTED_WORD]);
      seeds = slots;
    }
    computeSlots(seeds, key.masks[0], key.masks[1], Long.numberOfLeadingZeros(slotCount) + 1);
    long remainingCount = (long) key.maxPairsPerRow * end;
    for (int pairCount = chainRows(); pairCount > 0; pairCount = advancePairs(pairCount)) {
      remainingCount -= pairCount;
      if (remainingCount < 0) {
        return false;
      }
      computeFilterIndexes(pairCount);
      for (int next = 0; next < pairCount && !round.abandonIfBudgetSpent(workspace.partition); ) {
        next = collectSurvivors(next, pairCount);
        if (survivorCount == SURVIVOR_BATCH_SIZE) {
          checkSurvivors(records);
        }
      }
    }
    return true;
  }

  private void hashCountedWord(long mask) {
    long[] words = signatures[SignatureLayout.COUNTED_WORD];
    for (int i = 0; i < end; i++) {
      slots[i] = groupHashes[i] + (((words[i] & mask) * 0xD6E8FEB86659FD93L) >>> 24);
    }
  }

  private void computeSlots(long[] seeds, long firstMask, long secondMask, int shift) {
    long[] first = signatures[0];
    long[] second = signatures[1];
    for (int i = 0; i < end; i++) {
      long hash =
          seeds[i]
              + (first[i] & firstMask)
              + (((second[i] & secondMask) * Hashes.SECOND_MULTIPLIER) >>> 24);
      slots[i] = (hash * Hashes.MULTIPLIER) >>> shift;
    }
  }

  /** Pairs each row with the previous one of its slot, and returns the number of pairs. */
  private int chainRows() {
    // Masking by the length lets the compiler drop the bounds checks.
    int slotMask = table.length - 1;
    int pairMask = pairs.length - 1;
    int pairCount = 0;
    for (int i = 1; i < end; i++) {
      int slot = (int) slots[i] & slotMask;
      char previous = table[slot];
      table[slot] = (char) i;
      chains[i] = previous;
      pairs[pairCount & pairMask] = i << Character.SIZE | previous;
      pairCount += -previous >>> 31;
    }
    return pairCount;
  }

  /** Replaces the earlier row of each pair by its predecessor, and drops pairs that have none. */
  private int advancePairs(int pairCount) {
    int keptCount = 0;
    for (int i = 0; i < pairCount; i++) {
      int pair = pairs[i];
      char previous = chains[pair & (chains.length - 1)];
      pairs[keptCount & (pairs.length - 1)] = (pair & 0xFFFF0000) | previous;
      keptCount += -previous >>> 31;
    }
    return keptCount;
  }

  // One loop over all words would spill registers, and take longer than a loop for each.
  private void computeFilterIndexes(int pairCount) {
    SignatureLayout layout = plan.layout;
    Arrays.fill(filterIndexes, 0, pairCount, (1 << Long.bitCount(layout.getIndexedColumns())) - 1);
    clearDifferentFields(signatures[0], layout.getHighBits(0), 0, pairCount);
    if (layout.getHighBits(1) != 0) {
      clearDifferentFields(
          signatures[1], layout.getHighBits(1), Long.bitCount(layout.getHighBits(0)), pairCount);
    }
    if (layout.getHighBits(SignatureLayout.COUNTED_WORD) != 0) {
      countEqualFields(
          signatures[SignatureLayout.COUNTED_WORD],
          layout.getHighBits(SignatureLayout.COUNTED_WORD),
          RefutationFilter.getCountShift(layout),
          pairCount);
    }
  }

  private void clearDifferentFields(long[] words, long highBits, int shift, int pairCount) {
    for (int i = 0; i < pairCount; i++) {
      filterIndexes[i] ^=
          (int) Long.compress(markDifferentFields(words, pairs[i], highBits), highBits) << shift;
    }
  }

  private void countEqualFields(long[] words, long highBits, int shift, int pairCount) {
    for (int i = 0; i < pairCount; i++) {
      int count = Long.bitCount(highBits & ~markDifferentFields(words, pairs[i], highBits));
      filterIndexes[i] |= Math.min(count, RefutationFilter.MAX_COUNT) << shift;
    }
  }

  private static long markDifferentFields(long[] words, int pair, long highBits) {
    int mask = words.length - 1;
    return RowComparator.markNonzeroFields(
        words[pair & mask] ^ words[pair >>> Character.SIZE & mask], ~highBits);
  }

  /** Filters the pairs from {@code start} until the batch is full, and returns the next index. */
  private int collectSurvivors(int start, int pairCount) {
    long[] filter = plan.filter;
    for (int i = start; i < pairCount; i++) {
      int index = filterIndexes[i];
      if ((filter[index >>> 6 & (filter.length - 1)] >>> index & 1) != 0) {
        firstSurvivors[survivorCount] = rows[(char) pairs[i]];
        secondSurvivors[survivorCount] = rows[pairs[i] >>> Character.SIZE];
        if (++survivorCount == SURVIVOR_BATCH_SIZE) {
          return i + 1;
        }
      }
    }
    return pairCount;
  }

  private void checkSurvivors(long[] records) {
    long route = round.task.route().words()[0];
    round.comparator.computeAgreeSets(
        records, firstSurvivors, secondSurvivors, survivorCount, agreeSets);
    for (int i = 0; i < survivorCount; i++) {
      // Rows of two groups can share a slot, and nothing is known about their unsent columns.
      if ((route & ~agreeSets[i]) == 0) {
        round.checkAgreeSet(agreeSets[i]);
      }
    }
    survivorCount = 0;
  }
}
