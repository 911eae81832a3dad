package dev.keymine.storage.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What the first row of a sample suggests about being a header.
 *
 * @param nameCount fields that are text above a column of numbers or dates
 * @param valueCount fields that resemble values of their column
 */
record HeaderEvidence(int nameCount, int valueCount) {
  private static final String NUMERIC_SYMBOLS = "+-.,:/%$€£ TZeE";
  private static final String NULL_MARKER = "\\N";
  private static final Set<String> NULL_WORDS = Set.of("NULL", "null", "NA", "N/A", "NaN", "None");
  private static final int MIN_HEX_LENGTH = 8;

  static HeaderEvidence collectEvidence(CsvSample sample) {
    List<String> first = sample.rows().getFirst().fields();
    List<List<String>> rows = new ArrayList<>();
    for (CsvSample.Row row : sample.dropRows(1).rows()) {
      if (row.fields().size() == first.size()
          && !RowChecks.isHeader(row.fields(), first)
          && !RowChecks.isUnderline(row.fields(), first)) {
        rows.add(row.fields());
      }
    }
    int nameCount = 0;
    int valueCount = 0;
    int repeatedOnceCount = 0;
    for (int i = 0; i < first.size(); i++) {
      String name = first.get(i);
      List<String> values = new ArrayList<>();
      int repeatCount = 0;
      int numericCount = 0;
      for (List<String> row : rows) {
        String value = row.get(i);
        repeatCount += !value.isEmpty() && value.equals(name) ? 1 : 0;
        if (!value.isBlank() && !value.equals(NULL_MARKER) && !NULL_WORDS.contains(value)) {
          values.add(value);
          numericCount += isNumeric(value) ? 1 : 0;
        }
      }
      if (isNumeric(name)
          || name.equals(NULL_MARKER)
          || repeatCount > 1
          || fitsPattern(name, values)) {
        valueCount++;
      } else if (repeatCount == 1) {
        repeatedOnceCount++;
      } else if (numericCount > 0
          && numericCount == values.size()
          && !name.isBlank()
          && !NULL_WORDS.contains(name)) {
        nameCount++;
      }
    }
    // One name that recurs as a value ("name", "type") is common in tables that have a header.
    return new HeaderEvidence(
        nameCount, valueCount + (2 * repeatedOnceCount > first.size() ? repeatedOnceCount : 0));
  }

  boolean suggestsData() {
    return valueCount > 0 && valueCount >= nameCount;
  }

  boolean suggestsHeader() {
    return nameCount > valueCount;
  }

  /** Returns whether {@code name} is a code or an address with the pattern of most values. */
  private static boolean fitsPattern(String name, List<String> values) {
    String pattern = createPattern(name);
    if (pattern.indexOf('0') < 0 && pattern.indexOf('@') < 0 && !pattern.contains("://")) {
      return false;
    }
    int matchCount = 0;
    for (String value : values) {
      matchCount += createPattern(value).equals(pattern) ? 1 : 0;
    }
    return 2 * matchCount > values.size();
  }

  /**
   * Reduces an e-mail address or a URL to its marker, and a hash or a UUID to its length. In other
   * text, each run of digits becomes 0.
   */
  private static String createPattern(String text) {
    if (text.indexOf('@') > 0 || text.contains("://")) {
      return text.contains("://") ? "://" : "@";
    }
    StringBuilder pattern = new StringBuilder();
    boolean hexadecimal = text.length() >= MIN_HEX_LENGTH;
    boolean afterDigit = false;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      boolean digit = character >= '0' && character <= '9';
      hexadecimal &= character == '-' || Character.digit(character, 16) >= 0;
      if (!digit || !afterDigit) {
        pattern.append(digit ? '0' : character);
      }
      afterDigit = digit;
    }
    return hexadecimal ? "0x" + text.length() : pattern.toString();
  }

  /** Returns whether {@code text} resembles a number, an amount, a date or a time. */
  private static boolean isNumeric(String text) {
    boolean hasDigit = false;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character >= '0' && character <= '9') {
        hasDigit = true;
      } else if (NUMERIC_SYMBOLS.indexOf(character) < 0
          || (!hasDigit && Character.isLetter(character))) {
        return false;
      }
    }
    return hasDigit;
  }
}
