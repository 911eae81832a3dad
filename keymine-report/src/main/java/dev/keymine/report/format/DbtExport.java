package dev.keymine.report.format;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The real keys that hold, as the data tests of a dbt properties file. */
final class DbtExport {
  /**
   * Names that dbt would evaluate: it renders values as Jinja, calls arguments that look like its
   * functions, and quotes identifiers without escaping.
   */
  private static final Pattern UNSAFE_NAME =
      Pattern.compile("[{}\"`\\\\\\p{Cc}]|^\\s*(env_var|ref|var|source|doc)\\s*\\(|^$");

  private DbtExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    // A model has no schema in its name.
    String modelName = options.getTable().getSimpleName();
    if (isUnsafe(modelName)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The table name " + Names.quote(modelName) + " is not a valid dbt model name");
    }
    ExportedKeys exported = ExportedKeys.select(reader, options.getExportCount());
    List<String> notes = exported.notes();
    StringBuilder columnTests = new StringBuilder();
    StringBuilder modelTests = new StringBuilder();
    for (ExportedKeys.Key key : exported.realKeys()) {
      if (key.columns().stream().anyMatch(DbtExport::isUnsafe)) {
        notes.add(
            "Omitted, because dbt would evaluate a column name as code: "
                + Names.formatNames(key.columns()));
      } else if (key.columns().size() == 1) {
        columnTests.append(formatColumnTest(reader, key));
      } else {
        modelTests.append(formatModelTest(reader, key));
      }
    }
    if (!modelTests.isEmpty()) {
      notes.add("Composite keys need the dbt_utils package.");
    }
    return Phrases.formatExportHeader(reader, "#", notes)
        + "version: 2\nmodels:\n  - name: "
        + Names.quote(modelName)
        + "\n"
        + (columnTests.isEmpty() ? "" : "    columns:\n" + columnTests)
        + (modelTests.isEmpty() ? "" : "    data_tests:\n" + modelTests);
  }

  static boolean isUnsafe(String name) {
    return UNSAFE_NAME.matcher(name).find();
  }

  private static String formatColumnTest(ResultReader reader, ExportedKeys.Key key) {
    return "      - name: "
        + formatColumns(reader, key)
        + "\n"
        + "        quote: "
        + !ExportedKeys.hasStructField(reader, key.columns())
        + "\n"
        + "        data_tests: "
        + (key.nullableColumns().isEmpty() ? "[unique, not_null]\n" : "[unique]\n");
  }

  /** Returns names for dbt to quote, or expressions if it would take a path for one identifier. */
  private static String formatColumns(ResultReader reader, ExportedKeys.Key key) {
    boolean hasStructField = ExportedKeys.hasStructField(reader, key.columns());
    return key.columns().stream()
        .map(name -> Names.quote(hasStructField ? formatExpression(reader, name) : name))
        .collect(Collectors.joining(", "));
  }

  private static String formatExpression(ResultReader reader, String name) {
    return DbtNames.formatPath(ExportedKeys.findColumn(reader, name).getPath());
  }

  private static String formatModelTest(ResultReader reader, ExportedKeys.Key key) {
    String test =
        "      - dbt_utils.unique_combination_of_columns:\n"
            + "          arguments:\n"
            + "            combination_of_columns: ["
            + formatColumns(reader, key)
            + "]\n"
            + "            quote_columns: "
            + !ExportedKeys.hasStructField(reader, key.columns())
            + "\n";
    if (!key.skipsNulls() || key.nullableColumns().isEmpty()) {
      return test;
    }
    // The test groups rows, which makes NULLs equal.
    String condition =
        key.nullableColumns().stream()
            .map(name -> formatExpression(reader, name) + " is not null")
            .collect(Collectors.joining(" and "));
    return test + "          config:\n            where: " + Names.quote(condition) + "\n";
  }
}
