package dev.keymine.engine.validation.join;

import dev.keymine.common.Hashes;
import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import java.util.Arrays;

/**
 * Self-joins groups of rows on one key at a time, on one thread at a time. The pairs of small
 * buckets go to the filter, and large buckets are returned. A bucket has all rows of a group that
 * agree on the key, and further rows if their 64-bit hashes collide.
 *
 * <p>The loops have no data-dependent branch that is often taken. The position of a row is its
 * index plus one, and position 0 stands for no row.
 */
final class HashJoiner {
  /** All pairs of a bucket are tested if it has at most this many rows. */
  static final int MAX_SMALL_BUCKET_SIZE = 16;

  /** The arrays by position and the hash table, rounded up to a power of two. */
  static final int BYTES_PER_ROW = 2 * (8 + 2 + 1 + 4 + 4 + 2 * 4);

  private static final int SLOTS_PER_ROW = 4;

  private final RowComparator comparator;
  private final PairFilter filter;

  /** By record word and index, a copy of the words with LHS columns. */
  private final long[][] loadedWords;

  // By index.
  private long[] hashes = {};

  // By position: the previous position with the same slot, and the number of all previous ones.
  private char[] chains = {};
  private byte[] depths = {};

  /** By slot, its last position. */
  private char[] table = {};

  /** Each has a position in the high half, and an earlier one of its slot in the low half. */
  private int[] pairs = {};

  private int[] members = {};

  HashJoiner(JoinPlan plan, PairFilter filter) {
    comparator = plan.view.comparator;
    this.filter = filter;
    loadedWords = new long[plan.lhsWordCount][0];
  }

  /** Copies the words of {@code groups}, which pays if they are joined on many keys. */
  void loadGroups(long[] records, Groups groups) {
    int rowCount = groups.getRowCount();
    for (int word = 0; word < loadedWords.length; word++) {
      if (loadedWords[word].length < rowCount) {
        loadedWords[word] = new long[Integer.highestOneBit(rowCount) * 2];
      }
      copyWords(records, groups.rows, rowCount, word, loadedWords[word]);
    }
  }

  /**
   * Joins the rows of each of {@code groups} on {@code key}, and returns the large buckets.
   *
   * @param loaded whether these are the groups of the last call to {@link #loadGroups}
   */
  Groups joinGroups(long[] records, Groups groups, boolean loaded, JoinKeys.Key key) {
    int rowCount = groups.getRowCount();
    int capacity = Integer.highestOneBit(rowCount) * 2;
    if (hashes.length < capacity) {
      hashes = new long[capacity];
      chains = new char[capacity];
      depths = new byte[capacity];
      table = new char[capacity * SLOTS_PER_ROW];
      pairs = new int[capacity];
      members = new int[capacity];
    }
    computeHashes(records, groups, loaded, key.masks());

    int slotShift = Long.numberOfLeadingZeros((long) capacity * SLOTS_PER_ROW) + 1;
    Arrays.fill(table, 0, capacity * SLOTS_PER_ROW, (char) 0);
    Arrays.fill(depths, 0, rowCount + 1, (byte) 0);
    int pairCount = chainRows(rowCount, slotShift);

    Groups buckets = new Groups();
    for (int i = findLongChain(0, pairCount); i < pairCount; i = findLongChain(i + 1, pairCount)) {
      int slot = (int) (hashes[(pairs[i] >>> Character.SIZE) - 1] >>> slotShift);
      extractBuckets(records, groups.rows, slot, key.columns(), buckets);
    }
    if (pairCount > 0) {
      addChainedPairs(groups.rows, pairCount);
    }
    return buckets;
  }

  private void computeHashes(long[] records, Groups groups, boolean loaded, long[] masks) {
    int rowCount = groups.getRowCount();
    for (int group = 0; group < groups.count; group++) {
      Arrays.fill(hashes, groups.getStart(group), groups.ends[group], Hashes.mixBits(group));
    }
    for (int word = 0; word < masks.length; word++) {
      if (masks[word] != 0 && loaded) {
        hashWords(loadedWords[word], rowCount, masks[word], hashes);
      } else if (masks[word] != 0) {
        hashRecords(records, groups.rows, rowCount, word, masks[word], hashes);
      }
    }
  }

