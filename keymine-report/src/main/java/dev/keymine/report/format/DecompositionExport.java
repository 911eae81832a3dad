package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Decomposition;
import dev.keymine.report.rank.Summary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A {@link Decomposition} as PostgreSQL statements that leave the source table unchanged. */
final class DecompositionExport {
  private static final Pattern KEY_SUFFIX = Pattern.compile("(?i)(?<=.)[_ ](id|key|sk)$");

  private final ResultReader reader;
  private final TableName sourceName;
  private final int maxTableCount;
  private final ExportedKeys keys;
  private final Decomposition decomposition;
  private final SqlIdentifiers identifiers;
  private final IndexLimits limits;
  private final BitSet allColumns = new BitSet();
  private final StringBuilder sql = new StringBuilder();
  private final Set<String> usedNames = new HashSet<>();

  private DecompositionExport(ResultReader reader, FormatOptions options) {
    this.reader = reader;
    sourceName = options.getTable();
    maxTableCount = options.top() == 0 ? Summary.DEFAULT_GROUP_COUNT : options.top();
    // Asking for fewer tables must not omit constraints.
    keys = ExportedKeys.select(reader, Math.max(options.top(), FormatOptions.DEFAULT_EXPORT_COUNT));
    decomposition = Decomposition.create(reader, keys.rules(), maxTableCount, options.choices());
    allColumns.set(0, reader.getColumnNames().size());
    identifiers = new SqlIdentifiers(reader);
    limits = new IndexLimits(reader.getHeader().columns());
    usedNames.add(SqlIdentifiers.truncate(sourceName.getSimpleName(), ""));
  }

  static String format(ResultReader reader, FormatOptions options) {
    DecompositionExport export = new DecompositionExport(reader, options);
    if (export.decomposition.tables().isEmpty()) {
      String reason =
          reader.getHeader().keysOnly() || reader.getCheckedLevel() < 1
              ? "dependencies were not searched."
              : "no real dependency has an identifier with few NULLs as its LHS that repeats enough to save space outside the keys.";
      List<String> notes = ExportedKeys.createNotes(export.keys.rules().findKeyOmission());
      notes.add("No decomposition: " + reason);
      return Phrases.formatExportHeader(reader, "--", notes);
    }
    export.appendStatements();
    List<String> notes = new ArrayList<>();
    notes.add("A lossless decomposition. Steer it with --extract A,B, --keep A,B and --top N.");
    if (options.choices().extractedKeys().isEmpty()
        && export.decomposition.tables().size() >= export.maxTableCount) {
      notes.add("Limited to the top " + export.maxTableCount + " left-hand sides; more may exist.");
    }
    notes.addAll(export.keys.notes());
    return Phrases.formatExportHeader(reader, "--", notes) + export.sql;
  }

  private void appendStatements() {
    List<Decomposition.Table> tables = decomposition.tables();
    List<TableName> names = new ArrayList<>();
    for (Decomposition.Table table : tables) {
      names.add(
          reserveName(
              listNames(table.keyColumns()).stream()
                  .map(name -> KEY_SUFFIX.matcher(name).replaceFirst(""))
                  .collect(Collectors.joining("_"))));
      appendDimension(names.getLast(), table);
    }
    names.add(reserveName("main"));
    boolean hasExceptions = tables.stream().anyMatch(Decomposition.Table::hasExceptions);
    BitSet mainColumns = decomposition.mainColumns();
    appendTable(
        names.getLast(),
        "One row for each source row" + (hasExceptions ? " that is no exception" : ""),
        hasExceptions
            ? formatMatches(names, mainColumns, "IS TRUE")
            : formatSelect("", mainColumns),
        mainColumns,
        decomposition.primaryKey());
    for (ExportedKeys.Key key : keys.realKeys()) {
      // The other tables enforce that a key with an alternate identifier follows from these.
      if (!key.columns().equals(decomposition.primaryKey().orElse(null))
          && listNames(mainColumns).containsAll(key.columns())) {
        appendUnique(names.getLast(), key.columns(), SqlExport.formatNullsClause(key));
      }
    }
    Optional<TableName> exceptionsName =
        hasExceptions ? Optional.of(appendExceptions(names)) : Optional.empty();
    sql.append('\n');
    for (int i = 0; i < tables.size(); i++) {
      appendForeignKey(names, i);
    }
    appendView(names, exceptionsName);
  }

