package dev.keymine.lattice;

import dev.keymine.common.Compute;
import org.jspecify.annotations.Nullable;

/**
 * The known agree sets. A set refutes {@code X -> A} if it contains X and not A. Not thread-safe.
 */
public final class NegativeCover {
  private static final int MIN_COMPACTION_SIZE = 64;

  private final ColumnSet rhs;
  private SetList sets;
  private int compactedSize;
  private long version;
  private @Nullable SetMatrix matrix;

  /** Creates an empty cover that keeps what refutes the right-hand sides {@code rhs}. */
  public NegativeCover(ColumnSet rhs) {
    this(rhs, new long[rhs.words().length][0]);
  }

  /** Creates a cover that takes over the word-major {@code compactedSets} of another. */
  public NegativeCover(ColumnSet rhs, long[][] compactedSets) {
    this.rhs = rhs;
    sets = new SetList(compactedSets);
    compactedSize = sets.size();
  }

  /**
   * Adds word-major {@code agreeSets}. Redundant sets are removed each time the cover has doubled.
   */
  public void addAll(long[][] agreeSets, Compute compute) {
    if (agreeSets[0].length == 0) {
      return;
    }
    version++;
    matrix = null;
    sets.addAll(agreeSets, agreeSets[0].length);
    if (sets.size() >= Math.max(MIN_COMPACTION_SIZE, 2 * compactedSize)) {
      compactSets(compute);
    }
  }

  /**
   * Removes the sets that refute nothing that the others do not, and sorts the rest as unsigned
   * numbers.
   */
  public void compactSets(Compute compute) {
    if (sets.size() > compactedSize) {
      matrix = null;
      sets = new SetList(MaximalSetFilter.retainMaximal(sets, rhs, compute));
      compactedSize = sets.size();
    }
  }

  /** Returns the right-hand sides that no known pair of rows refutes for {@code lhs}. */
  public ColumnSet findUnrefuted(ColumnSet lhs) {
    long[] unrefuted = rhs.words().clone();
    for (int i = 0; i < sets.size(); i++) {
      if (SetList.countMissing(sets.getWords(), i, lhs.words()) == 0
          && !SetList.retainMembers(sets.getWords(), i, unrefuted)) {
        break;
      }
    }
    return new ColumnSet(unrefuted).minus(lhs);
  }

  public ColumnSet getRhs() {
    return rhs;
  }

  public SetList getSets() {
    return sets;
  }

  public synchronized SetMatrix getMatrix(Compute compute) {
    if (matrix == null) {
      matrix = new SetMatrix(SetSorter.sortByHighBits(sets, compute), compute);
    }
    return matrix;
  }

  /** Returns a number that changes whenever sets are added. */
  public long getVersion() {
    return version;
  }
}
