package dev.keymine.engine.rule.driver;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Joins any number of records, each of one row, with that row's values. It sorts them into file
 * order, and reads them in batches that fit the memory.
 */
final class ValueJoiner implements AutoCloseable {
  /** Each request for values passes over its file, so batches are as large as memory allows. */
  private static final int MAX_BATCH_BYTES = 256 << 20;

  private static final int ROW_OVERHEAD_BYTES = 96;

  /** Until a batch has been read, a row is assumed to be this many times its size in the files. */
  private static final int ASSUMED_COMPRESSION_RATIO = 4;

  /** A batch may exceed its estimate by this factor. The rows beyond that wait for the next one. */
  private static final int ESTIMATE_TOLERANCE = 2;

  private final ClusterSession session;
  private final RowReader reader;
  private final int[] columnIndexes;
  private final RowOrder order;
  private final long batchBytes;
  private final ViolationFile.Traits[] traits;

  /** The position of a row, followed by the caller's record. */
  private final ExternalSorter entries;

  /** Receives a record, the number of its row in the file, and the row's encoded values. */
  interface RowConsumer {
    void acceptRow(byte[] record, long rowNumber, byte[] values);
  }

  /** Uses up to three times {@code memoryBytes}. */
  ValueJoiner(ClusterSession session, int[] columnIndexes, long memoryBytes) {
    this.session = session;
    reader = new RowReader(session);
    this.columnIndexes = columnIndexes;
    traits = new ViolationFile.Traits[columnIndexes.length];
    Arrays.fill(traits, ViolationFile.Traits.NONE);
    order = new RowOrder(session.snapshot);
    batchBytes = Math.min(MAX_BATCH_BYTES, memoryBytes);
    entries = new ExternalSorter(session.context.disk(), memoryBytes);
  }

  /** Adds the record of a row that has none yet. */
  void addRecord(long position, byte[] record) {
    entries.addRecord(
        ByteBuffer.allocate(Long.BYTES + record.length).putLong(position).put(record).array());
  }

  /** Passes each record and its row's encoded values to {@code consumer}, in any order. */
  void joinValues(RowConsumer consumer) {
    long rowBytes = estimateRowBytes();
    Iterator<byte[]> sorted = entries.iterator();
    Queue<byte[]> deferred = new PriorityQueue<>(Arrays::compareUnsigned);
    while (sorted.hasNext() || !deferred.isEmpty()) {
      long maxRowCount = Math.max(1, batchBytes / (rowBytes + ROW_OVERHEAD_BYTES));
      Map<Integer, List<byte[]>> entriesByShard = new HashMap<>();
      for (int i = 0; i < maxRowCount && (sorted.hasNext() || !deferred.isEmpty()); i++) {
        byte[] entry = deferred.isEmpty() ? sorted.next() : deferred.remove();
        entriesByShard
            .computeIfAbsent(findRow(entry).shardIndex(), _ -> new ArrayList<>())
            .add(entry);
      }
      rowBytes = joinBatch(entriesByShard, consumer, deferred::add);
    }
  }

  /** Returns, after the join, the traits of each column in the files that were read. */
  List<ViolationFile.Traits> findTraits() {
    if (entries.getRecordCount() == 0
        && session.rowCount > 0
        && session.snapshot.schema().format() == TableSchema.Format.PARQUET) {
      // An empty listing has the same types as any other.
      joinBatch(
          Map.of(order.findRow(0).shardIndex(), List.of(new byte[Long.BYTES])),
          (_, _, _) -> {},
          _ -> {});
    }
    return List.of(traits);
  }

  @Override
  public void close() {
    entries.close();
  }

  /**
   * Passes the entries whose values do not fit to {@code defer}. Returns the mean size of a row.
   */
  private long joinBatch(
      Map<Integer, List<byte[]>> entriesByShard, RowConsumer consumer, Consumer<byte[]> defer) {
    long entryCount = entriesByShard.values().stream().mapToLong(List::size).sum();
    reader.loadSkippedRowCounts(entriesByShard.keySet());
    Map<Integer, ReadRow.Result> rowsByShard = new ConcurrentHashMap<>();
    // A fault repeats reads, so nothing is passed on before all have ended.
    reader.runReads(
        List.copyOf(entriesByShard.entrySet()),
        shard -> {
          long[] rowIndexes =
              shard.getValue().stream().mapToLong(entry -> findRow(entry).rowIndex()).toArray();
          long maxBytes = ESTIMATE_TOLERANCE * batchBytes * rowIndexes.length / entryCount;
          rowsByShard.put(
              shard.getKey(), reader.readRows(shard.getKey(), columnIndexes, rowIndexes, maxBytes));
        });
    long valueBytes = 0;
    long rowCount = 0;
    for (Map.Entry<Integer, List<byte[]>> shard : entriesByShard.entrySet()) {
      ReadRow.Result result = Objects.requireNonNull(rowsByShard.get(shard.getKey()));
      Arrays.setAll(traits, i -> traits[i].merge(result.traits().get(i)));
      long[] rowNumbers = reader.computeRowNumbers(shard.getKey(), result);
      rowCount += result.rows().size();
      shard.getValue().stream().skip(result.rows().size()).forEach(defer);
      for (int i = 0; i < rowNumbers.length; i++) {
        byte[] entry = shard.getValue().get(i);
        byte[] values = result.rows().get(i);
        valueBytes += values.length;
        consumer.acceptRow(
            Arrays.copyOfRange(entry, Long.BYTES, entry.length), rowNumbers[i], values);
      }
    }
    return valueBytes / rowCount;
  }

  private FindRows.RowId findRow(byte[] entry) {
    return order.findRow(ByteBuffer.wrap(entry).getLong());
  }

  /** The encoding knows the size of the values, but not of the columns that it omits. */
  private long estimateRowBytes() {
    long fileBytes = session.snapshot.shards().stream().mapToLong(Shard::sizeBytes).sum();
    Encoding encoding = session.table.findEncoding();
    long valueBytes =
        Math.max(
            encoding == null
                ? 0
                : Arrays.stream(columnIndexes)
                    .mapToLong(i -> encoding.columns().get(i).valueBytes())
                    .sum(),
            ASSUMED_COMPRESSION_RATIO
                * fileBytes
                / (encoding == null ? session.snapshot.schema().columns() : encoding.columns())
                    .size()
                * columnIndexes.length);
    return valueBytes / Math.max(1, session.rowCount)
        + (long) (Integer.BYTES + Long.BYTES) * columnIndexes.length;
  }
}
