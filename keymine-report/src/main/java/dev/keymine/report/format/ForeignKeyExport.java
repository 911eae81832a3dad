package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Foreign keys as PostgreSQL constraints, dbt tests, a contract or a Mermaid diagram.
 *
 * @param fieldPaths for each column that is the field of a struct, its path
 * @param columnTypes the declared types under which the references were counted
 */
public record ForeignKeyExport(
    List<String> tables,
    List<Reference> references,
    Map<Column, List<String>> fieldPaths,
    Map<Column, String> columnTypes) {
  private static final String NOTICE = " Foreign keys that the data suggests: review before use.\n";

  /** A column of a table of the report. */
  public record Column(String table, String name) {}

  /** {@code duplicateCount} is the number of referenced rows that repeat the key of another one. */
  public record Reference(
      String table,
      List<String> columns,
      String referencedTable,
      List<String> referencedColumns,
      long orphanCount,
      long duplicateCount,
      boolean hasNulls,
      boolean repeatsValues) {
    String formatText() {
      return "%s (%s) -> %s (%s)"
          .formatted(
              Names.formatName(table),
              Names.formatNames(columns),
              Names.formatName(referencedTable),
              Names.formatNames(referencedColumns));
    }
  }

  /** Returns the constraints, after the unique constraints that they need. */
  public String formatSql() {
    Set<String> keys = new LinkedHashSet<>();
    StringBuilder constraints = new StringBuilder();
    for (Reference reference : references) {
      if (reference.duplicateCount > 0) {
        constraints.append(
            "-- Omitted, because the key has %s: %s\n"
                .formatted(
                    Phrases.formatCount(reference.duplicateCount, "duplicate", "duplicates"),
                    reference.formatText()));
        continue;
      }
      if (hasStructField(reference.table, reference.columns)
          || hasStructField(reference.referencedTable, reference.referencedColumns)) {
        constraints.append(
            "-- Omitted, because a constraint cannot name a struct field: "
                + reference.formatText()
                + "\n");
        continue;
      }
      String referencedTable = SqlIdentifiers.quote(TableName.parse(reference.referencedTable));
      keys.add(
          "ALTER TABLE %s ADD UNIQUE (%s);\n"
              .formatted(referencedTable, quoteColumns(reference.referencedColumns)));
      constraints.append(
          "ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s)%s\n"
              .formatted(
                  SqlIdentifiers.quote(TableName.parse(reference.table)),
                  quoteColumns(reference.columns),
                  referencedTable,
                  quoteColumns(reference.referencedColumns),
                  reference.orphanCount == 0
                      ? ";"
                      : " NOT VALID; -- "
                          + Phrases.formatCount(
                              reference.orphanCount, "orphan row", "orphan rows")));
    }
    return "--" + NOTICE + String.join("", keys) + constraints;
  }

  private boolean hasStructField(String table, List<String> columns) {
    return columns.stream().anyMatch(name -> fieldPaths.containsKey(new Column(table, name)));
  }

  /** A dbt model has no schema, so {@code eu.orders} and {@code us.orders} name one model. */
  private boolean hasAmbiguousModel(String table) {
    String model = TableName.parse(table).getSimpleName();
    return tables.stream()
        .anyMatch(other -> !other.equals(table) && ("." + other).endsWith("." + model));
  }

  private String formatDbtExpression(String table, String name) {
    return DbtNames.formatPath(fieldPaths.getOrDefault(new Column(table, name), List.of(name)));
  }

  private static String quoteColumns(List<String> names) {
    return names.stream().map(SqlIdentifiers::quote).collect(Collectors.joining(", "));
  }

  /**
   * Returns a properties file. A test fails once it has more orphans than now, and warns of fewer.
   */
  public String formatDbt() {
    StringBuilder notes = new StringBuilder("#" + NOTICE);
    Map<String, StringBuilder> testsByModel = new LinkedHashMap<>();
    for (Reference reference : references) {
      String model = TableName.parse(reference.table).getSimpleName();
      String referencedModel = TableName.parse(reference.referencedTable).getSimpleName();
      String column = reference.columns.getFirst();
      String field = reference.referencedColumns.getFirst();
      if (reference.columns.size() > 1) {
        notes.append(
            "# Omitted, because relationships takes one column: " + reference.formatText() + "\n");
      } else if (hasAmbiguousModel(reference.table)
          || hasAmbiguousModel(reference.referencedTable)) {
        notes.append(
            "# Omitted, because two tables have the same model name: "
                + reference.formatText()
                + "\n");
      } else if (Stream.of(model, referencedModel, column, field).anyMatch(DbtExport::isUnsafe)
          || referencedModel.contains("'")) {
        notes.append(
            "# Omitted, because dbt would evaluate a name as code: "
                + reference.formatText()
                + "\n");
      } else {
        boolean isStructField = hasStructField(reference.table, reference.columns);
        testsByModel
            .computeIfAbsent(
                model,
                _ -> new StringBuilder("  - name: " + Names.quote(model) + "\n    columns:\n"))
            .append(
                "      - name: "
                    + Names.quote(
                        isStructField ? formatDbtExpression(reference.table, column) : column)
                    + "\n")
            .append("        quote: " + !isStructField + "\n")
            .append("        data_tests:\n          - relationships:\n              arguments:\n")
            .append("                to: " + Names.quote("ref('" + referencedModel + "')") + "\n")
            .append(
                "                field: "
                    + Names.quote(formatDbtExpression(reference.referencedTable, field))
                    + "\n")
            .append(
                reference.orphanCount == 0
                    ? ""
                    : "              config: {error_if: \">" + reference.orphanCount + "\"}\n");
      }
    }
    return notes
        + "version: 2\nmodels:"
        + (testsByModel.isEmpty() ? " []\n" : "\n")
        + String.join("", testsByModel.values());
  }

  /** Returns the contract of the first table, and those of the others as comments. */
  public String formatContract() {
    StringBuilder text = new StringBuilder("#" + NOTICE);
    for (String table : tables) {
      String prefix = table.equals(tables.getFirst()) ? "" : "# ";
      List<Reference> own =
          references.stream().filter(reference -> reference.table.equals(table)).toList();
      if (prefix.isEmpty() || !own.isEmpty()) {
        text.append("\n# The contract of " + Names.formatName(table) + "\n");
        Set<String> entries = listTypeEntries(own);
        if (!entries.isEmpty()) {
          text.append(prefix + "column_types: {" + String.join(", ", entries) + "}\n");
        }
        text.append(prefix + "foreign_keys:\n");
      }
      for (Reference reference : own) {
        text.append(
            "%s  - {columns: %s, references: {%scolumns: %s}, max_violations: %d}\n"
                .formatted(
                    prefix,
                    ContractExport.formatList(reference.columns),
                    reference.referencedTable.equals(table)
                        ? ""
                        : "table: " + Names.quote(reference.referencedTable) + ", ",
                    ContractExport.formatList(reference.referencedColumns),
                    reference.orphanCount));
      }
    }
    return text.toString();
  }

  /** Returns the entries of {@code column_types} for references from one table. */
  private Set<String> listTypeEntries(List<Reference> own) {
    Set<String> entries = new LinkedHashSet<>();
    for (Reference reference : own) {
      Stream.concat(
              reference.columns.stream().map(name -> new Column(reference.table, name)),
              reference.referencedColumns.stream()
                  .map(name -> new Column(reference.referencedTable, name)))
          .filter(columnTypes::containsKey)
          .forEach(column -> {
            String table = column.table.equals(reference.table) ? "left" : column.table;
            entries.add(
                Names.quote(table + "." + column.name)
                    + ": "
                    + Names.quote(Objects.requireNonNull(columnTypes.get(column))));
          });
    }
    return entries;
  }

  /** Returns an entity-relationship diagram. A reference with orphans is a dashed line. */
  public String formatMermaid() {
    StringBuilder text = new StringBuilder("erDiagram\n");
    for (int index = 0; index < tables.size(); index++) {
      text.append("  t%d[%s]\n".formatted(index, quoteLabel(tables.get(index))));
    }
    for (Reference reference : references) {
      text.append(
          "  t%d %s%s%s t%d : %s\n"
              .formatted(
                  tables.indexOf(reference.table),
                  reference.repeatsValues ? "}o" : "|o",
                  reference.orphanCount > 0 ? ".." : "--",
                  reference.duplicateCount > 0
                      ? "o{"
                      : reference.hasNulls || reference.orphanCount > 0 ? "o|" : "||",
                  tables.indexOf(reference.referencedTable),
                  quoteLabel(String.join(", ", reference.columns))));
    }
    return text.toString();
  }

  /**
   * Mermaid reads HTML, Markdown and directives in a label, so punctuation becomes entity codes.
   */
  private static String quoteLabel(String label) {
    return label
        .codePoints()
        .mapToObj(point ->
            Character.isLetterOrDigit(point) || " _,.-".indexOf(point) >= 0
                ? Character.toString(point)
                : "#" + point + ";")
        .collect(Collectors.joining("", "\"", "\""));
  }
}
