package dev.keymine.storage.csv;

import java.util.List;

/**
 * What the first row of a sample suggests about being a header.
 *
 * @param nameCount fields that are text above a column of numbers or dates
 * @param valueCount fields that resemble values of their column
 */
record HeaderEvidence(int nameCount, int valueCount) {
  private static final String NUMERIC_SYMBOLS = "+-.,:/%$€£ TZeE";

  static HeaderEvidence collectEvidence(CsvSample sample) {
    List<String> first = sample.rows().getFirst().fields();
    int nameCount = 0;
    int numericCount = 0;
    int repeatedCount = 0;
    for (int i = 0; i < first.size(); i++) {
      String name = first.get(i);
      boolean anyNumeric = false;
      boolean anyText = false;
      boolean repeated = false;
      for (CsvSample.Row row : sample.dropRows(1).rows()) {
        String value = row.fields().size() == first.size() ? row.fields().get(i) : "";
        boolean numeric = isNumeric(value);
        anyNumeric |= numeric;
        anyText |= !numeric && !value.isBlank();
        repeated |= !value.isEmpty() && value.equals(name);
      }
      if (isNumeric(name)) {
        numericCount++;
      } else if (repeated) {
        repeatedCount++;
      } else if (anyNumeric && !anyText && !name.isBlank()) {
        nameCount++;
      }
    }
    // One name that recurs as a value ("name", "type") is common in tables that have a header.
    return new HeaderEvidence(
        nameCount, numericCount + (2 * repeatedCount > first.size() ? repeatedCount : 0));
  }

  boolean suggestsData() {
    return valueCount > 0 && valueCount >= nameCount;
  }

  boolean suggestsHeader() {
    return nameCount > valueCount;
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
