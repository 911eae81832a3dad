package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Operations on {@link ItemBlock}s and their word-major bit sets. */
public final class Blocks {
  private Blocks() {}

  public static int getWordCount(int bitCount) {
    return Math.max(1, Math.ceilDiv(bitCount, Long.SIZE));
  }

  public static ItemBlock allocate(int wordCount, int size) {
    return new ItemBlock(new long[wordCount][size], new long[wordCount][size]);
  }

  public static void copyItems(ItemBlock source, int from, ItemBlock target, int to, int length) {
    for (int word = 0; word < target.wordCount(); word++) {
      System.arraycopy(source.lhs()[word], from, target.lhs()[word], to, length);
      System.arraycopy(source.rhs()[word], from, target.rhs()[word], to, length);
    }
  }

  public static ItemBlock concatenate(int wordCount, List<ItemBlock> blocks) {
    int size = 0;
    for (ItemBlock block : blocks) {
      size = Math.addExact(size, block.size());
    }
    ItemBlock target = allocate(wordCount, size);
    int offset = 0;
    for (ItemBlock block : blocks) {
      copyItems(block, 0, target, offset, block.size());
      offset += block.size();
    }
    return target;
  }

  /** Returns the items whose index {@code predicate} accepts; {@code block} itself if all. */
  public static ItemBlock selectItems(ItemBlock block, IntPredicate predicate) {
    int[] indexes = new int[block.size()];
    int size = 0;
    for (int i = 0; i < indexes.length; i++) {
      if (predicate.test(i)) {
        indexes[size++] = i;
      }
    }
    return size == indexes.length ? block : gatherItems(block, indexes, size);
  }

  /** Returns the items at {@code indexes[0, size)}. */
  public static ItemBlock gatherItems(ItemBlock block, int[] indexes, int size) {
    ItemBlock selected = allocate(block.wordCount(), size);
    for (int word = 0; word < block.wordCount(); word++) {
      for (int i = 0; i < size; i++) {
        selected.lhs()[word][i] = block.lhs()[word][indexes[i]];
        selected.rhs()[word][i] = block.rhs()[word][indexes[i]];
      }
    }
    return selected;
  }

  public static boolean isKey(ItemBlock block, int itemIndex) {
    return hasBit(block.rhs(), itemIndex, ItemBlock.KEY_BIT);
  }

  /** Returns the elements of {@code classes} at the LHS bits of one item. */
  public static <T> List<T> listClasses(ItemBlock block, int itemIndex, List<T> classes) {
    List<T> lhsClasses = new ArrayList<>();
    for (int classIndex : listBits(block.lhs(), itemIndex)) {
      lhsClasses.add(classes.get(classIndex));
    }
    return lhsClasses;
  }

  public static boolean hasDependency(ItemBlock block, int itemIndex) {
    return countBits(block.rhs(), itemIndex) > (isKey(block, itemIndex) ? 1 : 0);
  }

  public static void setBit(long[] set, int bit) {
    set[bit >> 6] |= 1L << bit;
  }

  public static boolean hasBit(long[] set, int bit) {
    return (set[bit >> 6] & 1L << bit) != 0;
  }

  public static boolean hasBit(long[][] sets, int itemIndex, int bit) {
    return (sets[bit >> 6][itemIndex] & 1L << bit) != 0;
  }

  public static int countBits(long[][] sets, int itemIndex) {
    int count = 0;
    for (long[] words : sets) {
      count += Long.bitCount(words[itemIndex]);
    }
    return count;
  }

  /** Returns the set bits of one item, ascending. */
  public static int[] listBits(long[][] sets, int itemIndex) {
    int[] bitIndexes = new int[countBits(sets, itemIndex)];
    int count = 0;
    for (int word = 0; word < sets.length; word++) {
      for (long bits = sets[word][itemIndex]; bits != 0; bits &= bits - 1) {
        bitIndexes[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return bitIndexes;
  }
}
