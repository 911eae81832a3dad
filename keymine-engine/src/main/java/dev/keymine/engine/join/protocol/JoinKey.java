package dev.keymine.engine.join.protocol;

import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of one table, read as one value. That value is the canonical form of each column,
 * with its length as a varint before it unless it is the last. It is NULL if any column is.
 *
 * @param domains by column
 * @param where the {@code RowCondition} that selects the rows, or null for all
 * @param keepsInvalidText whether text without a canonical form is {@link #INVALID_PREFIX} followed
 *     by that text, which equals no value of another type. Otherwise it is NULL.
 */
public record JoinKey(
    int tableIndex,
    List<Integer> columnIndexes,
    List<ValueDomain> domains,
    @Nullable String where,
    boolean keepsInvalidText) {
  public static final byte INVALID_PREFIX = '?';

  /** Returns the columns of a value as users read them. */
  public List<String> formatValue(byte[] value) {
    List<String> texts = new ArrayList<>();
    ByteCursor cursor = new ByteCursor(value, 0);
    for (ValueDomain domain : domains) {
      int length =
          texts.size() + 1 < domains.size()
              ? (int) cursor.readVarint()
              : value.length - cursor.position;
      String text =
          RawValues.formatValue(
              DataType.TEXT, Arrays.copyOfRange(value, cursor.position, cursor.position + length));
      if (domain != ValueDomain.TEXT) {
        text =
            value[cursor.position] == INVALID_PREFIX ? text.substring(1) : domain.formatValue(text);
      }
      texts.add(text);
      cursor.position += length;
    }
    return texts;
  }
}
