package dev.keymine.engine.encoding.dictionary;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Keeps the codes of numbers when their ranges grow. Codes are first computed as if the latest
 * ranges were concatenated, and then shifted to where each part of a range got its codes: a
 * generation's new parts follow all codes of the earlier ones.
 *
 * @param pairs in ascending order, a code at which the shift changes, and the shift from there on
 */
public record CodeShifts(long[] pairs) {
  public static final CodeShifts NONE = new CodeShifts(new long[0]);

  /**
   * Computes the shifts of a column.
   *
   * @param generations for each, the alternating minimum and maximum of every template so far
   * @param bases those of the concatenated ranges of the last generation
   */
  public static CodeShifts computeShifts(List<long[]> generations, long[] bases) {
    if (generations.size() == 1) {
      return NONE;
    }
    Map<Long, Long> shiftsByStart = new TreeMap<>();
    long nextCode = 1;
    long[] earlier = {};
    for (long[] bounds : generations) {
      // Template 0 is NULL.
      for (int i = 2; i < bounds.length; i += 2) {
        for (Part part : listNewParts(earlier, bounds, i)) {
          long start = bases[i / 2] + part.minimum;
          shiftsByStart.put(start, nextCode - start);
          nextCode += part.maximum - part.minimum + 1;
        }
      }
      earlier = bounds;
    }
    LongStream.Builder pairs = LongStream.builder();
    long currentShift = 0;
    for (Map.Entry<Long, Long> entry : shiftsByStart.entrySet()) {
      if (entry.getValue() != currentShift) {
        currentShift = entry.getValue();
        pairs.add(entry.getKey()).add(currentShift);
      }
    }
    return new CodeShifts(pairs.build().toArray());
  }

  private record Part(long minimum, long maximum) {}

  private static List<Part> listNewParts(long[] earlier, long[] bounds, int index) {
    long minimum = bounds[index];
    long maximum = bounds[index + 1];
    if (index >= earlier.length || earlier[index] > earlier[index + 1]) {
      return minimum > maximum ? List.of() : List.of(new Part(minimum, maximum));
    }
    List<Part> parts = new ArrayList<>();
    if (minimum < earlier[index]) {
      parts.add(new Part(minimum, earlier[index] - 1));
    }
    if (maximum > earlier[index + 1]) {
      parts.add(new Part(earlier[index + 1] + 1, maximum));
    }
    return parts;
  }

  /** Shifts the first {@code count} of {@code codes}. NULL stays 0. */
  public void shiftCodes(long[] codes, int count) {
    for (int i = 0; pairs.length > 0 && i < count; i++) {
      int low = 0;
      int high = pairs.length / 2;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (pairs[2 * middle] <= codes[i]) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      codes[i] += low == 0 ? 0 : pairs[2 * low - 1];
    }
  }
}
