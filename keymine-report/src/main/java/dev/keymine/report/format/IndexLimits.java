package dev.keymine.report.format;

import dev.keymine.lattice.ColumnStatistics;
import java.util.List;
import java.util.Optional;

/** The limits of PostgreSQL's B-tree index, which every key constraint needs. */
record IndexLimits(List<ColumnStatistics> columns) {
  private static final int MAX_COLUMN_COUNT = 32;
  private static final int MAX_ROW_BYTES = 2704;

  /** With the bitmap of NULLs. */
  private static final int ROW_HEADER_BYTES = 16;

  /** The length word and the alignment of a value. */
  private static final int VALUE_OVERHEAD_BYTES = 12;

  /** Describes the limit that an index on {@code names} could exceed, if there is one. */
  Optional<String> findExceededLimit(List<String> names) {
    if (names.size() > MAX_COLUMN_COUNT) {
      return Optional.of("an index has at most " + MAX_COLUMN_COUNT + " columns");
    }
    long valueBytes =
        columns.stream()
            .filter(column -> names.contains(column.name()))
            .mapToLong(column -> column.maxValueBytes() + VALUE_OVERHEAD_BYTES)
            .sum();
    return ROW_HEADER_BYTES + valueBytes > MAX_ROW_BYTES
        ? Optional.of("its values could exceed the " + MAX_ROW_BYTES + " bytes of an index row")
        : Optional.empty();
  }
}
