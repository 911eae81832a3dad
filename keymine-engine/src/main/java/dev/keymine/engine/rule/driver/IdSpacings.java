package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.ranking.ValueShapes;
import dev.keymine.engine.rule.discovery.GroupSample;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.storage.spi.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Measures the spacing of the integer columns whose first rows had one value, as in a table that is
 * sorted or sharded by them. The spacing decides only which of two equivalent columns is the id, so
 * no other table has its files read.
 */
final class IdSpacings {
  private static final int MAX_SHARD_COUNT = 16;
  private static final int SHARD_ROW_COUNT = 256;

  private IdSpacings() {}

  /** Returns {@code columns}, which is by table index, with the measured shapes. */
  static List<ColumnStatistics> measureMissingSpacings(
      ClusterSession session, GroupSample sample, List<ColumnStatistics> columns) {
    List<ColumnStatistics> measured = new ArrayList<>(columns);
    int[] tableIndexes = sample.listTableIndexes();
    for (int column : IntStream.range(0, tableIndexes.length).toArray()) {
      ColumnStatistics statistics = columns.get(tableIndexes[column]);
      ColumnShape shape = statistics.shape();
      if (shape.kind() == ColumnShape.Kind.INTEGER
          && shape.valueSpacing() == 0
          && session.compute.call(
              () -> sample.hasEquivalentColumn(column, ValueShapes.MIN_SPACED_COUNT))) {
        List<String> values =
            new RowReader(session)
                    .readAvailableValues(
                        tableIndexes[column], selectRows(session.snapshot.shards()))
                    .stream()
                    .filter(Objects::nonNull)
                    .map(String::strip)
                    .toList();
        measured.set(
            tableIndexes[column], statistics.withShape(ValueShapes.addSpacing(shape, values)));
      }
    }
    return measured;
  }

  /**
   * Returns evenly spaced rows. Checksums select the shards, whose order depends on the workers.
   */
  private static List<FindRows.RowId> selectRows(List<Shard> shards) {
    return IntStream.range(0, shards.size())
        .filter(index -> shards.get(index).rowCount() > 0)
        .boxed()
        .sorted(Comparator.comparing(index -> shards.get(index).checksum()))
        .limit(MAX_SHARD_COUNT)
        .flatMap(index ->
            IntStream.range(0, SHARD_ROW_COUNT)
                .mapToObj(i ->
                    new FindRows.RowId(index, i * shards.get(index).rowCount() / SHARD_ROW_COUNT)))
        .toList();
  }
}
