package dev.keymine.engine.search.region.worker;

import java.util.Arrays;

/** The inner loops of the search, on sets of one word. {@link VectorKernels} overrides them. */
class Kernels {
  /**
   * Accepts a set that has, of the {@code fixed} columns, exactly the {@code path}, and lacks a
   * member of {@code rhs}.
   */
  record Filter(long path, long fixed, long rhs) {
    /** Returns 1 if {@code set} is accepted and otherwise 0, without a branch. */
    int countMatch(long set) {
      long mismatched = (set & fixed) ^ path;
      long differing = rhs & ~set;

      return (int) ((~(mismatched | -mismatched) & (differing | -differing)) >>> 63);
    }
  }

  /** Writes the columns on which the codes of each pair of {@code rows} are equal. */
  void comparePairs(
      long[] records, long[] rows, int start, int end, FieldMasks masks, long[] sets) {
    Arrays.fill(sets, start, end, masks.comparedColumns);
    for (int word = masks.startWord; word < masks.endWord; word++) {
      long lowBits = masks.lowBits[word - masks.startWord];
      long highBits = masks.highBits[word - masks.startWord];
      long columns = masks.columns[word - masks.startWord];
      for (int i = start; i < end; i++) {
        long difference = records[(int) (rows[i] >>> 32) + word] ^ records[(int) rows[i] + word];
        sets[i] &= ~FieldMasks.findNonZero(difference, lowBits, highBits, columns);
      }
    }
  }

  /**
   * Writes the pairs of a row from {@code start} to {@code end} and a later one that pass {@code
   * screen}, each as two indexes in {@code group}, and returns their number. The range is a
   * multiple of eight long, and {@code pairs} has room for its product with the group's size.
   */
  int screenPairs(PairScreen screen, Signatures group, int start, int end, long[] pairs) {
    int count = 0;
    for (int i = start; i < end; i++) {
      count = screen.addPassing(group.words, i, group.size, pairs, count);
    }
    return count;
  }

  /**
   * Copies the accepted sets of {@code source[0]} to {@code target[0]} from {@code targetStart} on,
   * with the elements of the last array of each, and returns their end. The target has room for
   * all.
   */
  int copyMatching(
      long[][] source, int start, int end, Filter filter, long[][] target, int targetStart) {
    long[] sets = source[0];
    long[] rows = source[source.length - 1];
    long[] targetSets = target[0];
    long[] targetRows = target[source.length - 1];
    int count = targetStart;
    for (int i = start; i < end; i++) {
      long set = sets[i];
      targetRows[count] = rows[i];
      targetSets[count] = set;
      count += filter.countMatch(set);
    }
    return count;
  }

  /** Returns the first set that contains {@code lhs} and not all of {@code rhs}, or {@code end}. */
  int findRefuter(long[] sets, int start, int end, long lhs, long rhs) {
    int i = start;
    while (i < end && ((lhs & ~sets[i]) != 0 || (rhs & ~sets[i]) == 0)) {
      i++;
    }
    return i;
  }

  /**
   * Returns {@code rhs} without what is {@code refuted} by the sets that contain {@code column}.
   */
  long removeRefuted(long[] sets, long[] refuted, int start, int end, int column, long rhs) {
    long remaining = rhs;
    for (int i = start; i < end && remaining != 0; i++) {
      remaining &= ~(refuted[i] & (sets[i] << ~column >> 63));
    }
    return remaining;
  }

  /**
   * Restricts what is {@code refuted} by the sets that lack {@code column} to its {@code closure}.
   * Moves those that still refute something to {@code targetStart}, and returns their end.
   */
  int retainRefuters(
      long[] sets, long[] refuted, int start, int end, int column, long closure, int targetStart) {
    int count = targetStart;
    for (int i = start; i < end; i++) {
      long set = sets[i];
      long kept = refuted[i] & (closure | set << ~column >> 63);
      sets[count] = set;
      refuted[count] = kept;
      count += (int) ((kept | -kept) >>> 63);
    }
    return count;
  }
}
