package dev.keymine.client.json;

import dev.keymine.storage.expression.ColumnTypes;
import java.util.Map;
import java.util.TreeMap;

/** The field {@code column_types} of input options, job options and contracts. */
final class ColumnTypeJson {
  static final String FIELD_NAME = "column_types";

  private ColumnTypeJson() {}

  static Map<String, String> decodeTypes(JsonObject parent) {
    Map<String, String> types = new TreeMap<>();
    JsonObject field = parent.getObject(FIELD_NAME);
    field.keySet().forEach(name -> types.put(name, field.getString(name)));
    return ColumnTypes.checkTypes(types);
  }

  /** Adds no field without {@code types}. */
  static JsonObject addTypes(JsonObject parent, Map<String, String> types) {
    return types.isEmpty() ? parent : parent.set(FIELD_NAME, types);
  }
}