  private void appendDimension(TableName name, Decomposition.Table table) {
    List<String> key = listNames(table.keyColumns());
    String comment =
        table.rowCount() < 0
            ? "One row for each value of its key"
            : Phrases.formatCount(table.rowCount(), "row", "rows");
    appendTable(
        name,
        comment + (table.hasExceptions() ? ", with the values that most source rows have" : ""),
        table.hasExceptions() ? formatMajority(table) : formatSelect("DISTINCT ", table.columns()),
        table.columns(),
        Optional.of(key));
    listNames(table.uniqueColumns()).forEach(column -> appendUnique(name, List.of(column), ""));
  }

  /** Of equally frequent values, it takes the lowest, and any value before NULL. */
  private String formatMajority(Decomposition.Table table) {
    String key = quoteColumns(table.keyColumns());
    String columns = quoteColumns(table.columns());
    String condition =
        listNames(table.keyColumns()).stream()
            .map(name -> SqlIdentifiers.quote(name) + " IS NOT NULL")
            .collect(Collectors.joining(" AND "));
    return "SELECT DISTINCT ON (%s) %s\n  FROM %s\n  WHERE %s\n  GROUP BY %s\n  ORDER BY %s, count(*) DESC, %s"
        .formatted(
            key,
            columns,
            formatSource(table.columns()),
            condition,
            columns,
            key,
            qualifyColumns(table.columns()));
  }

  private TableName appendExceptions(List<TableName> names) {
    TableName name = reserveName("exceptions");
    appendTable(
        name,
        "The source rows that differ from their row of one of these tables, or have none",
        formatMatches(names, allColumns, "IS NOT TRUE"),
        allColumns,
        Optional.empty());
    return name;
  }

  /**
   * Returns a query for the source rows that equal their row of each table with exceptions, or for
   * the others. The joins have only the keys: with further conditions PostgreSQL expects one row,
   * and chooses nested loops that take minutes for a million.
   */
  private String formatMatches(List<TableName> names, BitSet columns, String truthTest) {
    StringBuilder query =
        new StringBuilder(
            "SELECT " + qualifyColumns(columns) + "\n  FROM " + formatSource(allColumns));
    List<String> comparisons = new ArrayList<>();
    for (int i = 0; i < decomposition.tables().size(); i++) {
      Decomposition.Table table = decomposition.tables().get(i);
      if (table.hasExceptions()) {
        String alias = "t" + (i + 1);
        query
            .append("\n  LEFT JOIN " + SqlIdentifiers.quote(names.get(i)) + " " + alias + " ON ")
            .append(String.join(" AND ", listComparisons(alias, table, table.keyColumns())));
        comparisons.addAll(listComparisons(alias, table, table.columns()));
      }
    }
    return query + "\n  WHERE (" + String.join("\n    AND ", comparisons) + ") " + truthTest;
  }

  private List<String> listComparisons(String alias, Decomposition.Table table, BitSet columns) {
    return columns.stream()
        .mapToObj(column ->
            "%1$s.%2$s %3$s source.%2$s"
                .formatted(
                    alias,
                    SqlIdentifiers.quote(reader.getColumnNames().get(column)),
                    table.keyColumns().get(column) ? "=" : "IS NOT DISTINCT FROM"))
        .toList();
  }

  /** Returns the relation {@code source}, in which each of {@code columns} has its own name. */
  private String formatSource(BitSet columns) {
    String table = SqlIdentifiers.quote(sourceName);
    return ExportedKeys.hasStructField(reader, listNames(columns))
        ? "(SELECT " + formatSelectList(columns) + " FROM " + table + ") source"
        : table + " source";
  }

  private String formatSelect(String quantifier, BitSet columns) {
    return "SELECT "
        + quantifier
        + formatSelectList(columns)
        + "\n  FROM "
        + SqlIdentifiers.quote(sourceName);
  }

