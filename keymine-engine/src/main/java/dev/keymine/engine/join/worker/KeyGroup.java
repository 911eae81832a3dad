package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that one read serves. A single text column is combined as text, and only its distinct
 * values are converted to the domain of each key.
 *
 * @param columns those of {@code readKey}
 * @param keys by key index
 */
record KeyGroup(JoinKey readKey, List<ComparedColumn> columns, Map<Integer, JoinKey> keys) {
  /** Returns the groups of the keys of one table. */
  static List<KeyGroup> groupKeys(ValueScan scan, int tableIndex) {
    Map<JoinKey, KeyGroup> groups = new LinkedHashMap<>();
    for (int index = 0; index < scan.keys().size(); index++) {
      JoinKey key = scan.keys().get(index);
      if (key.tableIndex() == tableIndex) {
        List<ComparedColumn> columns = key.listColumns(scan.schemas().get(tableIndex));
        JoinKey readKey =
            columns.size() == 1 && columns.getFirst().isStoredAsText()
                ? new JoinKey(
                    tableIndex,
                    key.columnIndexes(),
                    List.of(ValueDomain.TEXT),
                    key.where(),
                    key.invalidText())
                : key;
        groups
            .computeIfAbsent(readKey, _ -> new KeyGroup(readKey, columns, new LinkedHashMap<>()))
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
        new ValueConverter(columns.getFirst(), key.domains().getFirst(), key.invalidText())
            .convertValues(values.getValues(), values.getCount(), converted);
    return converted;
  }
}
