package dev.keymine.engine.validation.join;

import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/**
 * Up to 63 columns of a round, numbered from 1 so that a set of them is one word. The joins see
 * only these. They assume that a pair agrees on the other LHS columns and differs on the other
 * right-hand sides, for which bit 0 stands. Immutable.
 */
final class ColumnView {
  static final int MAX_COLUMN_COUNT = Long.SIZE - 1;

  /** Compares records on the columns of the view. */
  final RowComparator comparator;

  final long route;

  /** The columns outside the route that some LHS has. */
  final long lhsColumns;

  /** Whether the view has every sent column. */
  final boolean complete;

  private final ValidateRows.Task task;
  private final ColumnSet columns;

  // By column of the view.
  private final int[] bits;
  private final long[] closures;
  private final int[] weights;

  /** The route of {@code task} must have at most {@link #MAX_COLUMN_COUNT} columns. */
  ColumnView(ValidateRows.Task task) {
    this.task = task;
    long[] namedWords = new long[task.candidates().wordCount()];
    Arrays.setAll(
        namedWords, w -> Arrays.stream(task.candidates().lhs()[w]).reduce(0, (a, b) -> a | b));
    ColumnSet named = new ColumnSet(namedWords).intersect(task.sentColumns());
    columns = addHighest(addHighest(task.route(), named), task.sentColumns());
    complete = columns.equals(task.sentColumns());
    bits = columns.with(ItemBlock.KEY_BIT).toArray();

    comparator = new RowComparator(task, columns);
    route = project(task.route());
    lhsColumns = project(named) & ~route;

    closures = new long[bits.length];
    weights = new int[bits.length];
    for (int column = 1; column < bits.length; column++) {
      ColumnSet closure = task.weights().closures().get(bits[column]);
      closures[column] = project(closure);
      weights[column] = task.weights().sumWeights(closure.minus(task.equalColumns()));
    }
  }

  static int[] listColumns(long set) {
    return new ColumnSet(new long[] {set}).toArray();
  }

  /** Returns the bit that {@code column} of the view has in the search. */
  int getSearchBit(int column) {
    return bits[column];
  }

  /** Returns the weight of {@code column} and of the columns that it determines. */
  int getClosureWeight(int column) {
    return weights[column];
  }

  int getOwnWeight(int column) {
    return task.weights().weights()[bits[column]];
  }

  /** Returns {@code set} and the columns that one of its members determines. */
  long computeClosure(long set) {
    long closure = set;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      closure |= closures[Long.numberOfTrailingZeros(rest)];
    }
    return closure;
  }

  long project(ColumnSet set) {
    long[][] words = new long[set.words().length][];
    Arrays.setAll(words, w -> new long[] {set.words()[w]});
    return projectAll(words)[0];
  }

  /** Returns, by candidate, its LHS without the route. */
  long[] projectLhs() {
    long[] lhs = projectAll(task.candidates().lhs());
    Arrays.setAll(lhs, i -> lhs[i] & ~route);
    return lhs;
  }

  /** Returns, by candidate, its right-hand sides. */
  long[] projectRhs() {
    long[][] words = task.candidates().rhs();
    long[] rhs = projectAll(words);
    ColumnSet known = columns.union(task.equalColumns());
    for (int w = 0; w < words.length; w++) {
      for (int i = 0; i < rhs.length; i++) {
        rhs[i] |= (words[w][i] & ~known.words()[w]) == 0 ? 0 : 1;
      }
    }
    return rhs;
  }

  private long[] projectAll(long[][] sets) {
    long[] projected = new long[sets[0].length];
    for (int w = 0, shift = 1; w < sets.length; w++) {
      long mask = columns.words()[w];
      for (int i = 0; i < projected.length; i++) {
        projected[i] |= Long.compress(sets[w][i], mask) << shift;
      }
      shift += Long.bitCount(mask);
    }
    return projected;
  }

  /** Adds the most selective members of {@code additions} while {@code set} has room. */
  private static ColumnSet addHighest(ColumnSet set, ColumnSet additions) {
    int[] bits = additions.minus(set).toArray();
    int start = Math.max(0, bits.length - (MAX_COLUMN_COUNT - set.size()));
    return set.with(Arrays.copyOfRange(bits, start, bits.length));
  }
}
