package dev.keymine.kernel.region;

import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * One thread's batch of pairs of rows. It compares them while their records are in the cache, and
 * sends them down the table of a {@link PlanTree}, which drops nearly all. The others wait at their
 * last node for a {@link PairChecker}.
 */
final class PairFilter {
  static final int BATCH_SIZE = 512;

  /** The most pairs of one call of {@link #addPairs}. */
  static final int MAX_ADDED_COUNT = 512;

  private final RoundState round;
  private final StoppedPairs stoppedPairs;
  private final int wordCount;

  /** Agree sets, each followed by its rows. */
  private final SetBuffer pairs;

  /** For each pair on its way, the link to its node and then its index. */
  private final long[] cursors;

  /** The cursors of the pairs that no link leads on from. */
  private final long[] stoppedCursors;

  private int cursorCount;
  private int stoppedCount;
  private PlanTree tree;
  private int partition;
  private RecordArray records;

  /** The pairs from {@link #runStart} on are for this node, and have not been compared yet. */
  private @Nullable PlanNode runNode;

  private int runStart;

  long pairCount;

  PairFilter(RoundState round, PairChecker checker) {
    this.round = round;
    stoppedPairs = new StoppedPairs(round, checker);
    wordCount = round.comparator.setWordCount;
    tree = round.getTree();
    records = new RecordArray(new long[0], round.comparator, null);
    cursors = new long[BATCH_SIZE + MAX_ADDED_COUNT + SearchKernel.BLOCK_WORD_COUNT];
    stoppedCursors = new long[cursors.length];
    pairs = new SetBuffer(wordCount + 1);
    pairs.reserveSets(cursors.length);
  }

  /** Sets the records of the next pairs, which are those of a partition or a copy of them. */
  void startRecords(int partitionIndex, RecordArray nextRecords) {
    finishBatch();
    partition = partitionIndex;
    records = nextRecords;
  }

  /**
   * Adds {@code count} pairs for {@code node}, which the caller writes to {@link #getRows} from the
   * returned index. Those that are not in its region are dropped.
   */
  int addPairs(PlanNode node, int count) {
    if (!node.equals(runNode) || pairs.size >= BATCH_SIZE) {
      startRun(node);
    }
    int start = pairs.size;
    pairs.size += count;
    return start;
  }

  /**
   * Adds the pairs of each of the first {@code partnerCount} of the {@code rows} from {@code start}
   * to {@code end} with all later ones. The array has a block of padding.
   */
  void addGroup(PlanNode node, int[] rows, int start, int end, int partnerCount) {
    SearchKernel kernel = round.kernels.getKernel();
    int partnerEnd = start + partnerCount;
    long count = partnerCount * (2L * (end - start) - partnerCount - 1) / 2;
    if (count <= MAX_ADDED_COUNT) {
      kernel.listPairs(rows, start, partnerEnd, start, end, getRows(), addPairs(node, (int) count));
      return;
    }
    // In blocks of rows, so that each record is read from memory once.
    for (int block = start; block < end; block += MAX_ADDED_COUNT) {
      int blockEnd = Math.min(block + MAX_ADDED_COUNT, end);
      for (int partner = start; partner < Math.min(partnerEnd, blockEnd - 1); partner++) {
        int offset = addPairs(node, blockEnd - Math.max(block, partner + 1));
        kernel.listPairs(rows, partner, partner + 1, block, blockEnd, getRows(), offset);
      }
    }
  }

  long[] getRows() {
    return pairs.words[wordCount];
  }

  /** Hands all pairs that are not dropped to their nodes. */
  void flushPairs() {
    finishBatch();
    stoppedPairs.flushPairs();
  }

  /** Filters the pairs of the batch, after which their records may be overwritten. */
  void finishBatch() {
    finishRun();
    long[] table = tree.getTable();
    for (int count = removeStopped(cursorCount); count > 0; ) {
      count =
          removeStopped(
              wordCount == 1
                  ? followLinks(table, pairs.words[0], cursors, count)
                  : followWideLinks(table, count));
      VarHandle.acquireFence();
    }
    if (stoppedCount > 0) {
      stoppedPairs.addPairs(tree, partition, records, pairs, stoppedCursors, stoppedCount);
      stoppedCount = 0;
    }
    pairs.size = 0;
    cursorCount = 0;
    runStart = 0;
  }

  private void startRun(PlanNode node) {
    finishRun();
    if (pairs.size >= BATCH_SIZE / 2 || !node.tree.equals(tree)) {
      finishBatch();
      tree = node.tree;
    }
    runNode = node;
  }

