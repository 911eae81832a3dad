package dev.keymine.report.model;

import dev.keymine.lattice.ItemBlock;
import java.util.HexFormat;
import java.util.List;

/**
 * A checksum of the set of expanded items, computed without expanding them.
 *
 * <p>The set is read as a polynomial: the sum over all items of one variable per LHS column times
 * one for the RHS. A merged item is a product of sums, so the value does not depend on how columns
 * are merged or ordered. It is evaluated at two fixed points modulo 2^61 - 1. It detects accidental
 * differences, and is not a cryptographic hash. Stored checksums depend on the points.
 */
public final class ResultChecksum {
  private static final long MODULUS = (1L << 61) - 1;
  private static final int POINT_COUNT = 2;

  private final int pointIndex;
  private final long[] lhsValues;
  private final long[] rhsValues;

  private ResultChecksum(List<int[]> classes, int pointIndex) {
    this.pointIndex = pointIndex;
    lhsValues = new long[Math.max(1, classes.size())];
    rhsValues = new long[lhsValues.length];
    for (int i = 0; i < classes.size(); i++) {
      for (int column : classes.get(i)) {
        lhsValues[i] = add(lhsValues[i], getVariable(column, false));
      }
      rhsValues[i] = sumRhsVariables(classes.get(i));
    }
    rhsValues[ItemBlock.KEY_BIT] = getVariable(ResultItem.NO_RHS, true);
  }

  /** Returns 32 hexadecimal digits. */
  public static String computeChecksum(ItemSet items) {
    StringBuilder checksum = new StringBuilder();
    for (int pointIndex = 0; pointIndex < POINT_COUNT; pointIndex++) {
      long value = new ResultChecksum(items.classes(), pointIndex).evaluateItems(items);
      checksum.append(HexFormat.of().toHexDigits(value));
    }
    return checksum.toString();
  }

  private long evaluateItems(ItemSet items) {
    long sum = sumRhsVariables(items.constantColumns());
    for (int column = 0; column < items.getColumnCount(); column++) {
      long rhsSum = sumRhsVariables(items.equivalentColumns()[column]);
      sum = add(sum, multiply(getVariable(column, false), rhsSum));
    }
    for (long blockSum : items.mapBlocks(this::evaluateBlock)) {
      sum = add(sum, blockSum);
    }
    return sum;
  }

  private long evaluateBlock(ItemBlock block) {
    long sum = 0;
    for (int i = 0; i < block.size(); i++) {
      sum = add(sum, evaluateItem(block, i));
    }
    return sum;
  }

  private long evaluateItem(ItemBlock block, int itemIndex) {
    long lhsProduct = 1;
    long rhsSum = 0;
    for (int word = 0; word < block.wordCount(); word++) {
      int base = word * Long.SIZE;
      for (long bits = block.lhs()[word][itemIndex]; bits != 0; bits &= bits - 1) {
        lhsProduct = multiply(lhsProduct, lhsValues[base + Long.numberOfTrailingZeros(bits)]);
      }
      for (long bits = block.rhs()[word][itemIndex]; bits != 0; bits &= bits - 1) {
        rhsSum = add(rhsSum, rhsValues[base + Long.numberOfTrailingZeros(bits)]);
      }
    }
    return multiply(lhsProduct, rhsSum);
  }

  private long sumRhsVariables(int[] columns) {
    long sum = 0;
    for (int column : columns) {
      sum = add(sum, getVariable(column, true));
    }
    return sum;
  }

  /** Derives the value of a variable with the SplitMix64 function. */
  private long getVariable(int column, boolean rhs) {
    long value =
        (((column + 2L) * 2 + (rhs ? 1 : 0)) * POINT_COUNT + pointIndex) * 0x9e3779b97f4a7c15L;
    value = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    value = (value ^ value >>> 27) * 0x94d049bb133111ebL;
    return Math.floorMod(value ^ value >>> 31, MODULUS);
  }

  private static long add(long left, long right) {
    long difference = left + right - MODULUS;
    return difference + (difference >> 63 & MODULUS);
  }

  private static long multiply(long left, long right) {
    long low = left * right;
    return add(low & MODULUS, Math.multiplyHigh(left, right) << 3 | low >>> 61);
  }
}
