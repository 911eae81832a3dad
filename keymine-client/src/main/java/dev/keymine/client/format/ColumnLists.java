package dev.keymine.client.format;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lists of column names on the command line and in a query: separated by commas, and quoted as in
 * CSV.
 */
public final class ColumnLists {
  private ColumnLists() {}

  /** Parses the values of a repeatable option. An empty value contributes no name. */
  public static List<String> parseLists(List<String> lists) {
    List<String> names = new ArrayList<>();
    for (String list : lists) {
      int index = 0;
      while (index < list.length()) {
        StringBuilder name = new StringBuilder();
        index = parseName(list, index, name) + 1;
        names.add(name.toString());
      }
    }
    return names;
  }

  /**
   * Replaces each of {@code names} that is no column of the witness {@code row} by the fields of
   * that struct.
   */
  public static List<String> expandStructs(List<String> names, JsonObject row) {
    Set<String> columns = row.getObject("values").keySet();
    JsonObject structFields =
        row.hasValue("struct_fields") ? row.getObject("struct_fields") : new JsonObject();
    return names.stream()
        .flatMap(name ->
            columns.contains(name)
                ? Stream.of(name)
                : structFields.hasValue(name)
                    ? structFields.getStrings(name).stream()
                    : columns.stream().filter(column -> column.startsWith(name + ".")))
        .distinct()
        .toList();
  }

  /** Appends the name at {@code start}, and returns the index of the comma or the end after it. */
  private static int parseName(String list, int start, StringBuilder name) {
    if (list.charAt(start) != '"') {
      int end = (list + ",").indexOf(',', start);
      name.append(list, start, end);
      return end;
    }
    for (int index = start + 1; index < list.length(); index++) {
      if (list.charAt(index) != '"') {
        name.append(list.charAt(index));
      } else if (index + 1 == list.length() || list.charAt(index + 1) == ',') {
        return index + 1;
      } else if (list.charAt(++index) == '"') {
        name.append('"');
      } else {
        break;
      }
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "Unbalanced quotes in the column list " + list + "; quote as in CSV: '\"a,b\",c'");
  }
}
