package dev.keymine.lattice.enumeration;

/**
 * Enumerates the minimal extensions of an LHS that few agree sets contain. A selection of those
 * sets is one {@code int}, and lookup tables give the right-hand sides that it refutes, so a node
 * has no loop over sets. Reusable.
 *
 * <p>As in MMCS, each added column keeps its <em>critical</em> sets, which lack only that column.
 * The columns have a fixed order, so the items are ascending. journal/enumeration-of-hard-covers.md
 * has the measurements.
 */
final class BitmapEnumerator {
  static final int MAX_SET_COUNT = 2 * Byte.SIZE;

  /** A larger subtree is abandoned, because it can neither be forked nor stopped. */
  private static final int MAX_EVALUATION_COUNT = 1 << 16;

  private static final int EVALUATION_WORK = 8;

  /** The further work of an evaluation for each added column, whose critical sets it tests. */
  private static final int DEPTH_WORK = 4;

  private static final int TABLE_SIZE = 1 << Byte.SIZE;

  private final SortedItems items;
  private final int maxSize;
  private final long[] lhs;

  /** For each byte of a selection and each of its values, what those sets refute. */
  private final long[] refutedRhs = new long[2 * TABLE_SIZE];

  /** For each depth, the critical sets of each added column. No set is critical for two. */
  private final int[] criticalSets = new int[(MAX_SET_COUNT + 1) * MAX_SET_COUNT];

  /**
   * A stack with the candidates of each depth, in pairs. The first word has the column above the
   * sets that contain it, and the second the right-hand sides that it may help to determine.
   */
  private long[] candidates = {};

  /** The depth whose items have {@link #maxSize} columns. */
  private int maxDepth;

  private int evaluationCount;
  private long work;
  private boolean sizeLimited;

  /** Appends to {@code items} the left-hand sides of up to {@code maxSize} columns. */
  BitmapEnumerator(SortedItems items, int wordCount, int maxSize) {
    this.items = items;
    this.maxSize = maxSize;
    lhs = new long[wordCount];
  }

  /** Returns whether items of over {@code maxSize} columns may have been left out. */
  boolean isSizeLimited() {
    return sizeLimited;
  }

  /** Returns the work of the last enumeration, in visits of a set. */
  long getWork() {
    return work;
  }

  /**
   * Appends the extensions of {@code cover}, which has at most {@link #MAX_SET_COUNT} sets and has
   * not been evaluated. Returns false, and appends nothing, if the subtree is too large.
   */
  boolean tryEnumerate(ProjectedCover cover) {
    int setCount = cover.getSetCount();
    for (int set = 0; set < setCount; set++) {
      int start = set / Byte.SIZE * TABLE_SIZE;
      int subsetCount = 1 << (set % Byte.SIZE);
      long refuted = cover.getRefutedRhs(set);
      for (int i = start; i < start + subsetCount; i++) {
        refutedRhs[i + subsetCount] = refutedRhs[i] | refuted;
      }
    }
    int end = 2 * cover.columnCount;
    // Each depth deselects a set, and pushes at most as many candidates as the root has.
    if (candidates.length < end * (MAX_SET_COUNT + 2)) {
      candidates = new long[end * (MAX_SET_COUNT + 2)];
    }
    for (int i = 0; i < cover.columnCount; i++) {
      candidates[2 * i] = (long) cover.columns[i] << Integer.SIZE | cover.findContainingSets(i);
      candidates[2 * i + 1] = cover.getOpenRhs(i);
    }
    System.arraycopy(cover.lhs, 0, lhs, 0, lhs.length);
    maxDepth = maxSize - cover.lhsSize - 1;
    evaluationCount = 0;
    work = 0;
    int itemCount = items.size();
    visitNode(0, (1 << setCount) - 1, -1, 0, end);
    if (evaluationCount > MAX_EVALUATION_COUNT) {
      items.truncate(itemCount);
      return false;
    }
    return true;
  }

  /**
   * Appends the extensions of {@link #lhs} by the candidates from {@code start} to {@code end},
   * which is the top of the stack.
   *
   * @param sets those that contain {@link #lhs}
   */
  private void visitNode(int depth, int sets, long rhs, int start, int end) {
    int count = (end - start) / 2 + 1;
    evaluationCount += count;
    work += (long) count * (EVALUATION_WORK + DEPTH_WORK * depth);
    if (evaluationCount > MAX_EVALUATION_COUNT) {
      return;
    }
    long[] stack = candidates;
    int criticalStart = depth * MAX_SET_COUNT;
    int top = end;
    // What these sets refute, no subset of the candidates so far determines.
    int containingAll = sets;
    long lowerOpenRhs = 0;
    for (int i = start; i < end; i += 2) {
      long candidate = stack[i];
      int containing = (int) candidate;
      int column = (int) (candidate >>> Integer.SIZE);
      long minimal = stack[i + 1] & rhs & findRefuted(sets & ~containing);
      if (minimal == 0) {
        continue;
      }
      for (int j = criticalStart; j < criticalStart + depth; j++) {
        minimal &= findRefuted(criticalSets[j] & containing);
      }
      long open = minimal & findRefuted(sets & containing);
      items.addItem(lhs, column, minimal & ~open);
      // All bits if the column helps no further RHS, so that it is not passed on.
      int closed = (int) (((open | -open) >>> 63) - 1);
      containingAll &= containing | closed;
      long subtreeRhs = open & lowerOpenRhs & ~findRefuted(containingAll);
      if (subtreeRhs != 0) {
        visitChild(depth, sets, candidate, subtreeRhs, end, top);
      }
      stack[top] = candidate;
      stack[top + 1] = open;
      top += 2 & ~closed;
      lowerOpenRhs |= open;
    }
  }

  private void visitChild(int depth, int sets, long candidate, long rhs, int start, int end) {
    if (depth >= maxDepth) {
      sizeLimited = true;
      return;
    }
    int containing = (int) candidate;
    int column = (int) (candidate >>> Integer.SIZE);
    int criticalStart = depth * MAX_SET_COUNT;
    for (int j = criticalStart; j < criticalStart + depth; j++) {
      criticalSets[j + MAX_SET_COUNT] = criticalSets[j] & containing;
    }
    criticalSets[criticalStart + MAX_SET_COUNT + depth] = sets & ~containing;
    lhs[column >>> 6] ^= 1L << column;
    visitNode(depth + 1, sets & containing, rhs, start, end);
    lhs[column >>> 6] ^= 1L << column;
  }

  private long findRefuted(int sets) {
    return refutedRhs[sets & 0xFF] | refutedRhs[TABLE_SIZE + (sets >>> Byte.SIZE)];
  }
}
