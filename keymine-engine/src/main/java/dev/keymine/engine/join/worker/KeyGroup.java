package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.spi.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that one read serves. A single text column is combined as text, and only its distinct
 * values are converted to the domain of each key.
 *
 * @param keys by key index
 */
record KeyGroup(JoinKey readKey, DataType firstType, Map<Integer, JoinKey> keys) {
  /** Returns the groups of the keys of one table. */
  static List<KeyGroup> groupKeys(ValueScan scan, int tableIndex) {
    Map<JoinKey, KeyGroup> groups = new LinkedHashMap<>();
    for (int index = 0; index < scan.keys().size(); index++) {
      JoinKey key = scan.keys().get(index);
      if (key.tableIndex() == tableIndex) {
        DataType type =
            scan.schemas().get(tableIndex).columns().get(key.columnIndexes().getFirst()).type();
        JoinKey readKey =
            key.columnIndexes().size() == 1 && ValueDomain.ofType(type) == ValueDomain.TEXT
                ? new JoinKey(
                    tableIndex,
                    key.columnIndexes(),
                    List.of(ValueDomain.TEXT),
                    key.where(),
                    key.keepsInvalidText())
                : key;
        groups
            .computeIfAbsent(readKey, _ -> new KeyGroup(readKey, type, new LinkedHashMap<>()))
            .keys
            .put(index, key);
      }
    }
    return List.copyOf(groups.values());
  }

  /** Returns values of {@link #readKey} as those of {@code key}. */
  ValueBuffer convertValues(JoinKey key, ValueBuffer values) {
    if (key.domains().equals(readKey.domains())) {
      return values;
    }
    ValueBuffer converted = new ValueBuffer(values.getCount(), 0);
    var _ =
        new ValueConverter(firstType, key.domains().getFirst(), key.keepsInvalidText())
            .convertValues(values.getValues(), values.getCount(), converted);
    return converted;
  }
}
