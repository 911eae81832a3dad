package dev.keymine.kernel.level;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.level.CandidateTree.Branches;
import dev.keymine.kernel.level.CandidateTree.Node;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Takes groups of rows down the candidate tree. A large group is split by the column of each child,
 * and all pairs of a small one are compared. For one thread.
 */
final class TreeSearch {
  /** After this much work, a task forks its remaining steps. */
  private static final int TASK_WORK = 1 << 20;

  /** A step with fewer rows times candidates does not pay for a fork. */
  private static final int MIN_FORKED_WORK = 1 << 12;

  /** Groups are split together up to this many rows, whose records then stay in the CPU cache. */
  private static final int BATCH_ROW_COUNT = 1024;

  /** The index of a group in its batch fills the bits of a key above the code. */
  private static final int MAX_BATCH_GROUP_COUNT = 1 << (Long.SIZE - CodeSource.MAX_CODE_BITS);

  private static final int MAX_PAIRED_GROUP_SIZE = 24;

  private static final int MAX_PIECE_COUNT = 1024;

  /** A group that exceeds the split capacity is cut into pieces of this fraction of it. */
  private static final int PIECES_PER_SPLIT = 8;

  private final CandidateRound round;
  private final KeyGrouper grouper;
  private final PairSearch pairs;

  TreeSearch(CandidateRound round) {
    this.round = round;
    grouper = new KeyGrouper(round.splitCapacity);
    pairs = new PairSearch(round.fields, round.tree, round.violations);
  }

  /** Runs {@code step} on the partition {@code records}, and returns its work. */
  long runStep(long[] records, Consumer<TreeSearch> step) {
    pairs.records = records;
    pairs.workCount = 0;
    step.accept(this);
    return pairs.workCount;
  }

