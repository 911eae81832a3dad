package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Applies an {@link ItemFilter} to merged items without expanding them. The class of a column that
 * the filter names is narrowed to that column, so every expansion of a retained item passes.
 */
final class ItemSelector implements BlockSource {
  private final ItemFilter filter;
  private final BlockSource source;
  private final boolean acceptsKeys;
  private final boolean acceptsDependencies;
  private final int[] lhsColumns;
  private final int rhsColumn;

  /** Every column that the filter names, on any side. */
  private final int[] requiredColumns;

  private final int[] classIndexes;
  private final List<int[]> narrowedClasses;

  /** False if the filter names a column without a class, or two of one class. */
  private final boolean blocksCanMatch;

  private ItemSelector(ResultReader reader, ItemFilter filter) {
    ProfileResult header = reader.getHeader();
    this.filter = filter;
    source = reader.getBlocks();
    acceptsKeys = filter.kind() != ItemKind.FD;
    acceptsDependencies = filter.kind() != ItemKind.KEY && !header.keysOnly();
    lhsColumns = reader.findColumns(filter.lhsColumns());
    List<String> requiredNames = new ArrayList<>(filter.columns());
    requiredNames.addAll(filter.lhsColumns());
    if (filter.rhsColumn() == null) {
      rhsColumn = ResultItem.NO_RHS;
    } else {
      rhsColumn = reader.findColumns(List.of(filter.rhsColumn()))[0];
      requiredNames.add(filter.rhsColumn());
    }
    requiredColumns = reader.findColumns(requiredNames);
    classIndexes =
        new ItemSet(new int[0], new int[header.columns().size()][], header.columnClasses(), source)
            .indexClassesByColumn();
    narrowedClasses = new ArrayList<>(header.columnClasses());
    boolean canMatch = true;
    for (int column : requiredColumns) {
      int classIndex = classIndexes[column];
      if (classIndex != ItemBlock.KEY_BIT && contains(narrowedClasses.get(classIndex), column)) {
        narrowedClasses.set(classIndex, new int[] {column});
      } else {
        canMatch = false;
      }
    }
    blocksCanMatch = canMatch;
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code filter} names an unknown column. */
  static ItemSet selectItems(ResultReader reader, ItemFilter filter) {
    ProfileResult header = reader.getHeader();
    ItemSelector selector = new ItemSelector(reader, filter);
    int[][] equivalentColumns = new int[header.columns().size()][0];
    for (int[] columnClass : header.columnClasses()) {
      for (int column : columnClass) {
        equivalentColumns[column] = selector.selectRhsColumns(new int[] {column}, columnClass);
      }
    }
    return new ItemSet(
        selector.selectRhsColumns(new int[0], header.constantColumns()),
        equivalentColumns,
        selector.narrowedClasses,
        filter.acceptsAll() && !header.keysOnly() ? reader.getBlocks() : selector);
  }

  @Override
  public int getBlockCount() {
    return blocksCanMatch ? source.getBlockCount() : 0;
  }

  @Override
  public long getItemCount() {
    return source.getItemCount();
  }

  @Override
  public ItemBlock readBlock(int blockIndex) {
    ItemBlock block = source.readBlock(blockIndex);
    return Blocks.selectItems(block, itemIndex -> narrowItem(block, itemIndex));
  }

  /** Clears the RHS bits that the filter rejects, and returns whether any remains. */
  private boolean narrowItem(ItemBlock block, int itemIndex) {
    if (!acceptsLevel(Blocks.countBits(block.lhs(), itemIndex))) {
      return false;
    }
    int requiredRhs = rhsColumn;
    for (int column : requiredColumns) {
      if (!Blocks.hasBit(block.lhs(), itemIndex, classIndexes[column])) {
        if (contains(lhsColumns, column)
            || (requiredRhs != ResultItem.NO_RHS && requiredRhs != column)) {
          return false;
        }
        requiredRhs = column;
      }
    }
    long remainingBits = 0;
    for (int word = 0; word < block.wordCount(); word++) {
      long keyMask = word == 0 ? 1L << ItemBlock.KEY_BIT : 0;
      long mask = (acceptsKeys ? keyMask : 0) | (acceptsDependencies ? ~keyMask : 0);
      if (requiredRhs != ResultItem.NO_RHS) {
        int bit = classIndexes[requiredRhs];
        mask &= bit / Long.SIZE == word ? 1L << bit : 0;
      }
      block.rhs()[word][itemIndex] &= mask;
      remainingBits |= block.rhs()[word][itemIndex];
    }
    return remainingBits != 0;
  }

  private int[] selectRhsColumns(int[] lhs, int[] candidates) {
    int[] selected = new int[candidates.length];
    int count = 0;
    for (int candidate : candidates) {
      if (acceptsDependency(lhs, candidate)) {
        selected[count++] = candidate;
      }
    }
    return Arrays.copyOf(selected, count);
  }

  private boolean acceptsDependency(int[] lhs, int rhs) {
    for (int column : requiredColumns) {
      if (!contains(lhs, column) && (column != rhs || contains(lhsColumns, column))) {
        return false;
      }
    }
    return acceptsDependencies
        && acceptsLevel(lhs.length)
        && !contains(lhs, rhs)
        && (rhsColumn == ResultItem.NO_RHS || rhsColumn == rhs);
  }

  private boolean acceptsLevel(int level) {
    return level >= filter.minLevel() && level <= filter.maxLevel();
  }

  private static boolean contains(int[] columns, int column) {
    for (int candidate : columns) {
      if (candidate == column) {
        return true;
      }
    }
    return false;
  }
}