  /** Compares the pairs of the run, and drops most of those that have no child to go to. */
  private void finishRun() {
    PlanNode node = runNode;
    if (node == null) {
      return;
    }
    pairCount += pairs.size - runStart;
    RowComparator comparator = records.comparator;
    comparator.compareLeadingColumns(records.words, pairs, runStart);
    if (comparator.trailingColumns != 0) {
      retainPairs(node.filter.ignoreAgreement(comparator.trailingColumns));
      comparator.compareTrailingColumns(records.words, pairs, runStart);
    }
    retainPairs(node.filter);
    if (wordCount == 1) {
      cursorCount = followFirstLinks(tree.getTable(), node.offset, pairs.words[0]);
      VarHandle.acquireFence();
    } else {
      for (int i = runStart; i < pairs.size; i++) {
        cursors[cursorCount++] = (long) node.offset << 32 | i;
      }
    }
    runStart = pairs.size;
    runNode = null;
  }

  private void retainPairs(SetFilter filter) {
    pairs.size =
        round
            .kernels
            .getKernel()
            .copyMatching(pairs.words, runStart, pairs.size, filter, pairs.words, runStart);
  }

  /** As {@link #followLinks}, for the pairs of the run. */
  private int followFirstLinks(long[] table, int offset, long[] sets) {
    long[] target = cursors;
    int count = cursorCount;
    long columns = table[offset];
    for (int i = runStart, end = pairs.size; i < end; i++) {
      int entry = findEntry(offset, columns, sets[i]);
      target[count] = table[entry] << 32 | i;
      count += countMatch(table, entry, sets[i]);
    }
    return count;
  }

  /** Moves each pair one node down, and returns how many remain. */
  private static int followLinks(long[] table, long[] sets, long[] cursors, int size) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      long cursor = cursors[i];
      long set = sets[(int) cursor];
      int offset = (int) (cursor >>> 32);
      int entry = findEntry(offset, table[offset], set);
      cursors[count] = table[entry] << 32 | (cursor & 0xFFFFFFFFL);
      count += countMatch(table, entry, set);
    }
    return count;
  }

  /** Returns the link of the first of a node's branch {@code columns} that {@code set} has. */
  private static int findEntry(int offset, long columns, long set) {
    long agreeing = (set | SetBuffer.KEY_SET) & columns;
    return offset + 3 * Long.bitCount(columns >>> ~Long.numberOfLeadingZeros(agreeing));
  }

  /** Returns 1 if {@code set} is to follow the link at {@code entry}, and otherwise 0. */
  private static int countMatch(long[] table, int entry, long set) {
    int differingCount = Long.bitCount(table[entry - 2] & ~set);
    return -(differingCount * Long.bitCount(table[entry - 1] & (set | SetBuffer.KEY_SET))) >>> 31;
  }

  private int followWideLinks(long[] table, int size) {
    long[][] sets = pairs.words;
    int count = 0;
    for (int i = 0; i < size; i++) {
      int index = (int) cursors[i];
      int offset = (int) (cursors[i] >>> 32);
      int rank = 0;
      long agreeing = 0;
      for (int w = wordCount - 1; agreeing == 0; w--) {
        agreeing = (sets[w][index] | (w == 0 ? SetBuffer.KEY_SET : 0)) & table[offset + w];
        rank += Long.bitCount(table[offset + w] >>> ~Long.numberOfLeadingZeros(agreeing | 1));
      }
      int entry = PlanTree.findEntry(offset, rank - 1, wordCount);
      long differing = 0;
      long union = SetBuffer.KEY_SET;
      for (int w = 0; w < wordCount; w++) {
        differing |= table[entry + w] & ~sets[w][index];
        union |= sets[w][index];
      }
      cursors[count] = table[entry + wordCount + 1] << 32 | index;
      count += -(Long.bitCount(differing) * Long.bitCount(table[entry + wordCount] & union)) >>> 31;
    }
    return count;
  }

  /** Moves the cursors with a negative link to {@link #stoppedCursors}, and counts the others. */
  private int removeStopped(int size) {
    long[] moving = cursors;
    long[] stopped = stoppedCursors;
    int count = 0;
    int end = stoppedCount;
    for (int i = 0; i < size; i++) {
      long cursor = moving[i];
      moving[count] = cursor;
      stopped[end] = cursor;
      count += (int) (~cursor >>> 63);
      end += (int) (cursor >>> 63);
    }
    stoppedCount = end;
    return count;
  }
}