  void searchPartition(int rowCount, int recordWordCount) {
    int[] rows = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      rows[i] = i * recordWordCount;
    }
    searchGroups(round.tree.root, RowGroups.createSingle(rows));
  }

  /** Finds the violations within {@code groups}, whose rows agree on the path of {@code node}. */
  private void searchGroups(Node node, RowGroups groups) {
    Branches branches = node.branches;
    if (branches == null) {
      branches = pairs.expandNode(node, groups);
    }
    // A pair costs about as much as two splits of a row.
    int maxPairedSize = Math.min(branches.children().length + 2, MAX_PAIRED_GROUP_SIZE);
    int[] bounds = groups.bounds();
    int largeCount = 0;
    for (int group = 1; group < bounds.length; group++) {
      if (bounds[group] - bounds[group - 1] <= maxPairedSize) {
        pairs.addPairs(node, branches, groups.rows(), bounds[group - 1], bounds[group]);
      } else {
        largeCount++;
      }
    }
    pairs.flushPairs(node, branches);
    if (largeCount > 0) {
      searchLargeGroups(node, branches, groups, maxPairedSize, largeCount);
    }
  }

  private void searchLargeGroups(
      Node node, Branches branches, RowGroups groups, int maxPairedSize, int largeCount) {
    int[] batch = new int[Math.min(largeCount, MAX_BATCH_GROUP_COUNT)];
    int maxRowCount = Math.min(BATCH_ROW_COUNT, round.splitCapacity);
    int groupCount = 0;
    int rowCount = 0;
    for (int group = 0; group < groups.getGroupCount(); group++) {
      int start = groups.bounds()[group];
      int end = groups.bounds()[group + 1];
      if (end - start > maxPairedSize && !finishGroup(node, branches, groups.rows(), start, end)) {
        if (groupCount == batch.length || rowCount + end - start > maxRowCount) {
          splitByChildren(branches, groups.selectGroups(batch, groupCount));
          groupCount = 0;
          rowCount = 0;
        }
        batch[groupCount++] = group;
        rowCount += end - start;
      }
    }
    splitByChildren(branches, groups.selectGroups(batch, groupCount));
  }

  /** Checks the own candidates on a large group, and returns whether it needs no split. */
  private boolean finishGroup(Node node, Branches branches, int[] rows, int start, int end) {
    if (!round.fields.hasDifference(pairs.records, rows, start, end, node.rhs)) {
      pairs.workCount += end - start;
      return true;
    }
    for (int candidate : branches.ownCandidates()) {
      long[] rhs = round.tree.getOpenRhs(candidate).words();
      if (round.fields.hasDifference(pairs.records, rows, start, end, rhs)) {
        pairs.listViolations(node, candidate, rows, start, end);
      }
    }
    return branches.children().length == 0;
  }

  private void splitByChildren(Branches branches, RowGroups groups) {
    for (int i = branches.children().length - 1; i >= 0 && groups.getGroupCount() > 0; i--) {
      scheduleSplit(branches.children()[i], branches.childColumns()[i], groups);
    }
  }

  private void scheduleSplit(Node child, int column, RowGroups groups) {
    if (new ColumnSet(child.rhs).isEmpty()) {
      return;
    }
    long rowCount = groups.getRowCount();
    if (pairs.workCount + rowCount > TASK_WORK
        && rowCount * child.candidates.length >= MIN_FORKED_WORK) {
      round.forkSearch(pairs.records, search -> search.splitGroups(child, column, groups));
    } else {
      splitGroups(child, column, groups);
    }
  }

  /** Splits a batch of groups, or a single one of any size, by the column of {@code child}. */
  private void splitGroups(Node child, int column, RowGroups groups) {
    int rowCount = groups.getRowCount();
    pairs.workCount += rowCount;
    if (rowCount > round.splitCapacity) {
      cutGroup(child, column, groups.rows());
      return;
    }
    int[] bounds = groups.bounds();
    for (int group = 0; group < groups.getGroupCount(); group++) {
      long prefix = (long) group << CodeSource.MAX_CODE_BITS;
      Arrays.fill(grouper.keys, bounds[group], bounds[group + 1], prefix);
    }
    round.fields.readCodes(pairs.records, groups.rows(), 0, rowCount, column, grouper.keys);
    int[] rows = groups.rows();
    if (round.fields.distinctNullColumns.contains(column)) {
      rows = rows.clone();
      rowCount = removeNullKeys(rows, grouper.keys);
    }
    RowGroups parts = grouper.groupRows(rows, rowCount);
    if (parts.getGroupCount() > 0) {
      searchGroups(child, parts);
    }
  }

  /** Returns the number of remaining rows. */
  private static int removeNullKeys(int[] rows, long[] keys) {
    long codeMask = RecordLayout.createMask(CodeSource.MAX_CODE_BITS);
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      rows[count] = rows[i];
      keys[count] = keys[i];
      count += (keys[i] & codeMask) == CodeSource.NULL_CODE ? 0 : 1;
    }
    return count;
  }

  /**
   * Cuts a group into pieces by a hash of {@code column}. The code of one row gets the first piece
   * to itself, so that a frequent code ends the recursion.
   */
  private void cutGroup(Node child, int column, int[] rows) {
    long[] codes = grouper.keys;
    Arrays.fill(codes, 0);
    round.fields.readCodes(pairs.records, rows, rows.length / 2, 1, column, codes);
    long pivot = codes[0];
    long hashedCount =
        Math.min(MAX_PIECE_COUNT, (long) PIECES_PER_SPLIT * rows.length / codes.length);
    char[] pieceIndexes = new char[rows.length];
    int[] sizes = new int[(int) hashedCount + 1];
    for (int start = 0; start < rows.length; start += codes.length) {
      int count = Math.min(codes.length, rows.length - start);
      round.fields.readCodes(pairs.records, rows, start, count, column, codes);
      assignPieces(codes, count, pivot, pieceIndexes, start, sizes);
    }
    int[][] pieces = scatterRows(rows, pieceIndexes, sizes);
    for (int i = 1; i < pieces.length; i++) {
      if (pieces[i].length > 1) {
        scheduleSplit(child, column, RowGroups.createSingle(pieces[i]));
      }
    }
    if (pieces[0].length > 1
        && !(round.fields.distinctNullColumns.contains(column) && pivot == CodeSource.NULL_CODE)) {
      searchGroups(child, RowGroups.createSingle(pieces[0]));
    }
  }

  private static void assignPieces(
      long[] codes, int count, long pivot, char[] pieceIndexes, int start, int[] sizes) {
    for (int i = 0; i < count; i++) {
      long difference = codes[i] ^ pivot;
      // A difference of 0 has the hash 0.
      long hashed = ((Hashes.mixBits(difference) >>> 32) * (sizes.length - 1)) >>> 32;
      int piece = (int) (hashed + (-difference >>> 63));
      pieceIndexes[start + i] = (char) piece;
      sizes[piece]++;
    }
  }

  private static int[][] scatterRows(int[] rows, char[] pieceIndexes, int[] sizes) {
    int[][] pieces = new int[sizes.length][];
    Arrays.setAll(pieces, piece -> new int[sizes[piece]]);
    for (int i = rows.length - 1; i >= 0; i--) {
      pieces[pieceIndexes[i]][--sizes[pieceIndexes[i]]] = rows[i];
    }
    return pieces;
  }
}
