package dev.keymine.engine.rule.driver;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FileCopies;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.snapshot.CountSkippedRows;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the values of rows from the shard files. */
final class RowReader {
  private final ClusterSession session;

  /** By shard index, the results of {@link CountSkippedRows}. */
  private final Map<Integer, Long> skippedRowCounts = new ConcurrentHashMap<>();

  RowReader(ClusterSession session) {
    this.session = session;
  }

  /**
   * Returns the text of a column in each of {@code rows}. It is null for NULL, and in a file
   * without a readable copy, for which a profile is not held.
   */
  List<@Nullable String> readAvailableValues(int columnIndex, List<FindRows.RowId> rows) {
    List<DataType> types = List.of(session.snapshot.schema().columns().get(columnIndex).type());
    Map<FindRows.RowId, List<@Nullable String>> values = new ConcurrentHashMap<>();
    Futures.runForEach(
        List.copyOf(groupByShard(rows).entrySet()),
        session.engineConfig.getCallConcurrency(),
        shard -> {
          long[] rowIndexes = shard.getValue().stream().mapToLong(Long::longValue).toArray();
          try {
            readRows(
                    shard.getKey(),
                    new int[] {columnIndex},
                    rowIndexes,
                    Long.MAX_VALUE,
                    /* maxSpoolBytes= */ 0,
                    /* maxTextLength= */ 0)
                .forEachRow((i, data, start, _) ->
                    values.put(
                        new FindRows.RowId(shard.getKey(), rowIndexes[i]),
                        ViolationFile.formatValues(
                            types, ViolationFile.decodeValues(data, start, 1))));
          } catch (KeymineException e) {
            if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
              throw e;
            }
            session.log.logMessage("judges the real rules without a file: " + e.getMessage());
          }
        });
    List<@Nullable String> texts = new ArrayList<>();
    for (FindRows.RowId row : rows) {
      List<@Nullable String> found = values.get(row);
      texts.add(found == null ? null : found.getFirst());
    }
    return texts;
  }

  static Map<Integer, SortedSet<Long>> groupByShard(Collection<FindRows.RowId> rows) {
    Map<Integer, SortedSet<Long>> rowIndexesByShard = new TreeMap<>();
    rows.forEach(row ->
        rowIndexesByShard
            .computeIfAbsent(row.shardIndex(), _ -> new TreeSet<>())
            .add(row.rowIndex()));
    return rowIndexesByShard;
  }

  /**
   * Runs {@code read}, which calls {@link #readRows}, for each of {@code inputs} concurrently. The
   * job is held while a shard has no readable copy, unless none can return.
   */
  <T> void runReads(List<T> inputs, Consumer<T> read) {
    Set<Integer> pendingIndexes =
        new ConcurrentSkipListSet<>(IntStream.range(0, inputs.size()).boxed().toList());
    session.attempts.retryAttempt(() -> {
      Futures.runForEach(
          List.copyOf(pendingIndexes),
          session.engineConfig.getCallConcurrency(),
          index -> {
            read.accept(inputs.get(index));
            pendingIndexes.remove(index);
          });
      return pendingIndexes;
    });
  }

  /**
   * Returns the name that locates a row, together with its number. The ranges of a file share it.
   */
  static String getFileName(Shard shard) {
    return shard.file() == null ? shard.id() : shard.file().getPath();
  }

  /**
   * Counts the layout rows of the CSV ranges that precede {@code shardIndexes}, once for each
   * range. Without {@code SKIP}, rows are omitted only at the end of a file.
   */
  void loadSkippedRowCounts(Collection<Integer> shardIndexes) {
    TableSchema schema = session.snapshot.schema();
    CsvDialect dialect = schema.csvDialect();
    if (dialect == null || dialect.layoutRows() != CsvDialect.LayoutRows.SKIP) {
      return;
    }
    runReads(
        shardIndexes.stream()
            .flatMap(shardIndex -> findPrecedingCsvRanges(shardIndex).boxed())
            .distinct()
            .filter(shardIndex -> !skippedRowCounts.containsKey(shardIndex))
            .toList(),
        shardIndex -> {
          Shard shard = session.snapshot.shards().get(shardIndex);
          CountSkippedRows.Result result =
              callFirstCopy(
                  shard,
                  session.source.getReaderId(shardIndex),
                  file -> new CountSkippedRows(session.tag, file, schema, shard.checksum()));
          skippedRowCounts.put(shardIndex, result.skippedRowCount());
        });
  }

  /**
   * Returns the number of each row of {@code result} in its whole file, from 1. Requires {@link
   * #loadSkippedRowCounts} for {@code shardIndex}.
   */
  long[] computeRowNumbers(int shardIndex, ReadRow.Result result) {
    long firstNumber =
        1
            + findPrecedingCsvRanges(shardIndex)
                .mapToLong(index ->
                    session.snapshot.shards().get(index).rowCount()
                        + skippedRowCounts.getOrDefault(index, 0L))
                .sum();
    return Arrays.stream(result.fileRowIndexes()).map(index -> firstNumber + index).toArray();
  }

  /** Returns the shard indexes of the earlier ranges of the same CSV file. */
  private IntStream findPrecedingCsvRanges(int shardIndex) {
    List<Shard> shards = session.snapshot.shards();
    ShardFile range = shards.get(shardIndex).file();
    if (range == null
        || range.startOffset() == 0
        || session.snapshot.schema().format() != TableSchema.Format.CSV) {
      return IntStream.empty();
    }
    return IntStream.range(0, shards.size())
        .filter(index -> {
          ShardFile other = shards.get(index).file();
          return other != null
              && other.getPath().equals(range.getPath())
              && other.startOffset() < range.startOffset();
        });
  }

  /** Reads the ascending {@code rowIndexes} of a shard in one pass; see {@link ReadRow}. */
  ReadRow.Result readRows(
      int shardIndex,
      int[] columnIndexes,
      long[] rowIndexes,
      long maxBytes,
      long maxSpoolBytes,
      int maxTextLength) {
    Shard shard = session.snapshot.shards().get(shardIndex);
    return callFirstCopy(
        shard,
        session.source.getReaderId(shardIndex),
        file ->
            new ReadRow(
                session.tag,
                file,
                session.snapshot.schema(),
                shard.checksum(),
                columnIndexes,
                rowIndexes,
                maxBytes,
                maxSpoolBytes,
                maxTextLength));
  }

  /**
   * Returns the reply for the first copy of {@code shard} that is reachable and unchanged. Without
   * one it throws {@link ShardsUnreachableException} if the job should be held, and otherwise a
   * failure that names the lost shard.
   *
   * @param holderId the worker that has the shard's codes
   */
  <R> R callFirstCopy(Shard shard, String holderId, Function<ShardFile, Request<R>> createRequest) {
    List<String> failures = new ArrayList<>();
    boolean mayReturn = session.attempts.waitsForFile(shard);
    for (ShardLocation location : listCopies(shard, holderId)) {
      try {
        return session.client.call(
            location.workerId(), createRequest.apply(shard.getFileAt(location.path())));
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
          throw e;
        }
        failures.add(e.getMessage());
        mayReturn |= e.getCode() == ErrorCode.UNAVAILABLE;
      }
    }
    throw mayReturn
        ? new ShardsUnreachableException(List.of(shard.id()))
        : new KeymineException(
            Failure.ofLostShard(shard.id()),
            "Shard " + shard.id() + " has no readable copy: " + failures,
            null);
  }

  /** The holder's copies come first. Unreachable workers come last, since each costs a timeout. */
  private List<ShardLocation> listCopies(Shard shard, String holderId) {
    List<String> workerIds = new ArrayList<>(session.workers.listReachableIds());
    Set<String> reachableIds = new HashSet<>(workerIds);
    if (!reachableIds.contains(holderId)) {
      workerIds.add(holderId);
    }
    // The shared files that their holder cannot read are spread over the other workers.
    Collections.rotate(workerIds, shard.id().hashCode());
    return FileCopies.listCopies(shard, session.snapshot.source(), workerIds).stream()
        .sorted(
            Comparator.comparing((ShardLocation copy) -> !reachableIds.contains(copy.workerId()))
                .thenComparing(copy -> !copy.workerId().equals(holderId)))
        .toList();
  }
}
