package dev.keymine.engine.incremental.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.protocol.SegmentProtocol;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.engine.incremental.worker.RecordMatcher;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the {@link RowChanges} since a baseline. Shards with equal checksums match as a whole. The
 * rows of the other, <em>added</em> and <em>removed</em> shards are shuffled by all their codes and
 * compared. The codes of removed shards come from the earlier snapshot's cache.
 */
final class RowMatcher {
  /** A baseline is not worth waiting for, so its shuffle is not retried for as long as others. */
  private static final int MAX_UNFINISHED_DELIVERY_COUNT = 12;

  private static final String REPEATED_FAILURE_REASON =
      "the comparison of the changed files failed repeatedly";

  /**
   * The driver's memory for a digest or a bound of a run, with the copies that collecting makes.
   */
  private static final int BYTES_PER_WORD = 3 * Long.BYTES;

  /** The same for a word of a spread record, with the table that matches it. */
  private static final int BYTES_PER_SPREAD_WORD = 8 * Long.BYTES;

  /** Equal rows are spread if they would take this share of a task. */
  private static final double MAX_EQUAL_ROW_SHARE = 0.125;

  /** Few other rows then share a bucket with frequent ones, and are matched on the driver. */
  private static final int FILTER_BUCKET_COUNT = 1 << 16;

  private final ClusterSession session;
  private final int[] selectedColumns;
  private final RowSample sample;
  private final Baseline baseline;
  private final List<Integer> removedShards = new ArrayList<>();

  /** By the index of each added shard, its unmatched rows so far. */
  private final SortedMap<Integer, BitSet> newRowsByShard = new TreeMap<>();

  private final List<LongStream.Builder> deletedDigests = new ArrayList<>();

  /** The sums of {@link RowRequests.UnmatchedRows#comparedRowCounts}. */
  private final Map<Integer, Long> comparedRowCounts = new HashMap<>();

  /** What the reducers of spread rows have left unmatched. */
  private final List<long[]> spreadRecords = new ArrayList<>();

  private final AtomicInteger unfinishedDeliveryCount = new AtomicInteger();
  private long addedRowCount;
  private long removedRowCount;
  private long deletedRowCount;
  private long freeBytes;

  RowMatcher(
      ClusterSession session,
      int[] selectedColumns,
      RowSample sample,
      Baseline baseline,
      long memoryBytes) {
    this.sample = sample;
    this.session = session;
    this.selectedColumns = selectedColumns;
    this.baseline = baseline;
    freeBytes = memoryBytes;
    baseline.digestColumnIndexes().forEach(_ -> deletedDigests.add(LongStream.builder()));
  }

  /** Throws {@link ReuseException} if shards were removed and their rows cannot be compared. */
  RowChanges findChanges() {
    matchShards();
    if (!removedShards.isEmpty()) {
      matchRows();
    }
    LongStream.Builder bounds = LongStream.builder();
    newRowsByShard.forEach((shardIndex, rows) -> {
      if (removedShards.isEmpty()) {
        bounds
            .add(NewRows.createRowId(shardIndex, 0))
            .add(NewRows.createRowId(shardIndex, getRowCount(shardIndex)));
      }
      for (int start = rows.nextSetBit(0); start >= 0; ) {
        int end = rows.nextClearBit(start);
        reserveBytes(2 * BYTES_PER_WORD);
        bounds
            .add(NewRows.createRowId(shardIndex, start))
            .add(NewRows.createRowId(shardIndex, end));
        start = rows.nextSetBit(end);
      }
    });
    NewRows newRows = new NewRows(bounds.build().toArray());
    checkRowCount(
        "the old rows of the baseline",
        Arrays.stream(baseline.shardRowCounts()).sum() - deletedRowCount,
        session.rowCount - newRows.countRows());
    return new RowChanges(
        newRows,
        deletedRowCount,
        deletedDigests.stream().map(digests -> digests.build().toArray()).toList());
  }

  /** A second copy of a file has new rows, so each shard of the baseline matches at most once. */
  private void matchShards() {
    Map<String, Deque<Integer>> unmatchedByRowsId = new HashMap<>();
    for (int i = 0; i < baseline.shardRowsIds().size(); i++) {
      if (baseline.shardRowCounts()[i] > 0) {
        unmatchedByRowsId
            .computeIfAbsent(baseline.shardRowsIds().get(i), _ -> new ArrayDeque<>())
            .add(i);
      }
    }
    for (int i = 0; i < session.snapshot.shards().size(); i++) {
      Deque<Integer> unmatched =
          unmatchedByRowsId.get(ShardContent.computeRowsId(session.snapshot.shards().get(i)));
      if (getRowCount(i) > 0 && (unmatched == null || unmatched.poll() == null)) {
        newRowsByShard.put(i, new BitSet());
        addedRowCount += getRowCount(i);
      }
    }
    unmatchedByRowsId.values().forEach(removedShards::addAll);
    removedRowCount = removedShards.stream().mapToLong(i -> baseline.shardRowCounts()[i]).sum();
  }

