package dev.keymine.engine.rule.driver;

import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the witnesses of a report, and shortens those that exceed their share of it. */
final class WitnessReader {
  /** The characters of all witnesses of a report, which drivers and coordinators hold in memory. */
  private static final int MAX_REPORT_TEXT_LENGTH = 4 << 20;

  /** The raw values that a worker collects in one pass over a shard. */
  private static final long MAX_PASS_BYTES = 8 << 20;

  private final ClusterSession session;
  private final RowReader reader;
  private final TableSchema schema;
  private final int[] columnIndexes;
  private final int maxTextLength;

  /** {@code reportRowCount} counts the rows that the whole report shows, repetitions included. */
  WitnessReader(ClusterSession session, int reportRowCount) {
    this.session = session;
    reader = new RowReader(session);
    schema = session.snapshot.schema();
    List<TableColumn> columns = schema.columns();
    columnIndexes =
        IntStream.range(0, columns.size()).filter(i -> !columns.get(i).hasNestedValues()).toArray();
    maxTextLength = MAX_REPORT_TEXT_LENGTH / Math.max(1, reportRowCount);
  }

  Map<FindRows.RowId, Explanation.Row> describeRows(Collection<FindRows.RowId> rows) {
    Map<Integer, SortedSet<Long>> rowsByShard = RowReader.groupByShard(rows);
    Map<FindRows.RowId, Explanation.Row> described = new ConcurrentHashMap<>();
    reader.loadSkippedRowCounts(rowsByShard.keySet());
    reader.runReads(
        List.copyOf(rowsByShard.entrySet()),
        shard -> {
          long[] pending = shard.getValue().stream().mapToLong(Long::longValue).toArray();
          while (pending.length > 0) {
            int rowCount = describeFirstRows(shard.getKey(), pending, described);
            pending = Arrays.copyOfRange(pending, rowCount, pending.length);
          }
        });
    return described;
  }

  /** Returns the number of {@code rowIndexes} that one pass has read, which is at least one. */
  private int describeFirstRows(
      int shardIndex, long[] rowIndexes, Map<FindRows.RowId, Explanation.Row> described) {
    Shard shard = session.snapshot.shards().get(shardIndex);
    ReadRow.Result result =
        reader.readRows(
            shardIndex,
            columnIndexes,
            rowIndexes,
            MAX_PASS_BYTES,
            /* maxSpoolBytes= */ 0,
            maxTextLength);
    long[] rowNumbers = reader.computeRowNumbers(shardIndex, result);
    Map<String, List<String>> structFields = schema.findAmbiguousStructs();
    result.forEachRow((i, data, start, _) -> {
      Map<String, @Nullable String> values = new LinkedHashMap<>();
      for (byte[] text : ViolationFile.decodeValues(data, start, columnIndexes.length)) {
        values.put(
            schema.columns().get(columnIndexes[values.size()]).name(),
            text == null ? null : new String(text, StandardCharsets.UTF_8));
      }
      described.put(
          new FindRows.RowId(shardIndex, rowIndexes[i]),
          new Explanation.Row(RowReader.getFileName(shard), rowNumbers[i], values, structFields));
    });
    return result.getRowCount();
  }
}
