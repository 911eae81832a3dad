package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import java.util.List;

/**
 * Agree sets, each with the right-hand sides that it refutes for every LHS within a growing
 * <em>tail</em> of columns. A set that lacks a tail column keeps only the right-hand sides that
 * need no search for an LHS with that column. Not thread-safe.
 */
final class Refuters {
  /** The words of the agree sets, followed by those of what each refutes. */
  final SetBuffer sets;

  private final KernelSelector kernels;
  private final List<ColumnSet> decidedRhs;
  private final int wordCount;

  Refuters(KernelSelector kernels, List<ColumnSet> decidedRhs) {
    this.kernels = kernels;
    this.decidedRhs = decidedRhs;
    wordCount = decidedRhs.getFirst().words().length;
    sets = new SetBuffer(2 * wordCount);
  }

  /** Starts with an empty tail. */
  void loadSets(SetBuffer source, long[] rhs) {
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
    sets.size = kernels.getKernel().retainRefuters(sets.words, 0, sets.size, column, decided, 0);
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
}
