package dev.keymine.client.json;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.TableReference;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of the options that name other tables. The option {@code tables} has the snapshot
 * of each table, which by default has the table's name.
 */
final class JoinJson {
  private static final ErrorLimit DEFAULT_MAX_ERROR = new ErrorLimit("1%");

  private JoinJson() {}

  /**
   * Reads the field {@code references} of a rule, whose columns by default are those of {@code
   * ownField}.
   */
  static TableReference decodeReference(JsonObject rule, String ownField, JsonObject tables) {
    JsonObject reference =
        rule.get("references") instanceof String table
            ? new JsonObject().set("table", table)
            : rule.getObject("references").allowOnly("table", "snapshot", "columns");
    if (Stream.of("table", "snapshot", "columns").noneMatch(reference::hasValue)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A foreign key or a join needs 'references', with a 'table' or 'columns'");
    }
    String table = reference.findString("table");
    String snapshot =
        table != null && tables.hasValue(table)
            ? tables.getString(table)
            : reference.findString("snapshot");
    return new TableReference(
        table == null ? snapshot : table,
        snapshot == null ? table : snapshot,
        reference.hasValue("columns")
            ? ContractJson.decodeNames(reference, "columns")
            : ContractJson.decodeNames(rule, ownField));
  }

  /** Adds the field {@code references} to {@code encoded}, if {@code rule} has it. */
  static JsonObject addReference(JsonObject encoded, Rule rule) {
    return rule.references() == null
        ? encoded
        : encoded.set("references", ReportJson.encodeRecord(rule.references()));
  }

  static Rule decodeJoin(JsonObject join, JsonObject tables) {
    join.allowOnly("columns", "references");
    return new Rule(ContractJson.decodeNames(join, "columns"), null)
        .withReferences(decodeReference(join, "columns", tables));
  }

  static JsonObject encodeJoin(Rule join) {
    return addReference(new JsonObject().set("columns", join.lhs()), join);
  }

  static RuleTask.Inclusions decodeSearch(JsonObject search, JsonObject tables) {
    search.allowOnly("tables", "max_error", "keys", "profile_keys");
    return new RuleTask.Inclusions(
        new ForeignKeySearch(
            search.getStrings("tables").stream()
                .map(name ->
                    new ForeignKeySearch.Table(
                        name, Objects.requireNonNullElse(tables.findString(name), name)))
                .distinct()
                .toList(),
            search.getObjects("keys").stream()
                .map(key -> key.allowOnly("table", "columns"))
                .map(key ->
                    new ForeignKeySearch.Key(key.getString("table"), key.getStrings("columns")))
                .toList(),
            !search.hasValue("profile_keys") || search.getBoolean("profile_keys")),
        search.hasValue("max_error")
            ? ContractJson.decodeLimit(search, "max_error")
            : DEFAULT_MAX_ERROR);
  }

  static JsonObject addSearch(JsonObject options, RuleTask.Inclusions inclusions) {
    ForeignKeySearch search = inclusions.search();
    JsonObject tables = new JsonObject();
    search.tables().forEach(table -> tables.set(table.name(), table.snapshot()));
    return options
        .set("tables", tables)
        .set(
            "foreign_keys",
            new JsonObject()
                .set("tables", List.copyOf(tables.keySet()))
                .set("max_error", inclusions.maxError().text())
                .set("keys", search.keys().stream().map(ReportJson::encodeRecord).toList())
                .set("profile_keys", search.usesProfiles()));
  }

  /** Refuses a misspelled name, which would leave its table with the default snapshot. */
  static void checkTablesUsed(JsonObject tables, @Nullable RuleTask task) {
    Set<String> unusedNames = new LinkedHashSet<>(tables.keySet());
    if (task != null) {
      task.listReferencingRules()
          .forEach(rule -> unusedNames.remove(Objects.requireNonNull(rule.references()).table()));
      if (task.inclusions() != null) {
        task.inclusions().search().tables().forEach(table -> unusedNames.remove(table.name()));
      }
    }
    if (!unusedNames.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The tables " + unusedNames + " are given a snapshot, but nothing references them");
    }
  }
}
