package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import java.util.List;
import java.util.Optional;

/** The top-ranked keys as PostgreSQL constraints. */
final class SqlExport {
  private SqlExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    ExportedKeys exported = ExportedKeys.select(reader, options.getExportCount());
    List<Summary.Key> keys = exported.realKeys();
    SqlIdentifiers identifiers = new SqlIdentifiers(reader.getColumnNames());
    Optional<List<String>> primaryKey = KeyRanker.findPrimaryKey(reader);
    IndexLimits limits = new IndexLimits(reader.getHeader().columns());
    List<String> notes = exported.notes();
    if (primaryKey.isEmpty() && keys.stream().anyMatch(key -> !key.nullableColumns().isEmpty())) {
      notes.add("No PRIMARY KEY: every real key contains a NULL.");
    }
    StringBuilder sql = new StringBuilder(Phrases.formatExportHeader(reader, "--", notes));
    primaryKey.ifPresent(key ->
        sql.append(
            formatKeyConstraint(identifiers, limits, options.tableName(), "PRIMARY KEY", key)));
    for (Summary.Key key : keys) {
      if (!key.columns().equals(primaryKey.orElse(null))) {
        // Plain UNIQUE treats NULLs as distinct, and would enforce less than was verified.
        boolean nullsEqual =
            !reader.getHeader().nullsDistinct() && !key.nullableColumns().isEmpty();
        String constraint = nullsEqual ? "UNIQUE NULLS NOT DISTINCT" : "UNIQUE";
        sql.append(
            formatKeyConstraint(
                identifiers, limits, options.tableName(), constraint, key.columns()));
      }
    }
    return sql.toString();
  }

  /**
   * Leaves the constraint unnamed, since the server then chooses a name that is unique and fits.
   */
  static String formatKeyConstraint(
      SqlIdentifiers identifiers,
      IndexLimits limits,
      String tableName,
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