  private void appendView(List<TableName> names, Optional<TableName> exceptionsName) {
    String select = "\n  SELECT " + quoteColumns(allColumns) + "\n  FROM ";
    sql.append("\n-- Equal to the source table.\nCREATE VIEW ")
        .append(SqlIdentifiers.quote(reserveName("joined")) + " AS")
        .append(select + SqlIdentifiers.quote(names.getLast()));
    for (int i = decomposition.tables().size() - 1; i >= 0; i--) {
      sql.append("\n  JOIN " + SqlIdentifiers.quote(names.get(i)))
          .append(" USING (" + quoteColumns(decomposition.tables().get(i).keyColumns()) + ")");
    }
    exceptionsName.ifPresent(
        name -> sql.append("\n  UNION ALL" + select + SqlIdentifiers.quote(name)));
    sql.append(";\n");
  }

  private void appendTable(
      TableName name,
      String comment,
      String query,
      BitSet columns,
      Optional<List<String>> primaryKey) {
    sql.append(
        "\n-- "
            + comment
            + ".\nCREATE TABLE "
            + SqlIdentifiers.quote(name)
            + " AS\n  "
            + query
            + ";\n");
    appendNotNull(name, columns);
    primaryKey.ifPresent(key ->
        sql.append(SqlExport.formatKeyConstraint(identifiers, limits, name, "PRIMARY KEY", key)));
  }

  private void appendUnique(TableName name, List<String> key, String nullsClause) {
    sql.append(
        SqlExport.formatKeyConstraint(identifiers, limits, name, "UNIQUE" + nullsClause, key));
  }

  private String qualifyColumns(BitSet columns) {
    return listNames(columns).stream()
        .map(name -> "source." + SqlIdentifiers.quote(name))
        .collect(Collectors.joining(", "));
  }

  /** A struct field becomes a column of its own. */
  private String formatSelectList(BitSet columns) {
    return columns.stream()
        .mapToObj(reader.getHeader().columns()::get)
        .map(column ->
            identifiers.formatExpression(column.name())
                + (column.isStructField()
                    ? " AS " + identifiers.quoteColumns(List.of(column.name()))
                    : ""))
        .collect(Collectors.joining(", "));
  }

  private void appendNotNull(TableName name, BitSet columns) {
    String actions =
        columns.stream()
            .mapToObj(reader.getHeader().columns()::get)
            .filter(column -> column.nullCount() == 0)
            .map(column -> "\n  ALTER " + SqlIdentifiers.quote(column.name()) + " SET NOT NULL")
            .collect(Collectors.joining(","));
    if (!actions.isEmpty()) {
      sql.append("ALTER TABLE " + SqlIdentifiers.quote(name) + actions + ";\n");
    }
  }

  /** Refers to table {@code index} from the first later table that has its whole key, if any. */
  private void appendForeignKey(List<TableName> names, int index) {
    List<Decomposition.Table> tables = decomposition.tables();
    BitSet key = tables.get(index).keyColumns();
    if (limits.findExceededLimit(listNames(key)).isPresent()) {
      return;
    }
    for (int i = index + 1; i < names.size(); i++) {
      BitSet columns = i < tables.size() ? tables.get(i).columns() : decomposition.mainColumns();
      if (key.stream().allMatch(columns::get)) {
        sql.append(
                "ALTER TABLE "
                    + SqlIdentifiers.quote(names.get(i))
                    + " ADD FOREIGN KEY ("
                    + quoteColumns(key))
            .append(") REFERENCES " + SqlIdentifiers.quote(names.get(index)) + ";\n");
        return;
      }
    }
  }

  private TableName reserveName(String qualifier) {
    String preferred = sourceName.getSimpleName() + "_" + qualifier;
    String name = SqlIdentifiers.truncate(preferred, "");
    for (int number = 2; !usedNames.add(name); number++) {
      name = SqlIdentifiers.truncate(preferred, "_" + number);
    }
    return sourceName.withSimpleName(name);
  }

  private List<String> listNames(BitSet columns) {
    return Names.getNames(reader.getColumnNames(), columns.stream().toArray());
  }

  private String quoteColumns(BitSet columns) {
    return identifiers.quoteColumns(listNames(columns));
  }
}
