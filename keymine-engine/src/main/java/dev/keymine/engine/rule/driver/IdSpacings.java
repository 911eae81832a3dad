package dev.keymine.engine.rule.driver;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.ranking.ValueShapes;
import dev.keymine.engine.rule.discovery.GroupSample;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
    int[] sampledIndexes = sample.listTableIndexes();
    int[] columnIndexes =
        IntStream.range(0, sampledIndexes.length)
            .filter(i -> {
              ColumnShape shape = columns.get(sampledIndexes[i]).shape();
              return shape.kind() == ColumnShape.Kind.INTEGER
                  && shape.valueSpacing() == 0
                  && session.compute.call(
                      () -> sample.hasEquivalentColumn(i, ValueShapes.MIN_SPACED_COUNT));
            })
            .map(i -> sampledIndexes[i])
            .toArray();
    if (columnIndexes.length == 0) {
      return columns;
    }
    List<List<@Nullable String>> rows = readRows(session, columnIndexes);
    List<ColumnStatistics> measured = new ArrayList<>(columns);
    for (int i = 0; i < columnIndexes.length; i++) {
      List<String> values = new ArrayList<>();
      for (List<@Nullable String> row : rows) {
        String value = row.get(i);
        if (value != null) {
          values.add(value.strip());
        }
      }
      ColumnStatistics column = columns.get(columnIndexes[i]);
      measured.set(
          columnIndexes[i], column.withShape(ValueShapes.addSpacing(column.shape(), values)));
    }
    return measured;
  }

  /** The checksums select the shards, since their order depends on the workers. */
  private static List<List<@Nullable String>> readRows(
      ClusterSession session, int[] columnIndexes) {
    List<Shard> shards = session.snapshot.shards();
    List<Integer> shardIndexes =
        IntStream.range(0, shards.size())
            .filter(index -> shards.get(index).rowCount() > 0)
            .boxed()
            .sorted(Comparator.comparing(index -> shards.get(index).checksum()))
            .limit(MAX_SHARD_COUNT)
            .toList();
    Map<Integer, List<List<@Nullable String>>> rowsByRank = new ConcurrentSkipListMap<>();
    Futures.runForEach(
        shardIndexes,
        MAX_SHARD_COUNT,
        index ->
            rowsByRank.put(
                shardIndexes.indexOf(index), readShardRows(session, index, columnIndexes)));
    return rowsByRank.values().stream().flatMap(List::stream).toList();
  }

  /** Returns evenly spaced rows, or none if the file is lost, which a profile outlasts. */
  private static List<List<@Nullable String>> readShardRows(
      ClusterSession session, int shardIndex, int[] columnIndexes) {
    long rowCount = session.snapshot.shards().get(shardIndex).rowCount();
    long[] rowIndexes =
        LongStream.range(0, SHARD_ROW_COUNT)
            .map(i -> i * rowCount / SHARD_ROW_COUNT)
            .distinct()
            .toArray();
    List<DataType> types =
        Arrays.stream(columnIndexes)
            .mapToObj(index -> session.snapshot.schema().columns().get(index).type())
            .toList();
    List<List<@Nullable String>> rows = new ArrayList<>();
    try {
      new RowReader(session)
          .readRows(shardIndex, columnIndexes, rowIndexes, Long.MAX_VALUE)
          .forEachRow((_, data, start, _) ->
              rows.add(
                  ViolationFile.formatValues(
                      types, ViolationFile.decodeValues(data, start, types.size()))));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
        throw e;
      }
      session.log.logMessage("judges the column roles without a shard: " + e.getMessage());
    }
    return rows;
  }
}
