package dev.keymine.engine.validation.trie;

import dev.keymine.lattice.ColumnWeights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides, for each bit of some arrays, whether the weights of the arrays that have it reach a sum.
 */
final class ThresholdAdder {
  private final int capacity;
  private final List<long[]> inputs = new ArrayList<>();
  private final List<long[]> copies = new ArrayList<>();
  private final long[] reached;

  /** The addends of the current bit position, and the carries into the next. */
  private List<long[]> addends = new ArrayList<>();

  private List<long[]> carries = new ArrayList<>();

  ThresholdAdder(int capacity) {
    this.capacity = capacity;
    reached = new long[capacity];
  }

  void ensureInputCount(int count) {
    while (inputs.size() < count) {
      inputs.add(new long[capacity]);
    }
  }

  long[] getInput(int index) {
    return inputs.get(index);
  }

  /** Returns the bits whose sum is at least {@code threshold}. Overwrites the inputs. */
  long[] findReached(int[] weights, int threshold, int length) {
    if (threshold <= 0) {
      Arrays.fill(reached, 0, length, -1);
      return reached;
    }
    // Adding this constant makes the sum overflow into position top exactly at the threshold.
    int top =
        Math.max(
            ColumnWeights.PLANE_COUNT, Integer.SIZE - Integer.numberOfLeadingZeros(threshold - 1));
    int complement = (1 << top) - threshold;
    int copyCount = 0;
    addends.clear();
    for (int position = 0; position < top; position++) {
      for (int c = 0; c < weights.length; c++) {
        if (weights[c] >>> position == 1) {
          addends.add(inputs.get(c));
        } else if ((weights[c] >>> position & 1) != 0) {
          addends.add(copyInput(c, copyCount++, length));
        }
      }
      computeCarries((complement >>> position & 1) != 0, length);
    }
    Arrays.fill(reached, 0, length, 0);
    for (long[] overflow : addends) {
      applyOr(reached, overflow, length);
    }
    return reached;
  }

  private long[] copyInput(int inputIndex, int copyIndex, int length) {
    if (copyIndex == copies.size()) {
      copies.add(new long[capacity]);
    }
    long[] copy = copies.get(copyIndex);
    System.arraycopy(inputs.get(inputIndex), 0, copy, 0, length);
    return copy;
  }

  /** Replaces the addends of one position by their carries. The sum bit itself is not needed. */
  private void computeCarries(boolean constantBit, int length) {
    carries.clear();
    int index = 1;
    for (; index + 1 < addends.size(); index += 2) {
      addWithCarry(addends.getFirst(), addends.get(index), addends.get(index + 1), length);
      carries.add(addends.get(index));
    }
    if (index < addends.size() && constantBit) {
      applyOr(addends.getFirst(), addends.get(index), length);
    } else if (index < addends.size()) {
      applyAnd(addends.getFirst(), addends.get(index), length);
    }
    if (index < addends.size() || (constantBit && !addends.isEmpty())) {
      carries.add(addends.getFirst());
    }
    List<long[]> previous = addends;
    addends = carries;
    carries = previous;
  }

  /** Adds three arrays, leaving the sum in the first and the carry in the second. */
  private static void addWithCarry(long[] first, long[] second, long[] third, int length) {
    for (int i = 0; i < length; i++) {
      long a = first[i];
      long b = second[i];
      long c = third[i];
      first[i] = a ^ b ^ c;
      second[i] = (a & b) | ((a ^ b) & c);
    }
  }

  private static void applyOr(long[] target, long[] source, int length) {
    for (int i = 0; i < length; i++) {
      target[i] |= source[i];
    }
  }

  private static void applyAnd(long[] target, long[] source, int length) {
    for (int i = 0; i < length; i++) {
      target[i] &= source[i];
    }
  }
}