  private void matchRows() {
    if (!EncodingId.parse(session.table.getDataId())
        .sharesCodes(EncodingId.parse(baseline.encodingId()), selectedColumns)) {
      throw new ReuseException(
          "files were rewritten or removed, and a column was encoded afresh, so their rows cannot be compared");
    }
    if (newRowsByShard.keySet().stream().anyMatch(i -> getRowCount(i) >= Integer.MAX_VALUE)) {
      throw new ReuseException(
          "files were rewritten or removed, and a new one has 2^31 rows or more");
    }
    reserveBytes(addedRowCount / Byte.SIZE);
    try {
      shuffleRows();
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.MEMORY_EXHAUSTED) {
        throw e;
      }
      throw new ReuseException(REPEATED_FAILURE_REASON);
    }
    long comparedRowCount = comparedRowCounts.values().stream().mapToLong(Long::longValue).sum();
    checkRowCount("all changed shards", comparedRowCount, addedRowCount + removedRowCount);
    for (int shardIndex : newRowsByShard.keySet()) {
      checkRowCount(
          "the added shard " + session.snapshot.shards().get(shardIndex).id(),
          comparedRowCounts.getOrDefault(shardIndex, 0L),
          getRowCount(shardIndex));
    }
    for (int shardIndex : removedShards) {
      checkRowCount(
          "the removed shard with shardIndex=" + shardIndex,
          comparedRowCounts.getOrDefault(~shardIndex, 0L),
          baseline.shardRowCounts()[shardIndex]);
    }
    session.statistics.addCount("compared_changed_rows", comparedRowCount);
  }

  /** A row that is wrongly taken for old hides its pairs, so any mismatch ends the reuse. */
  private static void checkRowCount(String description, long rowCount, long expectedRowCount) {
    if (rowCount != expectedRowCount) {
      throw new ReuseException(
          "the row counts are inconsistent: rowCount=%d for %s, expected %d"
              .formatted(rowCount, description, expectedRowCount));
    }
  }

  /**
   * Frequent rows would all meet on one reducer, so they are spread by their ids. Most still find
   * an equal row there, and the driver matches the rest.
   */
  private void shuffleRows() {
    Shuffler shuffler = new Shuffler(session, () -> {});
    int[] codeBits = session.table.getCodeBits(selectedColumns);
    Arrays.setAll(codeBits, i -> Math.max(codeBits[i], baseline.codeBits()[selectedColumns[i]]));
    int shardCount = Math.max(session.snapshot.shards().size(), baseline.shardRowsIds().size());
    int idBits = Long.SIZE - Long.numberOfLeadingZeros(NewRows.createRowId(shardCount, 0));
    RecordLayout layout =
        RecordLayout.create(0, selectedColumns, codeBits)
            .appendField(NewRows.ID_COLUMN, idBits)
            .appendField(RecordLayout.NEW_ROW_COLUMN, 1);
    ShuffleKey key = new ShuffleKey(selectedColumns, codeBits, session.engineConfig.hashBits(), 1);
    double rowCount = (double) (addedRowCount + removedRowCount);
    double maxEqualRowCount =
        MAX_EQUAL_ROW_SHARE * shuffler.getWaveCapacityBytes() / layout.getPlannedBytes();
    double[] tableRowCounts =
        sample.estimateBucketRowCountsWithNulls(key, List.of(), FILTER_BUCKET_COUNT);
    double uniformRowCount = Arrays.stream(tableRowCounts).min().orElseThrow();
    boolean[] heavy = new boolean[FILTER_BUCKET_COUNT];
    boolean[] light = new boolean[FILTER_BUCKET_COUNT];
    double heavyRowCount = 0;
    for (int bucket = 0; bucket < FILTER_BUCKET_COUNT; bucket++) {
      // At worst, all of these rows are in the added files, and as many in the removed ones.
      double equalRowCount = Math.min(rowCount, 2 * (tableRowCounts[bucket] - uniformRowCount));
      heavy[bucket] = equalRowCount > maxEqualRowCount;
      light[bucket] = !heavy[bucket];
      heavyRowCount += heavy[bucket] ? equalRowCount : 0;
    }
    List<BucketFilter> lightScope =
        heavyRowCount == 0 ? List.of() : List.of(new BucketFilter(key, light));
    matchTasks(
        shuffler,
        new StreamPlan(key, layout, lightScope, /* nullsDistinct= */ false, null),
        rowCount,
        /* spread= */ false);
    if (heavyRowCount > 0) {
      session.statistics.addCount("spread_row_matches", 1);
      ShuffleKey idKey =
          new ShuffleKey(new int[] {NewRows.ID_COLUMN}, new int[] {idBits}, Long.SIZE, 1);
      StreamPlan stream =
          new StreamPlan(
              idKey,
              layout,
              List.of(new BucketFilter(key, heavy)),
              /* nullsDistinct= */ false,
              null);
      matchTasks(shuffler, stream, Math.min(rowCount, heavyRowCount), /* spread= */ true);
      // addReply has reserved the memory of this matcher.
      addUnmatchedRows(
          session.compute.call(() ->
              new RecordMatcher(layout, RecordMatcher.concatenateRecords(spreadRecords), _ -> {})
                  .findUnmatchedRows(baseline.digestColumnIndexes())));
    }
  }

  private ShufflePlan planShuffle(Shuffler shuffler, StreamPlan stream, double rowCount) {
    double totalBytes = rowCount * stream.layout().getPlannedBytes();
    int reducerCount = shuffler.chooseReducerCount(rowCount, totalBytes);
    double[] bucketBytes = new double[shuffler.chooseBucketCount(totalBytes, reducerCount)];
    Arrays.fill(bucketBytes, totalBytes / bucketBytes.length);
    return new ShufflePlan(
        List.of(stream),
        bucketBytes,
        reducerCount,
        request -> new RowRequests.PackChangedShards(session.tag, request, baseline.encodingId()),
        this::locateSplits,
        ShufflePlan.Scheduling.UNIFORM);
  }

  /** Returns the part ids of {@link RowRequests.PackChangedShards} by sender. Thread-safe. */
  private Map<String, int[]> locateSplits() {
    if (unfinishedDeliveryCount.incrementAndGet() > MAX_UNFINISHED_DELIVERY_COUNT) {
      throw new ReuseException(REPEATED_FAILURE_REASON);
    }
    Map<String, int[]> splitIdsByWorker = new HashMap<>(session.placement.getSplitsByWorker());
    splitIdsByWorker.replaceAll((_, splitIds) ->
        Arrays.stream(splitIds)
            .filter(id -> newRowsByShard.containsKey(SplitIds.getShardIndex(id)))
            .toArray());
    Set<Integer> missingShards = new HashSet<>(removedShards);
    session
        .client
        .queryAllWorkers(new SegmentProtocol.ListSplits(baseline.encodingId()))
        .forEach((workerId, stored) -> {
          IntStream removedIds =
              stored.splitIds().stream().filter(missingShards::remove).mapToInt(index -> ~index);
          splitIdsByWorker.put(
              workerId,
              IntStream.concat(
                      Arrays.stream(splitIdsByWorker.getOrDefault(workerId, new int[0])),
                      removedIds)
                  .toArray());
        });
    if (!missingShards.isEmpty()) {
      throw new ReuseException(
          "no reachable worker has the codes of %d of the %d rewritten or removed shards"
              .formatted(missingShards.size(), removedShards.size()));
    }
    splitIdsByWorker.values().removeIf(splitIds -> splitIds.length == 0);
    return splitIdsByWorker;
  }

  private void matchTasks(Shuffler shuffler, StreamPlan stream, double rowCount, boolean spread) {
    shuffler.shuffleRows(
        planShuffle(shuffler, stream, rowCount),
        task ->
            session.client.call(
                task.workerId(),
                new RowRequests.MatchRows(
                    session.tag,
                    task.getInput(0),
                    task.getRecordCount(0),
                    baseline.digestColumnIndexes(),
                    spread)),
        this::addReply);
  }

  private void addReply(RowRequests.UnmatchedRows reply) {
    unfinishedDeliveryCount.set(0);
    reply.comparedRowCounts().forEach((id, count) -> comparedRowCounts.merge(id, count, Long::sum));
    reserveBytes((long) BYTES_PER_SPREAD_WORD * reply.records().length);
    spreadRecords.add(reply.records());
    addUnmatchedRows(reply);
  }

  private void addUnmatchedRows(RowRequests.UnmatchedRows rows) {
    Arrays.stream(rows.newRowIds()).forEach(this::addNewRow);
    deletedRowCount += rows.deletedDigests()[0].length;
    for (int kind = 0; kind < deletedDigests.size(); kind++) {
      reserveBytes((long) BYTES_PER_WORD * rows.deletedDigests()[kind].length);
      Arrays.stream(rows.deletedDigests()[kind]).forEach(deletedDigests.get(kind));
    }
  }

  private void addNewRow(long rowId) {
    int shardIndex = NewRows.getShardIndex(rowId);
    long rowIndex = NewRows.getRowIndex(rowId);
    BitSet rows = newRowsByShard.get(shardIndex);
    if (rows == null || rowIndex >= getRowCount(shardIndex)) {
      throw new ReuseException(
          "the row counts are inconsistent: no added shard has shardIndex=%d and rowIndex=%d"
              .formatted(shardIndex, rowIndex));
    }
    rows.set((int) rowIndex);
  }

  private void reserveBytes(long sizeBytes) {
    freeBytes -= sizeBytes;
    if (freeBytes < 0) {
      throw new ReuseException("the changed rows are too many for the driver's memory");
    }
  }

  private long getRowCount(int shardIndex) {
    return session.snapshot.shards().get(shardIndex).rowCount();
  }
}
