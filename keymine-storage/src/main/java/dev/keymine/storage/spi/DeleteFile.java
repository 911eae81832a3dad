package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a data file that a Delta or Iceberg table has deleted.
 *
 * @param file null for {@code INLINE_VECTOR}
 * @param offset of a {@code VECTOR} in {@code file}
 * @param argument see {@link Kind}; otherwise empty
 * @param keyColumns for {@code EQUALITY}
 */
public record DeleteFile(
    Kind kind,
    @Nullable FileReference file,
    long offset,
    String argument,
    List<TableColumn> keyColumns) {
  /** How the rows are identified. */
  public enum Kind {
    /** A Roaring bitmap of row indexes, between its length and its CRC-32. */
    VECTOR,
    /** The same bitmap in {@code argument}, as Base64. */
    INLINE_VECTOR,
    /** A Parquet file of row indexes, of which those for the path in {@code argument} apply. */
    POSITIONS,
    /** A Parquet file of the values that deleted rows have in {@code keyColumns}. */
    EQUALITY
  }
}
