package dev.keymine.api;

import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.expression.Condition;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link JobOptions#columnTypes} to the tables of a job. {@code COLUMN} names the column of
 * every table, and {@code TABLE.COLUMN} overrides that for one. The job's own table is also called
 * {@code left}, and the other one of a join or a listing {@code right}.
 */
public final class JobColumnTypes {
  private static final String OWN_NAME = "left";
  private static final String OTHER_NAME = "right";

  private JobColumnTypes() {}

  /**
   * Returns a contract's types and the job's, whose {@code COLUMN} replaces {@code TABLE.COLUMN}.
   */
  public static Map<String, String> mergeTypes(
      @Nullable RuleTask task, Map<String, String> contractTypes, Map<String, String> jobTypes) {
    Set<String> tableNames = new LinkedHashSet<>(List.of(OWN_NAME));
    if (task != null) {
      task.listReferencingRules()
          .forEach(rule -> tableNames.addAll(listNames(Objects.requireNonNull(rule.references()))));
    }
    Map<String, String> merged = new TreeMap<>(contractTypes);
    tableNames.forEach(
        table -> jobTypes.keySet().forEach(name -> merged.remove(table + "." + name)));
    merged.putAll(jobTypes);
    return ColumnTypes.checkTypes(merged);
  }

  /** Returns the {@code schema} of the job's own table, with the types that conditions can use. */
  public static TableSchema declareTypes(JobOptions options, TableSchema schema) {
    return schema.addColumnTypes(
        selectTypes(options.columnTypes(), List.of(OWN_NAME), schema.listNames()));
  }

  /** Throws {@code INVALID_ARGUMENT} for a name that no table of {@code snapshots} has. */
  public static JobSnapshots declareTypes(JobOptions options, JobSnapshots snapshots) {
    if (options.columnTypes().isEmpty()) {
      return snapshots;
    }
    Set<String> columnNames = new LinkedHashSet<>();
    Set<String> unusedNames = new LinkedHashSet<>(options.columnTypes().keySet());
    List<Snapshot> declared = new ArrayList<>();
    for (Snapshot snapshot :
        Stream.concat(Stream.of(snapshots.own()), snapshots.referenced().stream()).toList()) {
      List<String> tableNames = listTableNames(options, snapshot.name(), snapshots.own().name());
      List<String> names = snapshot.schema().listNames();
      names.forEach(name -> checkSingleType(options.columnTypes(), tableNames, name));
      columnNames.addAll(names);
      tableNames.forEach(table -> names.forEach(name -> unusedNames.remove(table + "." + name)));
      declared.add(
          snapshot.withSchema(
              snapshot
                  .schema()
                  .addColumnTypes(selectTypes(options.columnTypes(), tableNames, names))));
    }
    ColumnTypes.checkNames(unusedNames, columnNames);
    return new JobSnapshots(declared.getFirst(), declared.subList(1, declared.size()));
  }

  /** A table has one schema, even if the job has several {@code tableNames} for it. */
  private static void checkSingleType(
      Map<String, String> types, List<String> tableNames, String columnName) {
    List<String> keys =
        new ArrayList<>(
            tableNames.stream()
                .map(table -> table + "." + columnName)
                .distinct()
                .filter(types::containsKey)
                .toList());
    // In a self-join, COLUMN declares the side that has no TABLE.COLUMN.
    if (tableNames.containsAll(List.of(OWN_NAME, OTHER_NAME))
        && types.containsKey(columnName)
        && keys.contains(OWN_NAME + "." + columnName)
            != keys.contains(OTHER_NAME + "." + columnName)) {
      keys.add(columnName);
    }
    if (keys.stream().map(types::get).distinct().count() > 1) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s declare two types for one column of one table".formatted(String.join(" and ", keys)));
    }
  }

  /** Returns the types of the columns of {@code where}, which selects files of the first table. */
  public static Map<String, String> selectForFilter(JobOptions options, @Nullable String where) {
    return selectTypes(options.columnTypes(), List.of(OWN_NAME), listColumnNames("--where", where));
  }

  /** Returns the declarations of {@link #selectForFilter} in the form {@code left.COLUMN=TYPE}. */
  public static List<String> formatFilterTypes(JobOptions options, @Nullable String where) {
    return selectForFilter(options, where).entrySet().stream()
        .map(entry -> OWN_NAME + "." + entry.getKey() + "=" + entry.getValue())
        .sorted()
        .toList();
  }

  /**
   * Returns those of a check's {@code types} that the listing of {@code rule} needs. It names the
   * referenced table by its snapshot.
   */
  public static Map<String, String> selectForListing(Map<String, String> types, Rule rule) {
    List<String> names = new ArrayList<>(listColumnNames("where", rule.settings().where()));
    Map<String, String> selected = new TreeMap<>();
    TableReference reference = rule.references();
    if (reference != null) {
      names.addAll(rule.lhs());
      if (reference.snapshot() == null) {
        names.addAll(reference.columns());
      } else {
        selectTypes(types, listNames(reference), reference.columns())
            .forEach((name, type) -> selected.put(reference.snapshot() + "." + name, type));
      }
    }
    String ownPrefix =
        types.keySet().stream().anyMatch(name -> name.startsWith(OWN_NAME + "."))
            ? OWN_NAME + "."
            : "";
    selectTypes(types, List.of(OWN_NAME), names)
        .forEach((name, type) -> selected.put(ownPrefix + name, type));
    return selected;
  }

  private static List<String> listColumnNames(String optionName, @Nullable String where) {
    return where == null
        ? List.of()
        : Condition.parseText(optionName, where).streamColumnNames().toList();
  }

  /** Returns the types of {@code columnNames}, by column, in a table with {@code tableNames}. */
  private static Map<String, String> selectTypes(
      Map<String, String> types, List<String> tableNames, List<String> columnNames) {
    Map<String, String> selected = new HashMap<>();
    for (String name : columnNames) {
      Stream.concat(tableNames.stream().map(table -> table + "." + name), Stream.of(name))
          .filter(types::containsKey)
          .findFirst()
          .ifPresent(key -> selected.put(name, types.get(key)));
    }
    return selected;
  }

  /** Returns the names by which the task of {@code options} knows the snapshot {@code name}. */
  private static List<String> listTableNames(JobOptions options, String name, String ownName) {
    RuleTask task = Objects.requireNonNull(options.task());
    List<String> names = new ArrayList<>();
    if (name.equals(ownName)) {
      names.addAll(task.join() != null ? List.of(OWN_NAME, name) : List.of(OWN_NAME));
    }
    for (Rule rule : task.listReferencingRules()) {
      TableReference reference = Objects.requireNonNull(rule.references());
      if (name.equals(Objects.requireNonNullElse(reference.snapshot(), ownName))) {
        names.addAll(task.contract() == null ? List.of(OTHER_NAME) : List.of());
        names.addAll(listNames(reference));
      }
    }
    if (task.inclusions() != null) {
      task.inclusions().search().listTables(ownName).stream()
          .filter(table -> table.snapshot().equals(name))
          .forEach(table -> names.addAll(List.of(table.name(), name)));
    }
    return names;
  }

  private static List<String> listNames(TableReference reference) {
    return Stream.concat(
            Stream.ofNullable(reference.table()), Stream.ofNullable(reference.snapshot()))
        .toList();
  }
}
