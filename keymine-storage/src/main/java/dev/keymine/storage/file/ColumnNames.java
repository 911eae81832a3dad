package dev.keymine.storage.file;

import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
    List<String> expected = new ArrayList<>();
    for (TableColumn column : columns) {
      expected.add(column.name());
    }
    List<String> actual = respellNames(TableColumn.makeNamesUnique(fileNames), expected);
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

  /**
   * Returns {@code names}, each with the spelling that it has in {@code tableNames}. As in Spark
   * and DuckDB, names match whatever their case, unless either list has several that differ only in
   * case.
   */
  public static List<String> respellNames(List<String> names, List<String> tableNames) {
    if (names.equals(tableNames)) {
      return names;
    }
    Map<String, List<String>> spellings = groupIgnoringCase(names);
    Map<String, List<String>> tableSpellings = groupIgnoringCase(tableNames);
    List<String> respelled = new ArrayList<>();
    for (String name : names) {
      List<String> matches = tableSpellings.getOrDefault(name, List.of());
      boolean isUnique = matches.size() == 1 && spellings.getOrDefault(name, List.of()).size() == 1;
      respelled.add(isUnique ? matches.getFirst() : name);
    }
    return respelled;
  }

  /**
   * Refuses a file that has only some of the {@code columns} whose names differ only in case,
   * unless it has one that every file has. Its column could be any of them.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static void checkSpellings(List<String> fileNames, List<TableColumn> columns) {
    Map<String, List<String>> fileSpellings = groupIgnoringCase(fileNames);
    List<String> tableNames =
        columns.stream()
            .filter(column -> column.origin() != TableColumn.Origin.DIRECTORY)
            .map(TableColumn::name)
            .toList();
    for (List<String> spellings : groupIgnoringCase(tableNames).values()) {
      List<String> stored = fileSpellings.getOrDefault(spellings.getFirst(), List.of());
      if (spellings.size() == 1 || stored.isEmpty() || stored.containsAll(spellings)) {
        continue;
      }
      List<TableColumn> alike =
          columns.stream().filter(column -> spellings.contains(column.name())).toList();
      List<String> commonNames =
          alike.stream()
              .filter(column -> column.origin() == TableColumn.Origin.EVERY_FILE)
              .map(TableColumn::name)
              .toList();
      boolean isRead = alike.stream().anyMatch(column -> column.unsupportedReason() == null);
      if (!stored.containsAll(commonNames) || (commonNames.isEmpty() && isRead)) {
        throw new IllegalArgumentException(
            "the table has the columns '%s', whose names differ only in case, and this file's '%s' could be any of them; rename one of them"
                .formatted(String.join("' and '", spellings), stored.getFirst()));
      }
    }
  }

  private static Map<String, List<String>> groupIgnoringCase(List<String> names) {
    Map<String, List<String>> groups = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(name);
    }
    return groups;
  }

  /** Returns the index of {@code name} in {@code fileNames}, by {@link #respellNames}, or -1. */
  public static int findIndex(List<String> fileNames, String name) {
    return respellNames(fileNames, List.of(name)).indexOf(name);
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
