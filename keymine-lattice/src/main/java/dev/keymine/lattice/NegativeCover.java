package dev.keymine.lattice;

import dev.keymine.common.Compute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    this.rhs = rhs;
    this.sets = new SetList(rhs.words().length);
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

  /** Removes the sets that refute nothing that the others do not. */
  public void compactSets(Compute compute) {
    matrix = null;
    AgreeSetCollector distinct = new AgreeSetCollector(rhs.words().length);
    distinct.addAll(sets.getWords(), sets.size());
    long[][] maximal = MaximalSetFilter.retainMaximal(distinct.toArrays(), rhs, compute);
    compactedSize = maximal[0].length;
    sets = new SetList(maximal.length);
    sets.addAll(maximal, compactedSize);
  }

  /** Compacts the sets, and puts them in an order that does not depend on when they were added. */
  public void sortSets(Compute compute) {
    compactSets(compute);
    List<long[]> sorted = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      sorted.add(ColumnSet.read(sets.getWords(), i).words());
    }
    sorted.sort(Arrays::compare);
    sets = new SetList(rhs.words().length);
    sorted.forEach(sets::add);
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

  SetMatrix getMatrix() {
    if (matrix == null) {
      matrix = new SetMatrix(sets);
    }
    return matrix;
  }

  /** Returns a number that changes whenever sets are added. */
  public long getVersion() {
    return version;
  }
}
