package dev.keymine.testing.history.check;

import dev.keymine.api.RuleSettings;
import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.table.HistoryTable;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the result of one rule job with a direct grouping of the table's rows. */
final class ReportChecker {
  /** {@code _group}, {@code _shard}, {@code _row} and {@code _keep}. */
  private static final int LISTING_PREFIX_COUNT = 4;

  private final List<String> columnNames;
  private final JsonObject options;
  private final Event result;
  private final Violations violations;
  private final ReferenceRules<List<@Nullable String>> reference;

  ReportChecker(HistoryTable table, JsonObject options, Event result, Violations violations) {
    this.options = options;
    this.result = result;
    this.violations = violations;
    columnNames = table.getColumnNames();
    reference =
        new ReferenceRules<>(
            table.streamAllRows().toList(),
            row -> row,
            options.getEnum("nulls", RuleSettings.NullMode.EQUAL));
  }

  void checkReport(Event status) {
    if (options.hasValue("contract")) {
      checkContract(options.getObject("contract"));
    } else if (options.hasValue("violations")) {
      checkListing(parseItem(options.getObject("violations")));
    } else {
      checkApproximateItems(status);
    }
  }

  private void checkContract(JsonObject contract) {
    Map<Item, Integer> limits = new HashMap<>();
    contract
        .getObjects("keys")
        .forEach(key ->
            limits.put(
                createItem(key.getStrings("columns"), null), key.getInt("max_violations", 0, 0)));
    for (JsonObject rule : contract.getObjects("dependencies")) {
      rule.getStrings("rhs")
          .forEach(rhs ->
              limits.put(
                  createItem(rule.getStrings("lhs"), rhs), rule.getInt("max_violations", 0, 0)));
    }
    List<JsonObject> checks = result.response().getObjects("checks");
    requireEqual(
        limits.keySet(),
        checks.stream().map(this::parseItem).collect(Collectors.toSet()),
        "the set of rules");
    requireEqual(
        (long) reference.rows().size(), result.response().getLong("row_count"), "row_count");
    for (JsonObject check : checks) {
      Item item = parseItem(check);
      long removalCount = reference.countRemovals(item);
      requireEqual(removalCount, check.getLong("violation_count"), "violation_count of " + item);
      requireEqual(
          removalCount <= limits.getOrDefault(item, 0),
          check.getBoolean("passed"),
          "passed of " + item);
    }
    requireEqual(
        checks.stream().allMatch(check -> check.getBoolean("passed")),
        result.response().getBoolean("passed"),
        "passed");
  }

  private void checkListing(Item item) {
    Map<String, List<List<@Nullable String>>> groups = new HashMap<>();
    List<List<@Nullable String>> keptRows = new ArrayList<>();
    List<String> lines = result.response().getString("text").lines().skip(1).toList();
    for (String line : lines) {
      // No value has a comma or a quote, or is empty.
      String[] fields = line.replace("\"", "").split(",", -1);
      List<@Nullable String> row = new ArrayList<>();
      Stream.of(fields)
          .skip(LISTING_PREFIX_COUNT)
          .forEach(field -> row.add(field.isEmpty() ? null : field));
      groups.computeIfAbsent(fields[0], _ -> new ArrayList<>()).add(row);
      if (fields[LISTING_PREFIX_COUNT - 1].equals("true")) {
        keptRows.add(row);
      }
    }
    violations.require(
        sortGroups(reference.listViolatingGroups(item)).equals(sortGroups(groups.values())),
        Promise.EXACT_REPORT,
        result,
        "the groups differ from the violating groups of " + item);
    requireEqual(
        reference.countRemovals(item),
        (long) lines.size() - keptRows.size(),
        "the number of rows without _keep");
    requireEqual(
        0L,
        new ReferenceRules<>(keptRows, reference.getValues(), reference.nulls())
            .countRemovals(item),
        "the violation count of the rows with _keep");
  }

  private static List<String> sortGroups(Collection<? extends List<?>> groups) {
    return groups.stream()
        .map(group -> group.stream().map(Object::toString).sorted().collect(Collectors.joining()))
        .sorted()
        .toList();
  }

  private void checkApproximateItems(Event status) {
    int level = Math.min(columnNames.size(), ResultChecker.countSavedLevels(status) - 1);
    if (status.showsRequestedLevels()) {
      requireEqual(
          Math.min(columnNames.size(), options.getLong("max_lhs")), (long) level, "the last level");
    }
    requireEqual((long) level, result.response().getLong("checked_level"), "checked_level");
    requireEqual(
        reference
            .findApproximateItems(columnNames.size(), level, options.getLong("max_error"))
            .entrySet()
            .stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue())
            .sorted()
            .toList(),
        result.response().getObjects("items").stream()
            .map(item -> parseItem(item) + ": " + item.getLong("violation_count"))
            .sorted()
            .toList(),
        "items");
  }

  private Item parseItem(JsonObject rule) {
    return createItem(rule.getStrings("lhs"), rule.findString("rhs"));
  }

  private Item createItem(List<String> lhs, @Nullable String rhs) {
    return new Item(
        lhs.stream().map(columnNames::indexOf).sorted().toList(),
        rhs == null ? Item.ROW_IDENTITY : columnNames.indexOf(rhs));
  }

  private void requireEqual(Object expected, Object actual, String field) {
    violations.requireEqual(expected, actual, Promise.EXACT_REPORT, result, field);
  }
}
