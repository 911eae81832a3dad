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
  private final StringBuilder sql = new StringBuilder();
  private final Set<String> usedNames = new HashSet<>();

  private DecompositionExport(ResultReader reader, FormatOptions options) {
    this.reader = reader;
    sourceName = options.getTable();
    maxTableCount = options.top() == 0 ? Summary.DEFAULT_GROUP_COUNT : options.top();
    // Asking for fewer tables must not omit constraints.
    keys = ExportedKeys.select(reader, Math.max(options.top(), FormatOptions.DEFAULT_EXPORT_COUNT));
    decomposition =
        Decomposition.create(
            reader,
            maxTableCount,
            options.choices(),
            keys.realKeys().stream().map(Summary.Key::columns).toList());
    identifiers = new SqlIdentifiers(reader);
    limits = new IndexLimits(reader.getHeader().columns());
    usedNames.add(SqlIdentifiers.truncate(sourceName.getSimpleName(), ""));
  }

  static String format(ResultReader reader, FormatOptions options) {
    DecompositionExport export = new DecompositionExport(reader, options);
    if (export.decomposition.tables().isEmpty()) {
      String reason =
          reader.getHeader().keysOnly()
              ? "dependencies were not searched."
              : "no real dependency has an identifier without NULLs as its LHS that repeats enough to save space outside the keys.";
      return Phrases.formatExportHeader(reader, "--", List.of("No decomposition: " + reason))
          + export.formatAccidentalKeys();
    }
    export.appendStatements();
    List<String> notes = new ArrayList<>();
    notes.add("A lossless decomposition. Steer it with --extract A,B, --keep A,B and --top N.");
    if (options.choices().extractedKeys().isEmpty()
        && export.decomposition.tables().size() + export.decomposition.accidentalKeys().size()
            >= export.maxTableCount) {
      notes.add("Limited to the top " + export.maxTableCount + " left-hand sides; more may exist.");
    }
    notes.addAll(export.keys.notes());
    return Phrases.formatExportHeader(reader, "--", notes)
        + export.formatAccidentalKeys()
        + export.sql;
  }

  private String formatAccidentalKeys() {
    return decomposition.accidentalKeys().stream()
        .map(key ->
            "-- Not extracted, because chance explains what it determines: "
                + Names.formatNames(listNames(key))
                + "\n")
        .collect(Collectors.joining());
  }

  private void appendStatements() {
    List<Decomposition.Table> tables = decomposition.tables();
    List<TableName> names = new ArrayList<>();
    for (Decomposition.Table table : tables) {
      List<String> key = listNames(table.keyColumns());
      names.add(
          reserveName(
              key.stream()
                  .map(name -> KEY_SUFFIX.matcher(name).replaceFirst(""))
                  .collect(Collectors.joining("_"))));
      appendTable(
          names.getLast(),
          table.rowCount() < 0
              ? "One row for each value of its key"
              : Phrases.formatCount(table.rowCount(), "row", "rows"),
          "DISTINCT ",
          table.columns(),
          Optional.of(key));
      for (String column : listNames(table.uniqueColumns())) {
        appendUnique(names.getLast(), List.of(column));
      }
    }
    BitSet mainColumns = decomposition.mainColumns();
    names.add(reserveName("main"));
    appendTable(
        names.getLast(),
        "One row for each source row",
        "",
        mainColumns,
        decomposition.primaryKey());
    decomposition.uniqueKeys().forEach(key -> appendUnique(names.getLast(), listNames(key)));
    sql.append('\n');
    for (int i = 0; i < tables.size(); i++) {
      appendForeignKey(names, i);
    }
    sql.append("\n-- Equal to the source table.\nCREATE VIEW ")
        .append(SqlIdentifiers.quote(reserveName("joined")))
        .append(" AS\n  SELECT ")
        .append(identifiers.quoteColumns(reader.getColumnNames()))
        .append("\n  FROM ")
        .append(SqlIdentifiers.quote(names.getLast()));
    for (int i = tables.size() - 1; i >= 0; i--) {
      sql.append(
          "\n  JOIN "
              + SqlIdentifiers.quote(names.get(i))
              + " USING ("
              + quoteColumns(tables.get(i).keyColumns())
              + ")");
    }
    sql.append(";\n");
  }

  private void appendTable(
      TableName name,
      String comment,
      String quantifier,
      BitSet columns,
      Optional<List<String>> primaryKey) {
    sql.append("\n-- " + comment + ".\nCREATE TABLE " + SqlIdentifiers.quote(name) + " AS\n")
        .append("  SELECT " + quantifier + formatSelectList(columns) + "\n")
        .append("  FROM " + SqlIdentifiers.quote(sourceName) + ";\n");
    appendNotNull(name, columns);
    primaryKey.ifPresent(key ->
        sql.append(SqlExport.formatKeyConstraint(identifiers, limits, name, "PRIMARY KEY", key)));
  }

  private void appendUnique(TableName name, List<String> key) {
    String constraint = "UNIQUE" + SqlExport.formatNullsClause(reader, key);
    sql.append(SqlExport.formatKeyConstraint(identifiers, limits, name, constraint, key));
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
