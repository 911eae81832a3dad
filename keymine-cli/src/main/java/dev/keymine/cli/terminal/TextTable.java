package dev.keymine.cli.terminal;

import dev.keymine.client.json.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Aligns rows of text for a terminal. */
public final class TextTable {
  private static final int MAX_PADDED_WIDTH = 48;

  private TextTable() {}

  /** Formats one row for each object, under a header of the upper-case field names. */
  public static String formatObjects(List<JsonObject> objects, List<String> fieldNames) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(fieldNames.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList());
    for (JsonObject object : objects) {
      rows.add(fieldNames.stream().map(name -> formatValue(object.get(name))).toList());
    }
    return formatRows(rows);
  }

  /** Formats rows of equal length. Control characters, which a terminal would obey, are escaped. */
  public static String formatRows(List<List<String>> rows) {
    List<List<String>> escapedRows =
        rows.stream().map(row -> row.stream().map(TextTable::escapeControls).toList()).toList();
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : escapedRows) {
      Arrays.setAll(widths, i -> Math.clamp(row.get(i).length(), widths[i], MAX_PADDED_WIDTH));
    }
    StringJoiner lines = new StringJoiner("\n");
    for (List<String> row : escapedRows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(row.get(i)).repeat(' ', Math.max(0, widths[i] - row.get(i).length()) + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines.toString();
  }

  /** Formats a JSON value; null and an empty array become a dash. */
  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "-";
      case List<?> list ->
          list.isEmpty()
              ? "-"
              : list.stream().map(TextTable::formatValue).collect(Collectors.joining(", "));
      case Boolean flag -> flag ? "yes" : "no";
      case Long _, Integer _ -> formatCount(((Number) value).longValue());
      default -> value.toString();
    };
  }

  /** Groups digits by thousands, without loading locale data. */
  public static String formatCount(long count) {
    StringBuilder digits = new StringBuilder(Long.toString(count));
    for (int index = digits.length() - 3; index > (count < 0 ? 1 : 0); index -= 3) {
      digits.insert(index, ',');
    }
    return digits.toString();
  }

  public static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        escaped.append("\\x%02x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
