package dev.keymine.storage.csv;

import java.util.ArrayList;
import java.util.List;

/**
 * What the first row of a sample suggests about being a header.
 *
 * @param nameCount fields that are unlike the values of their column, such as text above numbers
 * @param valueCount fields that resemble values of their column
 */
record HeaderEvidence(int nameCount, int valueCount) {
  private static final String NULL_MARKER = "\\N";
  private static final int MIN_YEAR = 1800;
  private static final int MAX_YEAR = 2100;
  private static final int MAX_YEAR_STEP = 10;

  /** Fewer values of a column do not show that a number above them is a name. */
  private static final int MIN_VALUE_COUNT = 3;

  private static final int MIN_HEX_LENGTH = 8;

  static HeaderEvidence collectEvidence(CsvSample sample) {
    List<String> first = sample.rows().getFirst().fields();
    List<List<String>> rows = new ArrayList<>();
    for (CsvSample.Row row : sample.dropRows(1).rows()) {
      if (row.fields().size() == first.size()
          && !RowValidation.isHeader(row.fields(), first)
          && !RowValidation.isUnderline(row.fields(), first)) {
        rows.add(row.fields());
      }
    }
    int nameCount = 0;
    int valueCount = 0;
    int repeatedOnceCount = 0;
    int lastWordCount = 0;
    for (int i = 0; i < first.size(); i++) {
      String name = first.get(i);
      List<String> values = new ArrayList<>();
      int repeatCount = 0;
      FieldKind kind = FieldKind.of(name);
      boolean kindRecurs = false;
      for (List<String> row : rows) {
        String value = row.get(i);
        repeatCount += !value.isEmpty() && value.equals(name) ? 1 : 0;
        FieldKind valueKind = FieldKind.of(value);
        if (valueKind != FieldKind.MISSING) {
          values.add(value);
          kindRecurs |= valueKind == kind;
        }
      }
      if (kind.isNumeric()) {
        boolean isName =
            (!kindRecurs && values.size() >= MIN_VALUE_COUNT && !fitsPattern(name, values))
                || isYearName(first, i, values);
        nameCount += isName ? 1 : 0;
        valueCount += isName ? 0 : 1;
      } else if (name.equals(NULL_MARKER) || repeatCount > 1 || fitsPattern(name, values)) {
        valueCount++;
      } else if (repeatCount == 1) {
        repeatedOnceCount++;
      } else if (sharesLastWord(name, values)) {
        lastWordCount++;
      } else if (kind == FieldKind.TEXT && !kindRecurs && !values.isEmpty()) {
        nameCount++;
      }
    }
    // One name that recurs as a value ("name", "type"), or ends like one, is common in tables that
    // have a header.
    int weakValueCount = repeatedOnceCount + (nameCount == 0 ? lastWordCount : 0);
    return new HeaderEvidence(
        nameCount, valueCount + (2 * weakValueCount > first.size() ? weakValueCount : 0));
  }

  boolean suggestsData() {
    return valueCount > 0 && valueCount >= nameCount;
  }

  boolean suggestsHeader() {
    return nameCount > valueCount;
  }

  /**
   * Returns whether the name at {@code index} is a year above other quantities. Without a close
   * year beside it, no value may have its magnitude and form.
   */
  private static boolean isYearName(List<String> names, int index, List<String> values) {
    int year = parseInteger(names.get(index));
    if (!isYear(year)) {
      return false;
    }
    int yearCount = 0;
    int similarCount = 0;
    for (String value : values) {
      int number = parseInteger(value);
      yearCount += isYear(number) ? 1 : 0;
      similarCount += number > year / 10 && number < year * 10 ? 1 : 0;
    }
    boolean inSeries = isCloseYear(names, index - 1, year) || isCloseYear(names, index + 1, year);
    return inSeries
        ? 4 * yearCount <= values.size()
        : similarCount == 0 && values.size() >= MIN_VALUE_COUNT;
  }

  private static boolean isCloseYear(List<String> names, int index, int year) {
    int other = index >= 0 && index < names.size() ? parseInteger(names.get(index)) : -1;
    return other != year && Math.abs(other - year) <= MAX_YEAR_STEP;
  }

  private static boolean isYear(int number) {
    return number >= MIN_YEAR && number <= MAX_YEAR;
  }

  /** Returns the value of 1 to 9 digits, or -1 for other text. */
  private static int parseInteger(String field) {
    String text = field.strip();
    for (int i = 0; i < text.length(); i++) {
      if (!FieldKind.isDigit(text.charAt(i))) {
        return -1;
      }
    }
    return text.isEmpty() || text.length() > 9 ? -1 : Integer.parseInt(text);
  }

  /** Returns whether {@code name} ends with the word that most values end with, such as "Ltd". */
  private static boolean sharesLastWord(String name, List<String> values) {
    int spaceIndex = name.stripTrailing().lastIndexOf(' ');
    if (spaceIndex <= 0 || values.size() < MIN_VALUE_COUNT) {
      return false;
    }
    String suffix = name.substring(spaceIndex);
    return 2 * values.stream().filter(value -> value.endsWith(suffix)).count() > values.size();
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
      boolean digit = FieldKind.isDigit(character);
      hexadecimal &= character == '-' || Character.digit(character, 16) >= 0;
      if (!digit || !afterDigit) {
        pattern.append(digit ? '0' : character);
      }
      afterDigit = digit;
    }
    return hexadecimal ? "0x" + text.length() : pattern.toString();
  }
}
