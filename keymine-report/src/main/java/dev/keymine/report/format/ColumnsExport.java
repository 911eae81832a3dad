package dev.keymine.report.format;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import java.util.Arrays;

/** The distinct and NULL counts of the profiled columns, as CSV. A count is exact or absent. */
final class ColumnsExport {
  private ColumnsExport() {}

  static String format(ResultReader reader) {
    ProfileResult header = reader.getHeader();
    long[] groupCounts = new long[header.columns().size()];
    Arrays.fill(groupCounts, -1);
    Arrays.stream(header.constantColumns())
        .forEach(column -> groupCounts[column] = Math.min(1, header.rowCount()));
    for (ItemBlock block :
        reader.selectItems(ItemFilter.limitLevel(ItemKind.KEY, 1)).mapBlocks(keys -> keys)) {
      for (int i = 0; i < block.size(); i++) {
        if (Blocks.isKey(block, i)) {
          setCounts(header, groupCounts, Blocks.listBits(block.lhs(), i), header.rowCount());
        }
      }
    }
    for (LhsStatistics statistics : header.lhsStatistics()) {
      if (statistics.exact()) {
        setCounts(header, groupCounts, statistics.classIndexes(), statistics.distinctCount());
      }
    }
    StringBuilder csv = new StringBuilder("column,row_count,distinct_count,null_count\n");
    for (int index : header.selectedColumns()) {
      long nullCount = header.columns().get(index).nullCount();
      long nullGroupCount = header.nullsDistinct() ? nullCount : Math.min(1, nullCount);
      csv.append(
          "%s,%d,%s,%s\n"
              .formatted(
                  formatName(header.columns().get(index).name()),
                  header.rowCount(),
                  groupCounts[index] < 0 ? "" : Long.toString(groupCounts[index] - nullGroupCount),
                  header.checkedLevel() < 0 ? "" : Long.toString(nullCount)));
    }
    return csv.toString();
  }

  /** Sets the count of each column of {@code lhs}, if that is a single class. */
  private static void setCounts(ProfileResult header, long[] counts, int[] lhs, long count) {
    if (lhs.length == 1) {
      Arrays.stream(header.columnClasses().get(lhs[0])).forEach(column -> counts[column] = count);
    }
  }

  private static String formatName(String name) {
    return '"' + Names.formatCsvName(name) + '"';
  }
}
