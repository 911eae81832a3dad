package dev.keymine.lattice;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable bit set. Sets that are combined have the same word count. */
public record ColumnSet(long[] words) {
  /** Returns the empty set with room for {@code bitCount} bits. */
  public static ColumnSet empty(int bitCount) {
    return new ColumnSet(new long[Math.ceilDiv(bitCount, Long.SIZE)]);
  }

  /** Returns set {@code index} of a word-major list. */
  public static ColumnSet read(long[][] sets, int index) {
    long[] words = new long[sets.length];
    for (int w = 0; w < words.length; w++) {
      words[w] = sets[w][index];
    }
    return new ColumnSet(words);
  }

  public boolean contains(int bit) {
    return (words[bit >>> 6] >>> bit & 1) != 0;
  }

  public boolean containsAll(ColumnSet other) {
    for (int w = 0; w < words.length; w++) {
      if ((other.words[w] & ~words[w]) != 0) {
        return false;
      }
    }
    return true;
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public int size() {
    int size = 0;
    for (long word : words) {
      size += Long.bitCount(word);
    }
    return size;
  }

  public ColumnSet with(int... bits) {
    long[] result = words.clone();
    for (int bit : bits) {
      result[bit >>> 6] |= 1L << bit;
    }
    return new ColumnSet(result);
  }

  public ColumnSet without(int bit) {
    long[] result = words.clone();
    result[bit >>> 6] &= ~(1L << bit);
    return new ColumnSet(result);
  }

  /** Returns the members below {@code bit}. */
  public ColumnSet retainBelow(int bit) {
    long[] result = new long[words.length];
    for (int w = 0; w < words.length; w++) {
      result[w] = words[w] & maskBelow(bit, w);
    }
    return new ColumnSet(result);
  }

  public ColumnSet union(ColumnSet other) {
    long[] result = words.clone();
    for (int w = 0; w < words.length; w++) {
      result[w] |= other.words[w];
    }
    return new ColumnSet(result);
  }

  public ColumnSet minus(ColumnSet other) {
    long[] result = words.clone();
    for (int w = 0; w < words.length; w++) {
      result[w] &= ~other.words[w];
    }
    return new ColumnSet(result);
  }

  public ColumnSet intersect(ColumnSet other) {
    return minus(minus(other));
  }

  /** Returns the highest member, or -1 for the empty set. */
  public int findHighestBit() {
    int w = words.length - 1;
    while (w > 0 && words[w] == 0) {
      w--;
    }
    return (w + 1) * Long.SIZE - 1 - Long.numberOfLeadingZeros(words[w]);
  }

  /** Returns the members in ascending order. */
  public int[] toArray() {
    int[] bits = new int[size()];
    int count = 0;
    for (int w = 0; w < words.length; w++) {
      for (long rest = words[w]; rest != 0; rest &= rest - 1) {
        bits[count++] = w * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    return bits;
  }

  /** Returns word {@code w} of the set of all bits below {@code bit}. */
  static long maskBelow(int bit, int w) {
    int count = bit - w * Long.SIZE;
    return count >= Long.SIZE ? -1 : (1L << Math.max(count, 0)) - 1;
  }

  /** Counts the bits of {@code columns} below the first that {@code word} lacks. */
  public static int countLeadingMembers(long word, long columns) {
    return Long.bitCount(columns & (Long.lowestOneBit(columns & ~word) - 1));
  }

  /** Compares the sets as unsigned numbers, an order in which a subset precedes its supersets. */
  public int compareUnsigned(ColumnSet other) {
    int w = words.length - 1;
    while (w > 0 && words[w] == other.words[w]) {
      w--;
    }
    return Long.compareUnsigned(words[w], other.words[w]);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnSet set && Arrays.equals(words, set.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return Arrays.toString(toArray());
  }
}
