package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link ViolationFile} as CSV. NULL is an empty field, and all text is quoted. */
public final class ViolationCsv {
  private static final List<String> POSITION_COLUMNS = List.of("_group", "_shard", "_row", "_keep");

  /** Text that a spreadsheet would evaluate, or would be taken for such text once it is marked. */
  private static final Pattern FORMULA =
      Pattern.compile("'*(?![+-][0-9.]+([eE][+-]?[0-9]+)?\\z)[=+\\-@\t\r]");

  private ViolationCsv() {}

  /** Returns the output's columns. One of the first four gets more underscores if it is taken. */
  public static List<String> listColumns(List<String> tableColumns) {
    List<String> columns = new ArrayList<>();
    for (String name : POSITION_COLUMNS) {
      String unusedName = name;
      while (tableColumns.contains(unusedName)) {
        unusedName = "_" + unusedName;
      }
      columns.add(unusedName);
    }
    columns.addAll(tableColumns);
    return columns;
  }

  /** Writes the header and {@code rows}, and flushes {@code output} without closing it. */
  public static void writeRows(ViolationFile file, RowSubset rows, OutputStream output)
      throws IOException {
    Writer writer =
        new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8), 1 << 16);
    writer.write(
        listColumns(file.getHeader().columns()).stream()
            .map(name -> name.matches("\\w+") ? name : formatValue(name))
            .collect(Collectors.joining(",", "", "\n")));
    rows.copyRows(
        file,
        row -> {
          StringBuilder line =
              new StringBuilder()
                  .append(row.group())
                  .append(',')
                  .append(formatValue(row.shard()))
                  .append(',')
                  .append(row.row())
                  .append(',')
                  .append(row.keep());
          for (String value : ViolationFile.formatValues(file.getTypes(), row.values())) {
            line.append(',').append(formatValue(value));
          }
          writer.append(line.append('\n'));
        });
    writer.flush();
  }

  private static boolean isFormula(String value) {
    return !value.isEmpty()
        && !Character.isLetterOrDigit(value.charAt(0))
        && FORMULA.matcher(value).lookingAt();
  }

  /** Puts an apostrophe before a formula, so that it stays text in a spreadsheet. */
  private static String formatValue(@Nullable String value) {
    return value == null
        ? ""
        : (isFormula(value) ? "\"'" : "\"") + value.replace("\"", "\"\"") + '"';
  }
}
