package dev.keymine.api;

import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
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

  private JobColumnTypes() {}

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

  /** Returns the types of the columns of {@code where}, which selects files of the first table. */
  public static Map<String, String> selectForFilter(JobOptions options, @Nullable String where) {
    return selectTypes(options.columnTypes(), List.of(OWN_NAME), listColumnNames("--where", where));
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
      String prefix = reference.snapshot() == null ? "" : reference.snapshot() + ".";
      selectTypes(types, listNames(reference), reference.columns())
          .forEach((name, type) -> selected.put(prefix + name, type));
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
        names.addAll(task.contract() == null ? List.of("right") : List.of());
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
