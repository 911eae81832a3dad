package dev.keymine.cli.generate;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Independent integer columns, each with a distribution of its own. All its keys are accidental.
 */
record RandomColumnsTable(RowRanges ranges, long seed, List<Distribution> distributions)
    implements GeneratedTable {
  @Override
  public List<GeneratedColumn> getColumns() {
    return IntStream.range(0, distributions.size())
        .mapToObj(
            index -> new GeneratedColumn("column_" + index, GeneratedColumn.ValueType.INTEGER))
        .toList();
  }

  @Override
  public long getRowCount(int shardIndex) {
    return ranges.getRowCount(shardIndex);
  }

  @Override
  public void writeRows(int shardIndex, long startRow, long endRow, RowSink sink) {
    for (long row = startRow; row < endRow; row++) {
      long rowSeed = Mixing.hash(seed, ranges.getStartRow(shardIndex) + row);
      for (int column = 0; column < distributions.size(); column++) {
        sink.appendInteger(distributions.get(column).sampleId(Mixing.hash(rowSeed, column)));
      }
      sink.endRow();
    }
  }
}
