package dev.keymine.api.result;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The check of one key or dependency on all rows.
 *
 * @param witness two rows that break it, or none if it holds
 * @param removalRowCount the fewest rows whose removal makes it hold
 */
public record Explanation(
    boolean holds,
    long rowCount,
    long violatingGroupCount,
    long removalRowCount,
    List<Row> witness) {
  /**
   * A row of a shard.
   *
   * @param row the number of the row in its shard, from 1, not counting the header
   * @param values by column name, in table order; NULL is null
   * @param structFields the columns of each struct that its name and a dot do not identify as a
   *     prefix
   */
  public record Row(
      String shard,
      long row,
      Map<String, @Nullable String> values,
      Map<String, List<String>> structFields) {
    public Row {
      // Absent from the reports that release 0.3.0 stored.
      structFields = Objects.requireNonNullElse(structFields, Map.of());
    }
  }
}
