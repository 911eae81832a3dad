package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to find a column of a Delta or Iceberg table in its Parquet files, whose names may be older
 * than the column's.
 *
 * @param id the Parquet field id, or -1 if the table matches by name
 * @param paths the field's possible paths in a file, for a table or a file without ids
 * @param defaultText the value in files that lack the field, or null for NULL
 * @param padded whether trailing spaces are no part of a value, as in {@code CHAR(n)}
 * @param integerWidth the bits of the integer type that a Delta table declares, or 0 if it is
 *     unknown, as in the snapshots of release 0.3.0
 */
public record StoredField(
    int id,
    List<List<String>> paths,
    @Nullable String defaultText,
    boolean padded,
    int integerWidth) {
  public StoredField(int id, List<List<String>> paths, @Nullable String defaultText) {
    this(id, paths, defaultText, /* padded= */ false, /* integerWidth= */ 0);
  }

  /** Returns an identifier that a rename of the column does not change. */
  public String formatKey() {
    return id >= 0 ? "#" + id : String.join(".", paths.getFirst());
  }
}
