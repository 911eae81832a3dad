package dev.keymine.engine.join.driver;

import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.spi.DataType;
import java.util.Map;
import java.util.Objects;

/**
 * A column in the search for foreign keys.
 *
 * @param keyIndexes by each domain in which the column is compared, its key in the first shuffle
 */
record SearchedColumn(
    int tableIndex,
    int columnIndex,
    String name,
    DataType type,
    Map<ValueDomain, Integer> keyIndexes) {
  int getKeyIndex(ValueDomain domain) {
    return Objects.requireNonNull(keyIndexes.get(domain));
  }

  /** Returns the key that has every value of the column, unconverted. */
  int getOwnKeyIndex() {
    return getKeyIndex(ValueDomain.ofType(type));
  }
}
