package dev.keymine.storage.lake;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Joins the values of some columns into one key for each row. Equal keys mean equal values. */
final class RowKeys {
  private RowKeys() {}

  /** Returns the keys of the {@code columnCount} columns from {@code firstColumnIndex}. */
  static String[] createKeys(RowBatch batch, int firstColumnIndex, int columnCount) {
    String[] keys = new String[batch.getRowCount()];
    Arrays.fill(keys, "");
    for (int columnIndex = firstColumnIndex;
        columnIndex < firstColumnIndex + columnCount;
        columnIndex++) {
      ColumnValues column = batch.getColumn(columnIndex);
      for (int i = 0; i < keys.length; i++) {
        keys[i] += formatPart(column, i);
      }
    }
    return keys;
  }

  private static String formatPart(ColumnValues column, int index) {
    return switch (column) {
      case ColumnValues.Longs longs -> {
        boolean[] nulls = longs.nulls();
        yield nulls != null && nulls[index] ? ";" : longs.values()[index] + ";";
      }
      case ColumnValues.Bytes(byte[] data, int[] starts, int[] lengths) ->
          lengths[index] < 0
              ? ";"
              : lengths[index]
                  + ":"
                  + new String(data, starts[index], lengths[index], StandardCharsets.ISO_8859_1);
    };
  }
}