  private static void copyWords(long[] records, int[] rows, int count, int word, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = records[rows[i] + word];
    }
  }

  private static void hashWords(long[] words, int count, long mask, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = Hashes.addWord(hashes[i], words[i] & mask);
    }
  }

  private static void hashRecords(
      long[] records, int[] rows, int count, int word, long mask, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = Hashes.addWord(hashes[i], records[rows[i] + word] & mask);
    }
  }

  /** Pairs each row with the previous one of its slot, and returns the number of pairs. */
  private int chainRows(int rowCount, int slotShift) {
    // Masking by the length lets the compiler drop the bounds checks.
    int slotMask = table.length - 1;
    int pairMask = pairs.length - 1;
    int pairCount = 0;
    for (int position = 1; position <= rowCount; position++) {
      int slot = (int) (hashes[position - 1] >>> slotShift) & slotMask;
      char previous = table[slot];
      table[slot] = (char) position;
      chains[position] = previous;
      pairs[pairCount & pairMask] = position << Character.SIZE | previous;
      pairCount += -previous >>> 31;
    }
    return pairCount;
  }

  /**
   * Computes the depths of the pairs from {@code start}, up to the first that makes its chain
   * longer than a small bucket. Returns its index, or {@code pairCount}.
   */
  private int findLongChain(int start, int pairCount) {
    int mask = depths.length - 1;
    for (int i = start; i < pairCount; i++) {
      int depth = Math.min(depths[pairs[i] & mask & 0xFFFF] + 1, Byte.MAX_VALUE);
      depths[pairs[i] >>> Character.SIZE & mask] = (byte) depth;
      if (depth == MAX_SMALL_BUCKET_SIZE) {
        return i;
      }
    }
    return pairCount;
  }

  /** Unlinks the chain of {@code slot}, and appends its rows to {@code buckets}, by hash. */
  private void extractBuckets(long[] records, int[] rows, int slot, long key, Groups buckets) {
    int count = 0;
    for (int position = table[slot]; position != 0; ) {
      members[count] = position - 1;
      boolean hasNull =
          comparator.areNullsDistinct()
              && (comparator.findNullColumns(records, rows[position - 1], 0) & key) != 0;
      count += hasNull ? 0 : 1;
      int previous = chains[position];
      chains[position] = 0;
      position = previous;
    }

    while (count > 1) {
      int start = buckets.getRowCount();
      buckets.ensureCapacity(start + count + 1);
      long hash = hashes[members[0]];
      int end = start;
      int restCount = 0;
      for (int i = 0; i < count; i++) {
        int index = members[i];
        int matchCount = hashes[index] == hash ? 1 : 0;
        buckets.rows[end] = rows[index];
        members[restCount] = index;
        end += matchCount;
        restCount += 1 - matchCount;
      }
      if (end - start > 1) {
        buckets.ends[buckets.count++] = end;
      }
      count = restCount;
    }
  }

  /** Passes all pairs of the remaining chains that have equal hashes to the filter. */
  private void addChainedPairs(int[] rows, int firstPairCount) {
    int mask = chains.length - 1;
    int pairCount = 0;
    for (int i = 0; i < firstPairCount; i++) {
      int pair = pairs[i];
      pairs[pairCount & mask] = pair;
      pairCount += -chains[pair >>> Character.SIZE & mask] >>> 31;
    }
    while (pairCount > 0) {
      pairCount = advancePairs(rows, pairCount);
    }
  }

  /** Adds each pair, and replaces its earlier row by that row's predecessor, if it has one. */
  private int advancePairs(int[] rows, int pairCount) {
    int mask = chains.length - 1;
    int keptCount = 0;
    for (int i = 0; i < pairCount; i++) {
      int pair = pairs[i];
      int first = (char) pair - 1;
      int second = (pair >>> Character.SIZE) - 1;
      long difference = hashes[first & mask] ^ hashes[second & mask];
      filter.addPair(rows[first], rows[second], 1 - (int) ((difference | -difference) >>> 63));

      char previous = chains[first + 1 & mask];
      pairs[keptCount & mask] = (pair & 0xFFFF0000) | previous;
      keptCount += -previous >>> 31;
    }
    return keptCount;
  }
}
