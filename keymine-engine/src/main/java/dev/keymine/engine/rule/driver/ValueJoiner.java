package dev.keymine.engine.rule.driver;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.BigEndian;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.engine.snapshot.ReadSpooledRows;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Joins any number of records, each of one row, with that row's values. It sorts them into file
 * order, and reads them in batches that fit the memory: one while it passes on the one before. The
 * workers keep most values of a batch of CSV rows on disk, so that it can be larger.
 */
final class ValueJoiner implements AutoCloseable {
  /** Each request for values passes over its file, so batches are as large as memory allows. */
  private static final int MAX_BATCH_BYTES = 256 << 20;

  /** The values of a batch on the workers' disks, as a multiple of those in memory. */
  private static final int SPOOL_FACTOR = 64;

  private static final long MAX_SPOOL_BYTES = 1L << 30;
  private static final long MAX_PAGE_BYTES = 4 << 20;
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
  private final long fullSpoolBytes;
  private final ViolationFile.Traits[] traits;

  /** The position of a row, followed by the caller's record. */
  private final ExternalSorter entries;

  /** Receives a record, the number of its row in the file, and the row's encoded values. */
  interface RowConsumer {
    void acceptRow(byte[] record, long rowNumber, byte[] values, int start, int length);
  }

  /** The entries of a batch that are of one shard, in order. */
  private record ShardEntries(int shardIndex, List<byte[]> entries) {}

  /** The values of the first of some entries. */
  private record ShardRows(List<byte[]> entries, ReadRow.Result result, long[] rowNumbers) {}

  /** Uses up to three times {@code memoryBytes}. */
  ValueJoiner(ClusterSession session, int[] columnIndexes, long memoryBytes) {
    this.session = session;
    reader = new RowReader(session);
    this.columnIndexes = columnIndexes;
    traits = new ViolationFile.Traits[columnIndexes.length];
    Arrays.fill(traits, ViolationFile.Traits.NONE);
    order = new RowOrder(session.snapshot);
    batchBytes = Math.min(MAX_BATCH_BYTES, memoryBytes / 2);
    fullSpoolBytes =
        session.snapshot.schema().format() == TableSchema.Format.CSV
            ? Math.min(MAX_SPOOL_BYTES, SPOOL_FACTOR * batchBytes)
            : 0;
    entries = ExternalSorter.create(session, memoryBytes);
  }

  /** Adds the record of a row that has none yet. */
  void addRecord(long position, byte[] record) {
    byte[] prefix = new byte[Long.BYTES];
    BigEndian.setLong(prefix, 0, position);
    entries.addRecord(prefix, record, 0, record.length);
  }

  /**
   * Passes each record and its row's encoded values to {@code consumer}, in any order, and on one
   * thread at a time.
   */
  void joinValues(RowConsumer consumer) {
    long rowBytes = estimateRowBytes();
    Iterator<byte[]> sorted = entries.iterator();
    Queue<byte[]> deferred = new PriorityQueue<>(Arrays::compareUnsigned);
    List<ShardRows> previous = new ArrayList<>();
    boolean hasSpoolFailed = false;
    while (sorted.hasNext() || !deferred.isEmpty() || !previous.isEmpty()) {
      // A batch without spools always makes progress.
      long spoolBytes = hasSpoolFailed ? 0 : fullSpoolBytes;
      long maxRowCount = countBatchRows(rowBytes, spoolBytes);
      List<ShardRows> batch = new ArrayList<>();
      List<byte[]> lostEntries = new ArrayList<>();
      Futures.runForEach(
          List.<Runnable>of(
              () -> batch.addAll(readBatch(takeEntries(sorted, deferred, maxRowCount), spoolBytes)),
              () -> passOnRows(previous, consumer, lostEntries)),
          2,
          Runnable::run);
      deferred.addAll(lostEntries);
      for (ShardRows rows : batch) {
        deferred.addAll(rows.entries.subList(rows.result.getRowCount(), rows.entries.size()));
      }
      hasSpoolFailed =
          batch.removeIf(rows -> rows.result.getRowCount() == 0) || !lostEntries.isEmpty();
      rowBytes = batch.isEmpty() ? rowBytes : measureRowBytes(batch);
      previous.addAll(batch);
    }
  }

  private long countBatchRows(long rowBytes, long spoolBytes) {
    return Math.max(
        1,
        Math.min(
            batchBytes / ROW_OVERHEAD_BYTES,
            (batchBytes + spoolBytes) / (rowBytes + ROW_OVERHEAD_BYTES)));
  }

  /** The deferred entries precede the others. */
  private List<ShardEntries> takeEntries(
      Iterator<byte[]> sorted, Queue<byte[]> deferred, long maxRowCount) {
    List<ShardEntries> shards = new ArrayList<>();
    for (int i = 0; i < maxRowCount && (sorted.hasNext() || !deferred.isEmpty()); i++) {
      byte[] entry = deferred.isEmpty() ? sorted.next() : deferred.remove();
      int shardIndex = findRow(entry).shardIndex();
      if (shards.isEmpty() || shards.getLast().shardIndex != shardIndex) {
        shards.add(new ShardEntries(shardIndex, new ArrayList<>()));
      }
      shards.getLast().entries.add(entry);
    }
    return shards;
  }

