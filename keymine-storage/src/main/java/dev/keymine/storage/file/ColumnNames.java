package dev.keymine.storage.file;

import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Matches the columns of a file with those of a snapshot. */
public final class ColumnNames {
  private static final int MAX_LISTED_NAME_COUNT = 5;
  private static final int MAX_LISTED_NAME_LENGTH = 60;

  private ColumnNames() {}

  /**
   * Returns, for each of {@code columns}, its index in {@code fileNames}.
   *
   * @throws IllegalArgumentException with the cause, if the columns do not match
   */
  public static int[] matchColumns(List<String> fileNames, List<TableColumn> columns) {
    List<String> actual = TableColumn.makeNamesUnique(fileNames);
    List<String> expected = new ArrayList<>();
    for (TableColumn column : columns) {
      expected.add(column.name());
    }
    int[] indexes = new int[expected.size()];
    boolean reordered = !actual.equals(expected);
    if (reordered && !new HashSet<>(actual).equals(new HashSet<>(expected))) {
      throw new IllegalArgumentException(describeMismatch(actual, expected));
    }
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = reordered ? actual.indexOf(expected.get(i)) : i;
      String fileName = fileNames.get(indexes[i]);
      if (indexes[i] != i && fileNames.indexOf(fileName) != fileNames.lastIndexOf(fileName)) {
        throw new IllegalArgumentException(
            "the columns are in another order than the first shard's, and the repeated name '%s' cannot be matched"
                .formatted(fileName));
      }
    }
    return indexes;
  }

  public static String describeMismatch(List<String> actual, List<String> expected) {
    return "the columns differ from the first shard's (missing: %s; unexpected: %s)"
        .formatted(formatDifference(expected, actual), formatDifference(actual, expected));
  }

  private static String formatDifference(List<String> names, List<String> excludedNames) {
    List<String> difference =
        names.stream()
            .filter(name -> !excludedNames.contains(name))
            .map(name ->
                "'" + name.substring(0, Math.min(name.length(), MAX_LISTED_NAME_LENGTH)) + "'")
            .toList();
    if (difference.size() > MAX_LISTED_NAME_COUNT) {
      return String.join(", ", difference.subList(0, MAX_LISTED_NAME_COUNT))
          + " and "
          + (difference.size() - MAX_LISTED_NAME_COUNT)
          + " more";
    }
    return difference.isEmpty() ? "none" : String.join(", ", difference);
  }
}
