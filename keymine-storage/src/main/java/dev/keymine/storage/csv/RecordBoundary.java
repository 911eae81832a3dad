package dev.keymine.storage.csv;

/**
 * Finds the last record boundary of a buffer by reading backwards.
 *
 * <p>Only runs of an odd number of quotes change whether a position is inside a quoted field. After
 * a delimiter or a line break, such a run opens or closes a field, so it inverts the state. After
 * any other byte, it closes a field or is literal text ({@code 5" pipe}), so the state after it is
 * "outside" in both cases. The search therefore ends at the first ordinary closing quote.
 */
final class RecordBoundary {
  private RecordBoundary() {}

  /**
   * Returns the offset after the last complete record below {@code end}, or 0 if there is none. A
   * record starts at offset 0.
   */
  static int findLast(byte[] data, int end, byte delimiter) {
    int limit = end;
    // The last line break that an even and an odd number of inversions separate from the cursor.
    int evenBoundary = 0;
    int oddBoundary = 0;
    while (limit > 0) {
      int quote = CsvBytes.findLastQuote(data, limit);
      for (int i = limit - 1; i > quote && evenBoundary == 0; i--) {
        if (CsvBytes.isLineBreak(data[i])) {
          evenBoundary = i + 1;
        }
      }
      limit = Math.max(quote, 0);
      while (limit > 0 && data[limit - 1] == CsvBytes.QUOTE) {
        limit--;
      }
      if (quote < 0 || (quote - limit) % 2 == 1) {
        continue;
      }
      if (limit == 0 || data[limit - 1] == delimiter || CsvBytes.isLineBreak(data[limit - 1])) {
        int previousEvenBoundary = evenBoundary;
        evenBoundary = oddBoundary;
        oddBoundary = previousEvenBoundary;
      } else if (evenBoundary > 0) {
        return evenBoundary;
      } else {
        oddBoundary = 0;
      }
    }
    return evenBoundary;
  }

  /** As {@link #findLast}, for text without quoted fields. */
  static int findLastUnquoted(byte[] data, int end, boolean escaped) {
    for (int i = end - 1; i >= 0; i--) {
      if (CsvBytes.isLineBreak(data[i])) {
        int runStart = i;
        while (escaped && runStart > 0 && data[runStart - 1] == CsvBytes.BACKSLASH) {
          runStart--;
        }
        if ((i - runStart) % 2 == 0) {
          return i + 1;
        }
      }
    }
    return 0;
  }

  /** As {@link #findLast}, for quoted fields with backslash escapes. It reads forwards. */
  static int findLastEscaped(byte[] data, int end, CsvSyntax syntax) {
    int boundary = 0;
    for (int i = 0; i < end; i++) {
      if (CsvBytes.isLineBreak(data[i])) {
        boundary = i + 1;
      } else if (data[i] == CsvBytes.QUOTE && (i == 0 || syntax.isFieldEnd(data[i - 1]))) {
        for (i++; i < end && (data[i] != CsvBytes.QUOTE || data[i + 1] == CsvBytes.QUOTE); i++) {
          if (data[i] == CsvBytes.QUOTE || data[i] == CsvBytes.BACKSLASH) {
            i++;
          }
        }
      }
    }
    return boundary;
  }
}