  /** Returns, after the join, the traits of each column in the files that were read. */
  List<ViolationFile.Traits> findTraits() {
    if (entries.getRecordCount() == 0
        && session.rowCount > 0
        && session.snapshot.schema().format() == TableSchema.Format.PARQUET) {
      // An empty listing has the same types as any other.
      var _ =
          readBatch(
              List.of(
                  new ShardEntries(order.findRow(0).shardIndex(), List.of(new byte[Long.BYTES]))),
              /* spoolBytes= */ 0);
    }
    return List.of(traits);
  }

  @Override
  public void close() {
    entries.close();
  }

  /** A fault repeats reads, so nothing is passed on before all have ended. */
  private List<ShardRows> readBatch(List<ShardEntries> shards, long spoolBytes) {
    long entryCount = shards.stream().mapToLong(shard -> shard.entries.size()).sum();
    reader.loadSkippedRowCounts(shards.stream().map(ShardEntries::shardIndex).toList());
    Map<Integer, ShardRows> rowsByShard = new ConcurrentSkipListMap<>();
    reader.runReads(
        shards,
        shard -> {
          long[] rowIndexes =
              shard.entries.stream().mapToLong(entry -> findRow(entry).rowIndex()).toArray();
          // With spools, the entries alone may take batchBytes.
          long maxBytes =
              (spoolBytes > 0 ? 1 : ESTIMATE_TOLERANCE)
                  * batchBytes
                  * rowIndexes.length
                  / entryCount;
          long maxSpoolBytes = ESTIMATE_TOLERANCE * spoolBytes * rowIndexes.length / entryCount;
          ReadRow.Result result =
              reader.readRows(
                  shard.shardIndex,
                  columnIndexes,
                  rowIndexes,
                  maxBytes,
                  maxSpoolBytes,
                  /* maxTextLength= */ 0);
          rowsByShard.put(
              shard.shardIndex,
              new ShardRows(
                  shard.entries, result, reader.computeRowNumbers(shard.shardIndex, result)));
        });
    for (ShardRows rows : rowsByShard.values()) {
      Arrays.setAll(traits, i -> traits[i].merge(rows.result.traits().get(i)));
    }
    return List.copyOf(rowsByShard.values());
  }

  /** Empties {@code batch}. {@code lostEntries} receives those whose spool cannot be read. */
  private void passOnRows(List<ShardRows> batch, RowConsumer consumer, List<byte[]> lostEntries) {
    while (!batch.isEmpty()) {
      ShardRows rows = batch.removeLast();
      ReadRow.RowConsumer passOnRow =
          (index, values, start, length) -> {
            byte[] entry = rows.entries.get(index);
            byte[] record = Arrays.copyOfRange(entry, Long.BYTES, entry.length);
            consumer.acceptRow(record, rows.rowNumbers[index], values, start, length);
          };
      rows.result.forEachRow(passOnRow);
      ReadRow.Spool spool = rows.result.spool();
      if (spool != null) {
        int endIndex = rows.result.getRowCount();
        int nextIndex = passOnSpool(spool, endIndex - spool.rowBytes().length, passOnRow);
        lostEntries.addAll(rows.entries.subList(nextIndex, endIndex));
      }
    }
  }

  /** Numbers the rows from {@code firstIndex}, and returns the index after the last one read. */
  private int passOnSpool(ReadRow.Spool spool, int firstIndex, ReadRow.RowConsumer consumer) {
    int[] rowBytes = spool.rowBytes();
    long pageBytes = Math.min(MAX_PAGE_BYTES, batchBytes / 2);
    int index = 0;
    for (long offset = 0; index < rowBytes.length; ) {
      int length = rowBytes[index];
      for (int i = index + 1; i < rowBytes.length && length + rowBytes[i] <= pageBytes; i++) {
        length += rowBytes[i];
      }
      byte[] page;
      try {
        page =
            session
                .client
                .call(
                    spool.workerId(), new ReadSpooledRows(session.tag, spool.id(), offset, length))
                .data();
      } catch (KeymineException e) {
        if (!FailureClassifier.isWorkerFault(e)) {
          throw e;
        }
        break;
      }
      for (int start = 0; start < length; start += rowBytes[index++]) {
        consumer.acceptRow(firstIndex + index, page, start, rowBytes[index]);
      }
      offset += length;
    }
    return firstIndex + index;
  }

  private static long measureRowBytes(List<ShardRows> batch) {
    long valueBytes =
        batch.stream()
            .flatMap(rows -> rows.result.blocks().stream())
            .mapToLong(block -> block.data().length)
            .sum();
    for (ShardRows rows : batch) {
      ReadRow.Spool spool = rows.result.spool();
      valueBytes += spool == null ? 0 : Arrays.stream(spool.rowBytes()).asLongStream().sum();
    }
    return valueBytes / batch.stream().mapToLong(rows -> rows.rowNumbers.length).sum();
  }

  private FindRows.RowId findRow(byte[] entry) {
    return order.findRow(BigEndian.getLong(entry, 0));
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
