package dev.keymine.engine.search.state;

import dev.keymine.engine.encoding.Encoding;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns that the lattice is built on. Bit 0 is the row identity, and the others are classes
 * of equivalent columns, from the least to the most selective. The pivot of an LHS is its highest
 * bit.
 *
 * @param classes by bit, table indexes
 * @param selectivityBits by bit, an estimate of -log2 of the chance that two rows agree
 * @param closures by bit, the column itself and the lower columns that it is verified to determine
 * @param uniqueColumns the bits on which no two rows agree
 * @param constantColumns table indexes of the columns that were removed as constant
 */
public record SearchSpace(
    List<int[]> classes,
    double[] selectivityBits,
    List<ColumnSet> closures,
    ColumnSet uniqueColumns,
    int[] constantColumns) {
  public int getBitCount() {
    return classes.size();
  }

  public ColumnSet getEmptySet() {
    return ColumnSet.empty(classes.size());
  }

  /** Returns all bits, the key bit included. */
  public ColumnSet getUniverse() {
    return getEmptySet().with(IntStream.range(0, classes.size()).toArray());
  }

  /** Returns the table index of the first member of each class, from bit 1 on. */
  public int[] listFirstMembers() {
    int[] members = new int[classes.size() - 1];
    for (int i = 0; i < members.length; i++) {
      members[i] = classes.get(i + 1)[0];
    }
    return members;
  }

  /** Returns the classes of some table columns. A constant column has none. */
  public ColumnSet findClasses(int... columnIndexes) {
    return getEmptySet()
        .with(
            IntStream.range(1, classes.size())
                .filter(bit ->
                    Arrays.stream(columnIndexes)
                        .anyMatch(column ->
                            Arrays.stream(classes.get(bit)).anyMatch(member -> member == column)))
                .toArray());
  }

  /** Returns the columns on which some two rows agree. */
  public ColumnSet getRepeatingColumns() {
    return getUniverse().without(ItemBlock.KEY_BIT).minus(uniqueColumns);
  }

  /** Returns {@code columns} and the lower columns that one of them determines by itself. */
  public ColumnSet computeClosure(ColumnSet columns) {
    ColumnSet closure = columns;
    for (int bit : columns.toArray()) {
      closure = closure.union(closures.get(bit));
    }
    return closure;
  }

  /** Returns the table index of the narrowest member of each class of {@code columns}. */
  public int[] getRepresentatives(ColumnSet columns, Encoding encoding) {
    int[] representatives = columns.toArray();
    for (int i = 0; i < representatives.length; i++) {
      int[] members = classes.get(representatives[i]);
      representatives[i] = members[0];
      for (int member : members) {
        if (encoding.columns().get(member).codeBits()
            < encoding.columns().get(representatives[i]).codeBits()) {
          representatives[i] = member;
        }
      }
    }
    return representatives;
  }
}
