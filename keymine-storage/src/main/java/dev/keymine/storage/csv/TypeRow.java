package dev.keymine.storage.csv;

import java.util.List;
import java.util.regex.Pattern;

/** The layout row that names the columns' types, directly below the header. */
final class TypeRow {
  /** As in the second row of ClickHouse's formats {@code ...WithNamesAndTypes}. */
  private static final Pattern CLICKHOUSE_TYPE =
      Pattern.compile(
          "String|UUID|IPv[46]|Bool|JSON|Nothing|Dynamic|Date(32|Time)?|U?Int\\d+|B?Float\\d+|Point|Ring|(Multi)?(LineString|Polygon)"
              + "|(LowCardinality|Nullable|FixedString|Enum\\d+|Decimal\\d*|(Date)?Time(64)?|Array|Tuple|Map|Nested|Variant|JSON|(Simple)?AggregateFunction)\\(.*\\)",
          Pattern.DOTALL);

  private static final Pattern SQL_TYPE =
      Pattern.compile(
          "(?i)string|text|uuid|n?(var)?char2?(\\(\\w+\\))?|character varying(\\(\\d+\\))?");

  private TypeRow() {}

  /**
   * Returns whether the first of {@code rows}, which follow a header, has only type names. If the
   * second has too, they are the table's values.
   */
  static boolean isFirstOf(List<List<String>> rows) {
    return !rows.isEmpty()
        && hasTypeNames(rows.getFirst())
        && (rows.size() == 1 || !hasTypeNames(rows.get(1)));
  }

  private static boolean hasTypeNames(List<String> fields) {
    for (String field : fields) {
      // A single word such as "text" is an ordinary value.
      if (!CLICKHOUSE_TYPE.matcher(field).matches()
          && (fields.size() == 1 || !SQL_TYPE.matcher(field).matches())) {
        return false;
      }
    }
    return true;
  }
}
