package dev.keymine.report.model;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Quoting of column and table names, which are arbitrary text. */
public final class Names {
  private static final String PLAIN_PUNCTUATION = " _-./#%$&+@'?():[]";

  private Names() {}

  /**
   * Returns a name for people to read: unchanged if it is unambiguous in a list, and otherwise as
   * {@link #quote} returns it. The result is one line, without terminal control sequences.
   */
  public static String formatName(String name) {
    boolean plain = !name.isEmpty() && !name.startsWith(" ") && !name.endsWith(" ");
    for (int i = 0; plain && i < name.length(); i++) {
      char character = name.charAt(i);
      plain = Character.isLetterOrDigit(character) || PLAIN_PUNCTUATION.indexOf(character) >= 0;
    }
    return plain ? name : quote(name);
  }

  /**
   * Returns a name for a quoted CSV field. A spreadsheet evaluates a field that starts with a sign,
   * and converts one that starts with a digit, so such names appear as string literals. Semicolons
   * are escaped because some locales split fields at them.
   */
  public static String formatCsvName(String name) {
    boolean startsAsText =
        !name.isEmpty() && (Character.isLetter(name.charAt(0)) || name.charAt(0) == '_');
    String text = startsAsText ? formatName(name) : quote(name);
    return text.replace(";", "\\u003b").replace("\"", "\"\"");
  }

  public static List<String> getNames(List<String> columnNames, int[] columns) {
    return Arrays.stream(columns).mapToObj(columnNames::get).toList();
  }

  public static String formatNames(List<String> names) {
    return names.stream().map(Names::formatName).collect(Collectors.joining(", "));
  }

  /** Returns a string literal that is valid in JSON and YAML, with invisible characters escaped. */
  public static String quote(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character == '"' || character == '\\') {
        quoted.append('\\').append(character);
      } else if (isInvisible(character)) {
        quoted.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        quoted.append(character);
      }
    }
    return quoted.append('"').toString();
  }

  /** Returns whether {@code character} breaks a line, controls a terminal or reorders text. */
  public static boolean isInvisible(char character) {
    return switch (Character.getType(character)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR,
          Character.UNASSIGNED ->
          true;
      default -> false;
    };
  }
}
