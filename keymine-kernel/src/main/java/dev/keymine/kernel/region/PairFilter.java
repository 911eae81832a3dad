package dev.keymine.kernel.region;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One thread's batch of pairs of rows. It compares them while their records are in the cache, and
 * sends them down the table of a {@link PlanTree}, which drops nearly all. The others wait at their
 * last node for a {@link PairChecker}.
 */
final class PairFilter {
  static final int BATCH_SIZE = 512;

  private final RoundState round;
  private final PairChecker checker;
  private final int wordCount;

  /** Agree sets, each followed by its rows. */
  private final SetBuffer pairs;

  /** By pair, the offset of its node in the table. */
  private final int[] offsets;

  /** The pairs that no link leads on from, and by pair the last link. */
  private final SetBuffer stoppedPairs;

  private final int[] stoppedLinks;
  private PlanTree tree;
  private int partition;

  long pairCount;

  /** A caller adds at most {@code maxCount} pairs at once. */
  PairFilter(RoundState round, PairChecker checker, int maxCount) {
    this.round = round;
    this.checker = checker;
    wordCount = round.comparator.setWordCount;
    tree = round.getTree();
    pairs = new SetBuffer(wordCount + 1);
    pairs.reserveSets(BATCH_SIZE + maxCount);
    offsets = new int[BATCH_SIZE + maxCount];
    stoppedPairs = new SetBuffer(wordCount + 1);
    stoppedLinks = new int[offsets.length];
  }

  /** Sets the partition of the next pairs. The batch must be empty. */
  void startPartition(int partitionIndex) {
    partition = partitionIndex;
  }

  /**
   * Adds {@code count} pairs for {@code node}, which the caller writes to {@link #getRows} from the
   * returned index. Those that are not in its region are dropped.
   */
  int addPairs(PlanNode node, int count) {
    if (pairs.size >= BATCH_SIZE || !node.tree.equals(tree)) {
      flushPairs();
      tree = node.tree;
    }
    int start = pairs.size;
    pairs.size += count;
    Arrays.fill(offsets, start, pairs.size, node.offset);
    return start;
  }

  long[] getRows() {
    return pairs.words[wordCount];
  }

  void flushPairs() {
    pairCount += pairs.size;
    round.comparator.comparePairs(round.partitions[partition], pairs);
    long[] table = tree.getTable();
    while (pairs.size > 0) {
      pairs.size = wordCount == 1 ? followLinks(table) : followWideLinks(table);
      VarHandle.acquireFence();
    }
    if (stoppedPairs.size > 0) {
      round.countPendingPairs(stoppedPairs.size);
    }
    long[] rows = stoppedPairs.words[wordCount];
    for (int i = 0; i < stoppedPairs.size; i++) {
      rows[i] = round.locatePair(partition, rows[i]);
      checker.addPair(tree.getNode(~stoppedLinks[i]), stoppedPairs, i);
    }

    if (stoppedPairs.size > 0) {
      stoppedPairs.size = 0;
      checker.limitPendingPairs();
    }
  }

  /** Moves each pair one node down, and returns how many remain. */
  private int followLinks(long[] table) {
    long[] sets = pairs.words[0];
    long[] rows = pairs.words[1];
    int[] nodeOffsets = offsets;
    int count = 0;
    for (int i = 0, size = pairs.size; i < size; i++) {
      long set = sets[i];
      int offset = nodeOffsets[i];
      long columns = table[offset];
      int rank = Long.bitCount(columns >>> ~Long.numberOfLeadingZeros((set | 1) & columns));
      int entry = offset + PlanTree.HEADER_SET_COUNT - 2 + 2 * rank;
      long mismatched = (set & table[offset + 1]) ^ table[offset + 2];
      long differing = table[entry] & ~set;
      int kept = (int) (((mismatched - 1) & ~mismatched & (differing | -differing)) >> 63);
      int link = (int) table[entry + 1];
      if ((link & kept) < 0) {
        stopPair(i, link);
      } else {
        sets[count] = set;
        rows[count] = rows[i];
        nodeOffsets[count] = link;
        count -= kept;
      }
    }
    return count;
  }

  private int followWideLinks(long[] table) {
    int count = 0;
    for (int i = 0; i < pairs.size; i++) {
      int offset = offsets[i];
      int rank = 0;
      long agreeing = 0;
      for (int w = wordCount - 1; agreeing == 0; w--) {
        agreeing = (pairs.words[w][i] | (w == 0 ? SetBuffer.KEY_SET : 0)) & table[offset + w];
        rank += Long.bitCount(table[offset + w] >>> ~Long.numberOfLeadingZeros(agreeing | 1));
      }
      int entry = PlanTree.findEntry(offset, rank - 1, wordCount);
      long mismatched = 0;
      long differing = 0;
      for (int w = 0; w < wordCount; w++) {
        long set = pairs.words[w][i];
        mismatched |= (set & table[offset + wordCount + w]) ^ table[offset + 2 * wordCount + w];
        differing |= table[entry + w] & ~set;
      }
      int link = (int) table[entry + wordCount];
      if (mismatched != 0 || differing == 0) {
        continue;
      }
      if (link < 0) {
        stopPair(i, link);
      } else {
        for (long[] words : pairs.words) {
          words[count] = words[i];
        }
        offsets[count++] = link;
      }
    }
    return count;
  }

  private void stopPair(int index, int link) {
    stoppedLinks[stoppedPairs.size] = link;
    stoppedPairs.addSet(pairs, index);
  }
}
