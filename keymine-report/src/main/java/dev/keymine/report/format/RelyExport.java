package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The real keys as RELY constraints. A warehouse does not enforce them, and yet drops joins and
 * aggregations on their word, so keys with NULLs are left out.
 */
enum RelyExport {
  SNOWFLAKE {
    // An unquoted name is stored in upper case, and the quotes allow a reserved word.
    @Override
    String quoteName(String name) {
      String stored =
          name.matches("[A-Za-z_][A-Za-z0-9_$]*") ? name.toUpperCase(Locale.ROOT) : name;
      return '"' + stored.replace("\"", "\"\"") + '"';
    }
  },
  DATABRICKS {
    @Override
    String quoteName(String name) {
      return '`' + name.replace("`", "``") + '`';
    }
  };

  abstract String quoteName(String name);

  String format(ResultReader reader, FormatOptions options) {
    ExportedKeys keys = ExportedKeys.select(reader, options.getExportCount());
    String alterTable = "ALTER TABLE " + options.getTable().quoteParts(this::quoteName);
    StringBuilder sql = new StringBuilder();
    Optional<List<String>> primaryKey =
        keys.rules()
            .findPrimaryKey(column -> findOmission(reader, List.of(column.name()), true) == null);
    primaryKey.ifPresent(key -> {
      key.forEach(
          name -> sql.append(alterTable + " ALTER COLUMN " + quoteName(name) + " SET NOT NULL;\n"));
      sql.append(alterTable + " ADD PRIMARY KEY " + quoteColumns(key) + " RELY;\n");
    });
    for (ExportedKeys.Key key : keys.realKeys()) {
      boolean primary = key.columns().equals(primaryKey.orElse(null));
      String omission = findOmission(reader, key.columns(), primary);
      if (omission != null) {
        keys.notes().add("Omitted, because " + omission + ": " + Names.formatNames(key.columns()));
      } else if (!primary) {
        sql.append(alterTable + " ADD UNIQUE " + quoteColumns(key.columns()) + " RELY;\n");
      }
    }
    return Phrases.formatExportHeader(reader, "--", keys.notes()) + sql;
  }

  private String quoteColumns(List<String> names) {
    return names.stream().map(this::quoteName).collect(Collectors.joining(", ", "(", ")"));
  }

  private @Nullable String findOmission(ResultReader reader, List<String> key, boolean primary) {
    if (key.stream().anyMatch(name -> ExportedKeys.findColumn(reader, name).nullCount() > 0)) {
      return "it has NULLs";
    } else if (ExportedKeys.hasStructField(reader, key)) {
      return "a constraint cannot name a struct field";
    } else if (this == DATABRICKS && !primary) {
      return "a table has one primary key";
    }
    // Both systems substitute variables in a script before they parse it.
    return key.stream().anyMatch(name -> name.matches("(?s)|.*(\\$\\{|&[\\w{]|<%|\\p{Cc}).*"))
        ? "a client would expand or refuse a column name"
        : null;
  }
}
