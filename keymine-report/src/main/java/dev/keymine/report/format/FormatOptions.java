package dev.keymine.report.format;

import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.rank.Decomposition;
import dev.keymine.report.rank.Summary;

/**
 * Options of a {@link ResultFormat}.
 *
 * @param tableName the table or model that the output names, as the text of a {@link TableName}
 * @param filter the items to list; only {@code canonical}, {@code jsonl} and {@code csv} take one
 * @param top the number of top-ranked keys and dependencies in the other formats, or 0 for the
 *     format's default
 * @param choices how the user steers a decomposition
 */
public record FormatOptions(
    String tableName, ItemFilter filter, int top, Decomposition.Choices choices) {
  public static final FormatOptions DEFAULT =
      new FormatOptions("profiled_table", ItemFilter.ALL, 0);
  static final int DEFAULT_EXPORT_COUNT = 10;

  public FormatOptions {
    Summary.checkTop(top);
    TableName _ = TableName.parse(tableName);
  }

  public FormatOptions(String tableName, ItemFilter filter, int top) {
    this(tableName, filter, top, Decomposition.Choices.NONE);
  }

  TableName getTable() {
    return TableName.parse(tableName);
  }

  /** Returns the number of keys to export as constraints. */
  int getExportCount() {
    return top == 0 ? DEFAULT_EXPORT_COUNT : top;
  }
}
