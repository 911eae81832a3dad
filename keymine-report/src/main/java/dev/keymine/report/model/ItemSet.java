package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A set of expanded items in merged form: a whole result, or the part of it that a filter accepts.
 *
 * @param constantColumns the RHS columns of the empty LHS
 * @param equivalentColumns for each table column, the columns of its own class that it determines
 * @param classes for each bit of the blocks' sets, the columns that it expands to
 */
public record ItemSet(
    int[] constantColumns, int[][] equivalentColumns, List<int[]> classes, BlockSource blocks) {

  public int getColumnCount() {
    return equivalentColumns.length;
  }

  public int getWordCount() {
    return Blocks.getWordCount(classes.size());
  }

  /** Applies {@code function} to all blocks in parallel, and returns the results in block order. */
  public <T> List<T> mapBlocks(Function<ItemBlock, T> function) {
    return IntStream.range(0, blocks.getBlockCount())
        .parallel()
        .mapToObj(blockIndex -> function.apply(blocks.readBlock(blockIndex)))
        .toList();
  }

  /** Returns the class of each table column, or {@link ItemBlock#KEY_BIT} if it has none. */
  public int[] indexClassesByColumn() {
    int[] classIndexes = new int[getColumnCount()];
    for (int classIndex = 0; classIndex < classes.size(); classIndex++) {
      for (int column : classes.get(classIndex)) {
        classIndexes[column] = classIndex;
      }
    }
    return classIndexes;
  }

  /** Returns the columns of the classes {@code classIndexes}, ascending. */
  public int[] listColumns(int[] classIndexes) {
    return Arrays.stream(classIndexes)
        .flatMap(i -> Arrays.stream(classes.get(i)))
        .sorted()
        .toArray();
  }
}
