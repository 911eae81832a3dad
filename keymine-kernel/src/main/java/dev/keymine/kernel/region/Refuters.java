package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import java.util.List;

/**
 * Agree sets, each with the right-hand sides that it refutes for every LHS within a growing
 * <em>tail</em> of columns. A set that lacks a tail column keeps only the right-hand sides that
 * need no search for an LHS with that column. Not thread-safe.
 */
final class Refuters {
  private static final int SAMPLE_SIZE = 16;

  /** The words of the agree sets, followed by those of what each refutes. */
  final SetBuffer sets;

  private final KernelSelector kernels;
  private final int wordCount;

  /** By bit, the right-hand sides that need no search for an LHS with it. */
  private List<ColumnSet> decidedRhs = List.of();

  Refuters(KernelSelector kernels, int wordCount) {
    this.kernels = kernels;
    this.wordCount = wordCount;
    sets = new SetBuffer(2 * wordCount);
  }

  List<ColumnSet> getDecidedRhs() {
    return decidedRhs;
  }

  /** Starts with an empty tail. */
  void loadSets(SetBuffer source, long[] rhs, List<ColumnSet> decided) {
    decidedRhs = decided;
    sets.size = 0;
    sets.reserveSets(source.size);
    sets.size = source.size;
    for (int w = 0; w < wordCount; w++) {
      System.arraycopy(source.words[w], 0, sets.words[w], 0, source.size);
      long[] words = source.words[w];
      long[] refuted = sets.words[wordCount + w];
      long rhsWord = rhs[w];
      for (int i = 0; i < source.size; i++) {
        refuted[i] = rhsWord & ~words[i];
      }
    }
  }

  /** Writes the members of {@code rhs} that are open for the tail with {@code column}, if any. */
  boolean findUnrefuted(int column, long[] rhs, long[] open) {
    long[] words = sets.words[column >>> 6];
    long[] decided = decidedRhs.get(column).words();
    long anyOpen = 0;
    for (int w = 0; w < wordCount; w++) {
      open[w] =
          kernels
              .getKernel()
              .removeRefuted(
                  words, sets.words[wordCount + w], 0, sets.size, column, rhs[w] & ~decided[w]);
      anyOpen |= open[w];
    }
    return anyOpen != 0;
  }

  void addToTail(int column) {
    long[] decided = decidedRhs.get(column).words();
    sets.size =
        wordCount > 1 && isRarelyLacking(column)
            ? removeLacking(column, decided)
            : kernels.getKernel().retainRefuters(sets.words, 0, sets.size, column, decided, 0);
  }

  /**
   * Adds {@code column} to the tail of only the left-hand sides that have {@code impliedColumn},
   * which it determines. A set that has just the latter loses it, except for the decided right-hand
   * sides of {@code column}, for which a copy keeps it.
   */
  void addToTailWith(int column, int impliedColumn) {
    long[] decided = decidedRhs.get(column).words();
    for (int i = 0, size = sets.size; i < size; i++) {
      if ((sets.words[impliedColumn >>> 6][i] >>> impliedColumn
              & ~sets.words[column >>> 6][i] >>> column
              & 1)
          != 0) {
        sets.addSet(sets, i);
        sets.words[impliedColumn >>> 6][i] &= ~(1L << impliedColumn);
        long anyKept = 0;
        for (int w = 0; w < wordCount; w++) {
          sets.words[wordCount + w][sets.size - 1] &= decided[w];
          anyKept |= sets.words[wordCount + w][sets.size - 1];
        }
        sets.size -= anyKept == 0 ? 1 : 0;
      }
    }
  }

  /** Returns whether at most an eighth of some evenly spaced sets lack {@code column}. */
  private boolean isRarelyLacking(int column) {
    long[] words = sets.words[column >>> 6];
    int step = sets.size / SAMPLE_SIZE + 1;
    long lackingCount = 0;
    for (int i = 0; i < sets.size; i += step) {
      lackingCount += ~words[i] >>> column & 1;
    }
    return 8 * lackingCount * step <= sets.size;
  }

  /**
   * Touches only the sets that lack {@code column}, which on a sparse table are few. The last set
   * takes the index of a removed one.
   */
  private int removeLacking(int column, long[] decided) {
    long[][] words = sets.words;
    long[] columnWords = words[column >>> 6];
    long columnMask = 1L << column;
    int count = sets.size;
    for (int i = count - 1; i >= 0; i--) {
      if ((columnWords[i] & columnMask) != 0) {
        continue;
      }
      long anyKept = 0;
      for (int w = 0; w < wordCount; w++) {
        if (decided[w] != 0) {
          anyKept |= words[wordCount + w][i] & decided[w];
        }
      }
      if (anyKept == 0) {
        count--;
        for (long[] array : words) {
          array[i] = array[count];
        }
      } else {
        for (int w = 0; w < wordCount; w++) {
          words[wordCount + w][i] &= decided[w];
        }
      }
    }
    return count;
  }
}
