package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.List;
import java.util.Optional;

/** The real keys that hold, as PostgreSQL constraints. */
final class SqlExport {
  private SqlExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    ExportedKeys exported = ExportedKeys.select(reader, options.getExportCount());
    List<ExportedKeys.Key> keys = exported.realKeys();
    SqlIdentifiers identifiers = new SqlIdentifiers(reader);
    Optional<List<String>> primaryKey =
        exported.rules().findPrimaryKey(column -> !column.isStructField());
    IndexLimits limits = new IndexLimits(reader.getHeader().columns());
    List<String> notes = exported.notes();
    if (primaryKey.isEmpty() && !keys.isEmpty()) {
      boolean hasBrokenKey =
          exported.rules().listKeys().stream().anyMatch(key -> key.violationCount() > 0);
      notes.add(
          "No PRIMARY KEY: every real key %scontains a NULL or a struct field."
              .formatted(hasBrokenKey ? "is broken, or " : ""));
    }
    StringBuilder sql = new StringBuilder(Phrases.formatExportHeader(reader, "--", notes));
    primaryKey.ifPresent(key ->
        sql.append(
            formatKeyConstraint(identifiers, limits, options.getTable(), "PRIMARY KEY", key)));
    for (ExportedKeys.Key key : keys) {
      if (!key.columns().equals(primaryKey.orElse(null))) {
        String nullsClause = formatNullsClause(key);
        // A constraint cannot name the field of a composite column, but an index can.
        sql.append(
            ExportedKeys.hasStructField(reader, key.columns())
                    && limits.findExceededLimit(key.columns()).isEmpty()
                ? "CREATE UNIQUE INDEX ON %s (%s)%s;\n"
                    .formatted(
                        SqlIdentifiers.quote(options.getTable()),
                        identifiers.formatExpressions(key.columns()),
                        nullsClause)
                : formatKeyConstraint(
                    identifiers,
                    limits,
                    options.getTable(),
                    "UNIQUE" + nullsClause,
                    key.columns()));
      }
    }
    return sql.toString();
  }

  /** Plain UNIQUE treats NULLs as distinct, and would enforce less than was verified. */
  static String formatNullsClause(ExportedKeys.Key key) {
    return key.skipsNulls() || key.nullableColumns().isEmpty() ? "" : " NULLS NOT DISTINCT";
  }

  /**
   * Leaves the constraint unnamed, since the server then chooses a name that is unique and fits.
   */
  static String formatKeyConstraint(
      SqlIdentifiers identifiers,
      IndexLimits limits,
      TableName tableName,
      String constraint,
      List<String> columns) {
    Optional<String> exceededLimit = limits.findExceededLimit(columns);
    if (exceededLimit.isPresent()) {
      return "-- Omitted, because "
          + exceededLimit.get()
          + ": "
          + Names.formatNames(columns)
          + "\n";
    }
    return "ALTER TABLE "
        + SqlIdentifiers.quote(tableName)
        + " ADD "
        + constraint
        + " ("
        + identifiers.quoteColumns(columns)
        + ");\n";
  }
}
