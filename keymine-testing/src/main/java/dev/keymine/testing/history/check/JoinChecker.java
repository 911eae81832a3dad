package dev.keymine.testing.history.check;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.table.HistoryTable;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the report of a join, or of a search for foreign keys, with direct counts. */
record JoinChecker(TableCatalog catalog, JobHistory job, Event result, Violations violations) {
  void checkReport() {
    JsonObject options = job.getOptions();
    if (options.hasValue("join")) {
      checkJoin(options.getObject("join"));
    } else {
      checkInclusions(options.getObject("foreign_keys").getLong("max_error"));
    }
  }

  private void checkJoin(JsonObject join) {
    Map<String, Long> left = countValues(job.getSnapshot(), join.getStrings("columns"));
    Map<String, Long> right =
        countValues(
            job.listSnapshots().getLast(), join.getObject("references").getStrings("columns"));
    checkSide(result.response().getObject("left"), left, right);
    checkSide(result.response().getObject("right"), right, left);
    requireCount(
        left.entrySet().stream()
            .mapToLong(entry -> entry.getValue() * right.getOrDefault(entry.getKey(), 0L))
            .sum(),
        result.response(),
        "result_row_count");
  }

  private void checkSide(JsonObject side, Map<String, Long> own, Map<String, Long> other) {
    long matchedValueCount = own.keySet().stream().filter(other::containsKey).count();
    requireCount(matchedValueCount, side, "matched_value_count");
    requireCount(own.size() - matchedValueCount, side, "orphan_value_count");
    requireCount(countRows(own, other, /* matched= */ true), side, "matched_row_count");
    requireCount(countRows(own, other, /* matched= */ false), side, "orphan_row_count");
  }

  private void checkInclusions(long maxError) {
    Map<String, Map<String, Long>> valuesByColumn = new HashMap<>();
    List<JsonObject> tables = result.response().getObjects("tables");
    violations.requireEqual(
        job.listSnapshots(),
        tables.stream().map(table -> SnapshotName.parse(table.getString("snapshot"))).toList(),
        Promise.WHOLE_SNAPSHOT,
        result,
        "tables");
    for (JsonObject table : tables) {
      SnapshotName snapshot = SnapshotName.parse(table.getString("snapshot"));
      for (String column : catalog.getTable(snapshot.tableIndex()).getColumnNames()) {
        valuesByColumn.put(
            table.getString("name") + List.of(column), countValues(snapshot, List.of(column)));
      }
    }
    Map<String, Long> expected = new TreeMap<>();
    valuesByColumn.forEach((column, own) ->
        valuesByColumn.forEach((referenced, other) -> {
          long orphanCount = countRows(own, other, /* matched= */ false);
          if (!column.equals(referenced)
              && orphanCount <= maxError
              && countRows(own, other, /* matched= */ true) > 0) {
            expected.put(column + " in " + referenced, orphanCount);
          }
        }));
    Map<String, Long> actual = new TreeMap<>();
    for (JsonObject item : result.response().getObjects("items")) {
      actual.put(
          "%s%s in %s%s"
              .formatted(
                  item.getString("table"),
                  item.getStrings("columns"),
                  item.getString("referenced_table"),
                  item.getStrings("referenced_columns")),
          item.getLong("orphan_row_count"));
    }
    violations.requireEqual(expected, actual, Promise.EXACT_REPORT, result, "the inclusions");
  }

  /** Returns the number of rows of each value without a NULL. No field has a comma. */
  private Map<String, Long> countValues(SnapshotName snapshot, List<String> columns) {
    HistoryTable table = catalog.getTable(snapshot.tableIndex());
    List<Integer> indexes = columns.stream().map(table.getColumnNames()::indexOf).toList();
    return table
        .streamAllRows()
        .filter(row -> indexes.stream().allMatch(index -> row.get(index) != null))
        .collect(
            Collectors.groupingBy(
                row ->
                    indexes.stream()
                        .map(index -> String.valueOf(row.get(index)))
                        .collect(Collectors.joining(",")),
                Collectors.counting()));
  }

  private static long countRows(Map<String, Long> own, Map<String, Long> other, boolean matched) {
    return own.entrySet().stream()
        .filter(entry -> other.containsKey(entry.getKey()) == matched)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private void requireCount(long expected, JsonObject object, String field) {
    violations.requireEqual(expected, object.getLong(field), Promise.EXACT_REPORT, result, field);
  }
}
