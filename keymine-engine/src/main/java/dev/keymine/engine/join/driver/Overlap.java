package dev.keymine.engine.join.driver;

import dev.keymine.engine.join.protocol.CountOverlaps;
import java.util.List;

/**
 * The values that some columns of one table have in common with some referenced columns.
 *
 * @param counts of {@code columns}
 */
record Overlap(
    List<SearchedColumn> columns,
    List<SearchedColumn> referencedColumns,
    CountOverlaps.KeyCounts counts,
    CountOverlaps.KeyCounts referencedCounts,
    long matchedRowCount,
    long matchedValueCount) {
  long countOrphanRows() {
    return counts.rowCount() - matchedRowCount;
  }

  int getTableIndex() {
    return columns.getFirst().tableIndex();
  }

  int getReferencedTableIndex() {
    return referencedColumns.getFirst().tableIndex();
  }
}
