package dev.keymine.client.format;

import dev.keymine.api.result.ViolationBlock;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.storage.spi.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

  /**
   * Returns the output's columns. A table column that is named like one of the first four gets more
   * leading underscores. Case is ignored, as in SQL.
   */
  public static List<String> listColumns(List<String> tableColumns) {
    Map<String, String> outputNames = findRenamedColumns(tableColumns);
    List<String> columns = new ArrayList<>(POSITION_COLUMNS);
    tableColumns.forEach(name -> columns.add(outputNames.getOrDefault(name, name)));
    return columns;
  }

  /** Returns the output name of each of {@code tableColumns} that {@link #listColumns} renames. */
  public static Map<String, String> findRenamedColumns(List<String> tableColumns) {
    Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    usedNames.addAll(tableColumns);
    Map<String, String> outputNames = new LinkedHashMap<>();
    for (String name : tableColumns) {
      if (POSITION_COLUMNS.stream().anyMatch(name::equalsIgnoreCase)) {
        String outputName = name;
        while (!usedNames.add(outputName)) {
          outputName = "_" + outputName;
        }
        outputNames.put(name, outputName);
      }
    }
    return outputNames;
  }

  /** Writes the header and {@code rows}, and flushes {@code output} without closing it. */
  public static void writeRows(ViolationFile file, RowSubset rows, OutputStream output)
      throws IOException {
    output.write(
        listColumns(file.getHeader().columns()).stream()
            .map(name -> name.matches("\\w+") ? name : formatValue(name))
            .collect(Collectors.joining(",", "", "\n"))
            .getBytes(StandardCharsets.UTF_8));
    rows.convertBlocks(
        file,
        RowSubset.SMALL_BLOCK_BYTES,
        block -> formatRows(block, file.getTypes()),
        output::write);
    output.flush();
  }

  private static byte[] formatRows(ViolationBlock block, List<DataType> types) {
    StringBuilder lines = new StringBuilder(block.getSizeBytes());
    for (int i = 0; i < block.getRowCount(); i++) {
      ViolationFile.Row row = block.decodeRow(i);
      lines.append(row.group()).append(',').append(formatValue(row.shard())).append(',');
      lines.append(row.row()).append(',').append(row.keep());
      for (String value : ViolationFile.formatValues(types, row.values())) {
        lines.append(',').append(formatValue(value));
      }
      lines.append('\n');
    }
    return lines.toString().getBytes(StandardCharsets.UTF_8);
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
