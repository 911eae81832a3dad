package dev.keymine.engine.encoding.values;

import dev.keymine.kernel.record.CodeSource;
import java.util.Arrays;

/** The smallest and the largest number seen with each template of a column. Not thread-safe. */
public final class NumberRanges {
  /** The result of {@link #assignBases} if the codes would exceed their maximum width. */
  public static final long TOO_WIDE = -1;

  /** The minimum at {@code 2 * index}, and the maximum after it; the minimum is larger if empty. */
  private long[] bounds = new long[0];

  /** Adds empty ranges up to {@code templateCount}. */
  public void ensureCapacity(int templateCount) {
    int oldLength = bounds.length;
    if (2 * templateCount > oldLength) {
      bounds = Arrays.copyOf(bounds, Math.max(2 * templateCount, 2 * oldLength));
      for (int i = oldLength; i < bounds.length; i += 2) {
        bounds[i] = Long.MAX_VALUE;
      }
    }
  }

  public void addAll(long[] indexes, long[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      add((int) indexes[i], numbers[i], numbers[i]);
    }
  }

  public void add(int index, long minimum, long maximum) {
    if (minimum < bounds[2 * index]) {
      bounds[2 * index] = minimum;
    }
    if (maximum > bounds[2 * index + 1]) {
      bounds[2 * index + 1] = maximum;
    }
  }

  public boolean contains(int index, long minimum, long maximum) {
    return minimum >= bounds[2 * index] && maximum <= bounds[2 * index + 1];
  }

  /** Returns the minimum and the maximum of each template, alternating. */
  public long[] copyBounds(int templateCount) {
    return Arrays.copyOf(bounds, 2 * templateCount);
  }

  /**
   * Concatenates the ranges from code 1, so that {@code bases[index] + number} is a value's code.
   * Returns the largest code or {@link #TOO_WIDE}. Index 0 is NULL, whose base stays 0.
   */
  public long assignBases(long[] bases) {
    long maxCode = 0;
    for (int index = 1; index < bases.length; index++) {
      long minimum = bounds[2 * index];
      long maximum = bounds[2 * index + 1];
      if (minimum <= maximum) {
        bases[index] = maxCode + 1 - minimum;
        maxCode += maximum - minimum + 1;
        if (maxCode >>> CodeSource.MAX_CODE_BITS != 0) {
          return TOO_WIDE;
        }
      }
    }
    return maxCode;
  }
}
