package dev.keymine.report.format;

import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ProfileResult;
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
    for (int index = 0; index < header.classStatistics().size(); index++) {
      ClassStatistics statistics = header.classStatistics().get(index);
      for (int column : header.columnClasses().get(index)) {
        groupCounts[column] = statistics.exact() ? statistics.distinctCount() : -1;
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

  private static String formatName(String name) {
    return '"' + Names.formatCsvName(name) + '"';
  }
}
